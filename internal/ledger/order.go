package ledger

import (
	"bytes"
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// orderExpired reports whether an order signed in one epoch is too old in another.
func orderExpired(then, now uint64) bool { return now-then > protocol.OrderEpochs }

func (s *state) planOrder(o *pb.Order) (change, error) {
	if o.GetRecovery().GetTakeOver() {
		return s.planTakeover(o)
	}
	grant, err := s.authorizeOrder(o)
	if err != nil {
		// The key may have been replaced after it gave this order, and a refusal would say that nothing has moved.
		if past := s.repeatedBy(o); past != nil && checkRepeat(o, past) == nil {
			return nil, nil
		}
		return nil, err
	}
	role, sets := protocol.RoleOf(s.rules(), grant), s.subjectsSetBy(o)
	// These come before the ID: a reader that finds the order's own transfers or cutoffs then finds its ID too.
	short, refusal := s.checkTransfers(o, may(grant, pb.Right_RIGHT_NAME))
	refusal = cmp.Or(s.checkParams(o), refusal, s.needLeasedAccounts(o), s.checkRoster(o.GetRoster()), s.checkUpgrade(o.GetUpgrade()))
	refusal = cmp.Or(refusal, s.checkGuardedRoster(o), s.checkAppointment(o.GetRecovery()), s.checkFreezing(o), s.checkNextAddressKey(o.GetAddressKey()))
	refusal = cmp.Or(refusal, s.checkGrants(o), s.checkRoomForBackups(o), s.checkLimit(grant, o, short), s.checkDealing(o), s.checkBans(o))
	refusal = cmp.Or(s.checkAgainstShadow(o), refusal)
	useQuota, overQuota := s.planQuota(grant, o)
	tries := []string{idSubject(protocol.NoRole, o.GetId()), idSubject(role, o.GetId())}
	dead := s.needLive(o, slices.Concat(tries, s.signersSubjects(grant), s.sharedQuotaSubjects(grant, o), sets, subjectsReliedOnBy(o))...)
	disturbs := s.subjectsDisturbedBy(o)
	settled, conflict := s.checkID(o, role)
	switch {
	case settled:
		return nil, conflict
	case dead != nil:
		return nil, whyRefused(dead, cmp.Or(overQuota, refusal))
	case overQuota != nil:
		return useQuota, overQuota
	case refusal != nil:
		// The refusal is logged, so that the order can never be carried out.
		return func(l *Ledger) {
			useQuota(l)
			l.cutOff(idSubject(role, o.GetId()))
		}, refusal
	}
	done := &pb.PastOrder{Id: o.GetId(), ContentHash: protocol.OrderContentHash(o), Epoch: s.number(), Short: short, Role: role}
	if role != protocol.NoRole {
		done.AmountsHash = protocol.AmountsHash(o)
	}
	done.CouldNotDebit = s.hasRules6() && !may(grant, pb.Right_RIGHT_DEBIT)
	return func(l *Ledger) {
		useQuota(l)
		l.carryOut(o, done)
		l.spend(grant, o, short)
		l.cutOff(sets...)
		l.cutOff(disturbs...)
		l.endQuotaBars(o)
	}, nil
}

// checkParams refuses settings that were made from others than the next epoch's, or that lack their module.
func (s *state) checkParams(o *pb.Order) error {
	if err := s.checkClassExists(o); err != nil {
		return err
	}
	switch {
	case len(o.GetReplacesParams()) > 0 && !bytes.Equal(o.GetReplacesParams(), protocol.ParamsHash(s.nextParamsOf(o.GetClass()))):
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the settings have changed since this order was made from them; make it again")
	case s.lacksModule(o):
		return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "the order changes the puzzle to %s, so it must bring that module", o.GetParams().GetPuzzle())
	}
	return s.checkPlaces(o)
}

func (l *Ledger) carryOut(o *pb.Order, past *pb.PastOrder) {
	if o.GetParams() != nil || o.GetRetireClass() {
		defer l.notifyOfSettings(o.GetId(), l.settings())
	}
	l.orders = append(l.orders, past)
	l.bank.orders.add(Summarize(o, past, l.now))
	l.indexOrder(past) // guard: remember-order
	l.governPayouts(o)
	l.transfer(o, past.GetShort())
	l.lease(o)
	l.orderBans(o)
	l.orderBackups(o)
	l.setGrants(o)
	if o.GetRecovery() != nil {
		l.recovery = l.appointed(l.recovery, o.GetRecovery())
		l.watchDelay(l.recovery)
	}
	if o.GetParams() != nil { // guard: order-params
		l.setNextParams(o)
	}
	if o.GetUpgrade() != nil {
		l.orderUpgrade(o.GetUpgrade())
	}
	if o.ResetPeak != nil {
		l.resetPeak(o.GetResetPeak())
	}
	if o.GetGoLive() != nil {
		l.gather(o.GetGoLive())
	}
	if o.GetRetireClass() {
		l.nextClasses = withoutClass(l.nextClasses, o.GetClass())
	}
	if o.HoldEpoch != nil {
		l.hold(o.GetHoldEpoch())
	}
	if o.GetAtOnce() {
		l.applyAtOnce(o.GetParams())
	}
	if o.GetRoster() != nil {
		l.orderRoster(o.GetRoster(), o.GetDealing())
	}
}

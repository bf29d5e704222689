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

// PastOrder returns the order that was carried out under an ID, or nil.
func (v *View) PastOrder(id string) *pb.PastOrder {
	if past := v.ordersByID.get(id); past != nil && !v.isLater(id) {
		return past
	}
	return nil
}

func (s *state) planOrder(o *pb.Order) (change, error) {
	if o.GetRecovery().GetTakeOver() {
		return s.planTakeover(o)
	}
	grant, err := s.authorizeOrder(o)
	if err != nil {
		// The key may have been replaced after it gave this order, and a refusal would say that nothing has moved.
		if past := s.ordersByID.get(o.GetId()); past != nil && checkRepeat(o, past) == nil {
			return nil, nil
		}
		return nil, err
	}
	sets := s.subjectsSetBy(o)
	// These come before the ID: a reader that finds the order's own transfers or cutoffs then finds its ID too.
	short, refusal := s.checkTransfers(o, may(grant, pb.Right_RIGHT_NAME))
	refusal = cmp.Or(s.checkParams(o), refusal, s.needLeasedAccounts(o), s.checkRoster(o.GetRoster()), s.checkUpgrade(o.GetUpgrade()))
	refusal = cmp.Or(refusal, s.checkGuardedRoster(o), s.checkAppointment(o.GetRecovery()), s.checkFreezing(o), s.checkGrants(o), s.checkLimit(grant, o, short))
	useQuota, overQuota := s.planQuota(grant, o)
	dead := s.needLive(o, slices.Concat([]string{idSubject(o.GetId())}, s.signersSubjects(grant), s.sharedQuotaSubjects(grant, o), sets, subjectsReliedOnBy(o))...)
	disturbs := s.subjectsDisturbedBy(o)
	switch past := s.ordersByID.get(o.GetId()); {
	case past != nil:
		return nil, checkRepeat(o, past)
	case dead != nil:
		return nil, whyRefused(dead, cmp.Or(overQuota, refusal))
	case overQuota != nil:
		return useQuota, overQuota
	case refusal != nil:
		// The refusal is logged, so that the order can never be carried out.
		return func(l *Ledger) {
			useQuota(l)
			l.cutOff(idSubject(o.GetId()))
		}, refusal
	}
	done := &pb.PastOrder{Id: o.GetId(), ContentHash: protocol.OrderContentHash(o), Epoch: s.number(), Short: short}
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

// checkRepeat refuses an order under a used ID, unless what was carried out is what it asks for.
func checkRepeat(o *pb.Order, past *pb.PastOrder) error {
	switch {
	case !bytes.Equal(past.GetContentHash(), protocol.OrderContentHash(o)):
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "a different order was carried out under the ID %q in epoch %d", o.GetId(), past.GetEpoch())
	case !o.GetSkipShort() && !slices.Equal(past.GetShort(), o.GetLeaveOut()):
		// Without skip_short, success means that every row was carried out but those that the order leaves out.
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the order %q left %d rows out in epoch %d; repeat it with skip_short to learn which",
			o.GetId(), len(past.GetShort()), past.GetEpoch())
	}
	return nil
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
	l.orders = append(l.orders, past)
	l.bank.orders.add(Summarize(o, past, l.now)) // first, so that an exact View can tell whether it is later
	l.ordersByID.add(o.GetId(), past)            // guard: remember-order
	l.governPayouts(o)
	l.transfer(o, past.GetShort())
	l.lease(o.GetLeases())
	if o.ForgetBackup != nil {
		l.giveUpBackup(o.GetForgetBackup())
	}
	if o.CloseBackups != nil {
		l.backupsClosed = o.GetCloseBackups()
	}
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
		l.orderRoster(o.GetRoster())
	}
}

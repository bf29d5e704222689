package bank

import (
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// orderExpired reports whether an order signed in one epoch is too old in another.
func orderExpired(then, now uint64) bool { return now-then > protocol.OrderEpochs }

// Refusals say what is wrong with the parts of an order that are not the bank's. Of all that is wrong, its signer is told the first.
type Refusals struct{ Settings, Keepers, Backups, Dealing error }

// PlanOrder checks an order of the operator's. It calls checkRest only for one whose signer may give it.
func (v *View) PlanOrder(o *pb.Order, checkRest func(*pb.Order) Refusals) (Change, error) {
	if o.GetRecovery().GetTakeOver() {
		return v.planTakeover(o)
	}
	grant, err := v.authorizeOrder(o)
	if err != nil {
		// The key may have been replaced after it gave this order, and a refusal would say that nothing has moved.
		if past := v.RepeatedBy(o); past != nil && checkRepeat(o, past) == nil {
			return nil, nil
		}
		return nil, err
	}
	role, sets := protocol.RoleOf(v.rules(), grant), v.subjectsSetBy(o)
	// These come before the ID: a reader that finds the order's own transfers or cutoffs then finds its ID too.
	short, refusal := v.checkTransfers(o, may(grant, pb.Right_RIGHT_NAME))
	rest := checkRest(o)
	refusal = cmp.Or(rest.Settings, refusal, v.needLeasedAccounts(o), rest.Keepers)
	refusal = cmp.Or(refusal, v.checkGuardedRoster(o), v.checkAppointment(o.GetRecovery()), v.checkFreezing(o), v.checkNextAddressKey(o.GetAddressKey()))
	refusal = cmp.Or(refusal, v.checkGrants(o), rest.Backups, v.checkLimit(grant, o, short), rest.Dealing, v.checkBans(o))
	useQuota, overQuota := v.planQuota(grant, o)
	tries := []string{idSubject(protocol.NoRole, o.GetId()), idSubject(role, o.GetId())}
	dead := v.needLive(o, slices.Concat(tries, v.signersSubjects(grant), v.sharedQuotaSubjects(grant, o), sets, subjectsReliedOnBy(o))...)
	disturbs := v.subjectsDisturbedBy(o)
	settled, conflict := v.checkID(o, role)
	switch {
	case settled:
		return nil, conflict
	case dead != nil:
		return nil, whyRefused(dead, cmp.Or(overQuota, refusal))
	case overQuota != nil:
		return useQuota, overQuota
	case refusal != nil:
		// The refusal is logged, so that the order can never be carried out.
		return func(w *Writer) {
			useQuota(w)
			w.CutOff(idSubject(role, o.GetId()))
		}, refusal
	}
	done := &pb.PastOrder{Id: o.GetId(), ContentHash: protocol.OrderContentHash(o), Epoch: v.number(), Short: short, Role: role}
	if role != protocol.NoRole {
		done.AmountsHash = protocol.AmountsHash(o)
	}
	done.CouldNotDebit = v.hasRules6() && !may(grant, pb.Right_RIGHT_DEBIT)
	return func(w *Writer) {
		useQuota(w)
		w.carryOut(o, done)
		w.spend(grant, o, short)
		w.CutOff(sets...)
		w.CutOff(disturbs...)
		w.endQuotaBars(o)
	}, nil
}

func (w *Writer) carryOut(o *pb.Order, past *pb.PastOrder) {
	w.pastOrders = append(w.pastOrders, past)
	w.orders.add(Summarize(o, past, w.Now))
	w.indexOrder(past) // guard: remember-order
	w.governPayouts(o)
	w.transfer(o, past.GetShort())
	w.lease(o)
	w.orderBans(o)
	w.setGrants(o)
	if o.GetRecovery() != nil {
		w.recovery = w.appointed(w.recovery, o.GetRecovery())
		w.watchDelay(w.recovery)
	}
	w.CarryOutRest(o)
}

package rules4

import (
	"bytes"
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// orderExpired reports whether an order signed in one epoch is too old in another.
func orderExpired(then, now uint64) bool { return now-then > OrderEpochs }

// lastingOrders returns the orders that an epoch starts with. From rules 4 on none is forgotten, so a repeat is never too late.
func (l *Ledger) lastingOrders(epoch uint64) []*pb.PastOrder {
	if l.rules() >= protocol.Version4 {
		return l.orders
	}
	return slices.DeleteFunc(l.orders, func(o *pb.PastOrder) bool { return orderExpired(o.GetEpoch(), epoch) })
}

func (s *Epoch) planOrder(o *pb.Order) (change, error) {
	byOperator, err := s.checkOrderer(o)
	if err != nil {
		return nil, err
	}
	signersSubject, sets := paymentsSubject, s.subjectsSetBy(o)
	if byOperator {
		signersSubject = operatorSubject
	}
	short, refusal := s.checkTransfers(o, byOperator)
	refusal = cmp.Or(s.checkParams(o), refusal, s.checkRoster(o.GetRoster()))
	dead := s.needLive(o, slices.Concat([]string{idSubject(o.GetId()), signersSubject}, sets, subjectsReliedOnBy(o))...)
	switch past := s.ordersByID[o.GetId()]; {
	case past != nil:
		return nil, checkRepeat(o, past)
	case dead != nil:
		return nil, whyRefused(dead, refusal)
	case refusal != nil:
		return s.refuseForGood(refusal, func(l *Ledger) { l.cutOff(idSubject(o.GetId())) })
	}
	done := &pb.PastOrder{Id: o.GetId(), ContentHash: protocol.OrderContentHash(o), Epoch: s.Number(), Short: short}
	return func(l *Ledger) {
		l.carryOut(o, done)
		l.cutOff(sets...)
		l.cutOff(subjectsDisturbedBy(o)...)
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
func (s *Epoch) checkParams(o *pb.Order) error {
	switch {
	case len(o.GetReplacesParams()) > 0 && !bytes.Equal(o.GetReplacesParams(), protocol.ParamsHash(s.nextParams)):
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the settings have changed since this order was made from them; make it again")
	case s.lacksModule(o):
		return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "the order changes the puzzle to %s, so it must bring that module", o.GetParams().GetPuzzle())
	}
	return nil
}

func (l *Ledger) carryOut(o *pb.Order, past *pb.PastOrder) {
	l.orders = append(l.orders, past)
	l.ordersByID[o.GetId()] = past
	l.carriedOut = append(l.carriedOut, CarriedOut{Order: o, Stamp: l.now})
	l.transfer(o, past.GetShort())
	l.recall(o.GetRecall(), o.GetSeenIndex())
	if o.PaymentsKey != nil {
		l.paymentsKey = o.GetPaymentsKey()
	}
	if o.GetParams() != nil {
		l.setNextParams(o)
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

package operator

import (
	"cmp"
	"context"
	"slices"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// An ID that was used before rules 7 is closed to every role. If a key that could not debit took it, a debit takes
// the next of a series. IDs stay taken, so every repeat comes to the same one.

// seriesID has the arguments of csvfile.SpareID.
type seriesID struct {
	given         string
	before, taken int
}

func (id seriesID) next() seriesID { return seriesID{id.given, id.before, id.taken + 1} }

// sendsDebitsOn reports whether a past order has every debit take the next ID of the series. One with a role does not:
// a key of another role would stay at this ID, and take the same rows again.
func sendsDebitsOn(past *pb.PastOrder) bool {
	return past.GetCouldNotDebit() && past.GetRole() == protocol.NoRole
}

// couldDebit reports whether the key that gave an order had the right to debit, as far as its rules noted that.
func couldDebit(past *pb.PastOrder) bool { return !past.GetCouldNotDebit() }

// lookUp gives an order its ID, and returns the record. If that has an Order, this one is made its repeat, or refused.
func (o Operator) lookUp(ctx context.Context, order *pb.Order, id seriesID, direction Direction) (*pb.GetSettingsResponse, error) {
	order.Id = csvfile.SpareID(id.given, id.before, id.taken)
	now, err := o.settingsWith(ctx, order.GetId())
	past := now.GetOrder()
	switch {
	case err != nil:
		return now, err
	case direction != Credit && sendsDebitsOn(past):
		return o.lookUp(ctx, order, id.next(), direction)
	}
	refusal := chooseRepeated(now, func(past *pb.PastOrder) error { return o.makeRepeat(ctx, order, past) })
	if direction == Credit || pb.ReasonOf(refusal) != pb.Reason_REASON_CONFLICT || protocol.RulesOf(now.GetEpoch()) < protocol.Version6 {
		return now, refusal
	}
	// Rules 5 did not note that a key could not debit, so only the log shows it. A repeat needs no log, since a refounding loses that.
	later, laterRefusal := o.lookUp(ctx, order, id.next(), direction)
	if laterRefusal == nil && later.GetOrder() != nil || laterRefusal != nil && pb.ReasonOf(laterRefusal) != pb.Reason_REASON_CONFLICT {
		return later, laterRefusal
	}
	if passed, err := o.isGrantedKeysOldCredit(ctx, past); !passed {
		return now, cmp.Or(err, refusal)
	}
	return later, laterRefusal
}

// isGrantedKeysOldCredit reports whether a granted key gave an order under rules 5, and it had no debit.
func (o Operator) isGrantedKeysOldCredit(ctx context.Context, past *pb.PastOrder) (bool, error) {
	if past.GetEpoch() == 0 {
		return false, nil
	}
	then, err := o.Client.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: past.GetEpoch()})
	if err != nil || protocol.RulesOf(then.GetEpoch()) != protocol.Version5 {
		return false, err
	}
	order, err := o.carriedOut(ctx, past)
	if order == nil {
		return false, err
	}
	first := o.Client.Network().GetOperatorKey()
	byOperator := protocol.HasBeenOperators(protocol.SigningKey(first, order.GetSigner()), first, o.Client.Successions())
	return !byOperator && !slices.ContainsFunc(order.GetTransfers(), func(t *pb.Transfer) bool { return t.GetDebit() > 0 }), nil
}

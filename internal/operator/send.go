package operator

import (
	"context"
	"errors"
	"fmt"

	"kestrelgrid.example/assay/internal/operator/signing"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// ErrNotFinal marks the refusal of a key that has no right to its order. Such a key cannot void an ID, or any stranger could.
var ErrNotFinal = errors.New("an earlier try under this ID may still count, so repeat it with a key that has the right")

// ErrNotSent marks an objection to an order that is signed already. Whoever has its draft may still have it carried out.
// It may also be void already, which the keepers tell only when it is sent.
var ErrNotSent = errors.New("the signed order is not sent, and this does not void it")

// SendSigned has an order from a draft carried out. It needs no key.
func (o Operator) SendSigned(ctx context.Context, order *pb.Order) (*pb.PostOrderResponse, error) {
	o = o.With(signing.Key{Public: protocol.SigningKey(o.Client.Network().GetOperatorKey(), order.GetSigner())})
	if order.GetRecovery().GetTakeOver() {
		o.Client = o.Client.OfTheFile()
	}
	now, err := o.recordFor(ctx, order)
	if err != nil {
		return nil, err
	}
	return o.send(ctx, now, order)
}

// send judges a signed order, posts it, and checks its effect. now is the record from before.
func (o Operator) send(ctx context.Context, now *pb.GetSettingsResponse, order *pb.Order) (*pb.PostOrderResponse, error) {
	if now.GetOrder() == nil && protocol.Moved(order, nil) != impossibleAmount {
		if err := o.checkNewDebit(ctx, now, order); err != nil {
			return nil, err
		}
		if err := o.Client.CheckDebitKeepers(ctx, order); err != nil {
			return nil, fmt.Errorf("this try has debited nothing, as too few keepers could confirm it; start the others, or give a lower --keepers: %w", err)
		}
	}
	if err := o.judgeSigned(ctx, now, order); err != nil {
		return nil, err
	}
	answer, err := o.Client.CarryOut(ctx, &pb.PostOrderRequest{Order: order})
	switch reason := pb.ReasonOf(err); {
	case reason == pb.Reason_REASON_WRONG_KEY && len(order.GetTransfers())+len(order.GetLeases()) > 0:
		return nil, o.markIfNotFinal(ctx, now, order, err)
	case reason == pb.Reason_REASON_NOT_FOUND && order.GetRetireClass(): // so rules 5 answer a repeat
		return &pb.PostOrderResponse{Repeated: true}, nil
	case err != nil:
		return nil, err
	}
	return answer, o.checkEffect(ctx, now, order)
}

// judgeSigned reads the record again for an order that was signed elsewhere, as that may have taken days.
func (o Operator) judgeSigned(ctx context.Context, now *pb.GetSettingsResponse, order *pb.Order) error {
	if o.Key().Private != nil {
		return o.judge(ctx, now, order)
	}
	if err := o.judge(ctx, nil, order); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	return nil
}

// checkEffect fails for an order that the keepers take, though it does not do what its giver must expect.
func (o Operator) checkEffect(ctx context.Context, before *pb.GetSettingsResponse, order *pb.Order) error {
	if order.GetUpgrade() != nil {
		return o.checkCancelled(ctx, before, order)
	}
	return o.checkRevoked(ctx, before, order)
}

// markIfNotFinal is for the refusal of an order whose ID the user has chosen.
func (o Operator) markIfNotFinal(ctx context.Context, before *pb.GetSettingsResponse, order *pb.Order, refusal error) error {
	after, err := o.settings(ctx)
	if rights := protocol.RightsFor(order); err != nil || o.checkRights(before, rights...) != nil || o.checkRights(after, rights...) != nil {
		return fmt.Errorf("%w\n%w", refusal, ErrNotFinal)
	}
	return refusal
}

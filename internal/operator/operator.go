// Package operator does the work of the market's operator: it founds a
// network, gives orders, and changes the keepers.
package operator

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator/signing"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Operator acts on a running network with the operator's key, or with one that has a grant.
type Operator struct {
	Client *client.Client
	Signer protocol.Signer
	// Offline is the key that signs if Signer has none. Courier takes drafts to it.
	Offline signing.Key
	Courier signing.Courier
	// Cautious has orders that are likely slips refused, with ErrNeedsForce.
	Cautious bool
	// Safeguards are those that a new debit must have.
	Safeguards []Safeguard
	// ShowReview, if set, sees what a change of settings would do.
	ShowReview func(*Review) error
	// Paying marks debits as payouts, which are meant to take earnings.
	Paying bool
	// Salt, if set, is the list's hash in an order of transfers, whose rows must fit one order. The same rows with another are no repeat.
	Salt []byte
	// Class is the one whose settings it changes and reviews.
	Class string

	// These are what a command knows beside its order, for the judge. All may be unset.
	genesis  *pb.Checkpoint
	plan     *Switch
	patience time.Duration
	// withholds has a new debit leave out the rows that would publish an address.
	withholds bool
}

// With returns the operator that signs with a key.
func (o Operator) With(key signing.Key) Operator {
	o.Signer.Key, o.Signer.For, o.Offline = key.Private, o.Client.Network().GetOperatorKey(), key
	return o
}

// Key returns the key that signs.
func (o Operator) Key() signing.Key {
	if o.Signer.Key == nil {
		return o.Offline
	}
	return signing.AtHand(o.Signer.Key)
}

// IsOperatorBy reports whether successions lead to the key that signs.
func (o Operator) IsOperatorBy(chain []*pb.Succession) bool {
	return bytes.Equal(o.Key().Public, protocol.OperatorKey(o.Client.Network().GetOperatorKey(), chain))
}

// Sign has the key sign papers. others are any further keys that the papers name. An order is judged before it goes into a draft.
func (o Operator) Sign(ctx context.Context, others []signing.Key, papers ...*pb.Paper) error {
	for _, p := range papers {
		p.Key = o.Key().Public
		if p.GetOrder() == nil || o.Key().Private != nil {
			continue
		}
		if err := o.judge(ctx, nil, p.GetOrder()); err != nil {
			return err
		}
	}
	return signing.SignPapers(ctx, o.Signer.Network, append([]signing.Key{o.Key()}, others...), o.Courier, papers...)
}

func (o Operator) settings(ctx context.Context) (*pb.GetSettingsResponse, error) {
	return o.Client.GetSettings(ctx, new(pb.GetSettingsRequest))
}

// give signs an order and has it carried out. It is void if another order has set the same thing since now was read.
func (o Operator) give(ctx context.Context, now *pb.GetSettingsResponse, order *pb.Order, others ...signing.Key) (*pb.PostOrderResponse, error) {
	err := o.Sign(ctx, others, o.paperOf(now, order))
	if errors.Is(err, signing.ErrDrafted) {
		return nil, cmp.Or(o.checkEffect(ctx, now, order), err)
	}
	if err != nil {
		return nil, err
	}
	return o.send(ctx, now, order)
}

// keep is for a command that finds what it wants in force. It voids any earlier order that would change that. Rules 5 cannot.
func (o Operator) keep(ctx context.Context, now *pb.GetSettingsResponse, subject string) error {
	if protocol.RulesOf(now.GetEpoch()) < protocol.Version6 {
		return nil
	}
	_, err := o.give(ctx, now, &pb.Order{Keeps: subject})
	return err
}

// paperOf makes an order ready to be signed. One with no ID gets a random one.
func (o Operator) paperOf(now *pb.GetSettingsResponse, order *pb.Order) *pb.Paper {
	order.Epoch, order.SeenIndex = now.GetEpoch().GetNumber(), now.GetIndex()
	if order.GetId() == "" {
		order.Id = rand.Text()
	}
	if !bytes.Equal(o.Key().Public, o.Signer.Public()) {
		order.Signer = o.Key().Public
	}
	paper := &pb.Paper{Kind: &pb.Paper_Order{Order: order}}
	if order.GetParams() != nil {
		paper.Replaced = now.GetNextParams()
	}
	return paper
}

// hasOrdered reports whether any order on the record fits. That is one keeper's word, and only tells a repeat from a typo.
func (o Operator) hasOrdered(ctx context.Context, fits func(*pb.Order) bool) (bool, error) {
	for past, err := range o.Client.Orders(ctx, 0, 0) {
		if err != nil || fits(past.GetOrder()) {
			return err == nil, err
		}
	}
	return false, nil
}

// Hold keeps an epoch and later ones from beginning, and returns the first
// that is held. Epoch 0 stands for the first that has not begun.
func (o Operator) Hold(ctx context.Context, epoch uint64) (uint64, error) {
	now, err := o.Client.GetSettingsForHold(ctx)
	if err != nil {
		return 0, err
	}
	if epoch == 0 {
		epoch = protocol.FirstNotBegun(now.GetEpoch())
	} else if epoch < protocol.FirstNotBegun(now.GetEpoch()) {
		return 0, fmt.Errorf("epoch %d has begun; the first that can be held is %d", epoch, protocol.FirstNotBegun(now.GetEpoch()))
	}
	// The order is void if another hold is logged first, so this check cannot be overtaken.
	// Epoch 1 is held by the genesis, and a later hold is the way to try a new network for some epochs.
	if held := now.GetEpoch().GetHoldEpoch(); held > 1 && epoch > max(held, protocol.FirstNotBegun(now.GetEpoch())) {
		return 0, fmt.Errorf("epoch %d is held already, and a hold on epoch %d would let it begin; if you mean that, run `assay release` first",
			max(held, protocol.FirstNotBegun(now.GetEpoch())), epoch)
	}
	if _, err := o.give(ctx, now, &pb.Order{HoldEpoch: &epoch}); err != nil {
		return 0, err
	}
	// The epoch may have begun while the order was on its way.
	now, err = o.Client.GetSettingsForHold(ctx)
	return max(epoch, protocol.FirstNotBegun(now.GetEpoch())), err
}

// Release lifts any hold.
func (o Operator) Release(ctx context.Context) error {
	now, err := o.Client.GetSettingsForHold(ctx)
	if err == nil {
		_, err = o.give(ctx, now, &pb.Order{HoldEpoch: new(uint64)})
	}
	return err
}

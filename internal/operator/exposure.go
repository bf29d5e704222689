package operator

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

// The log keeps all of a debit's rows, also those that are left out. So from rules 7 on a row has a tag, or its account's public address.

// withheldAddress is a tag that no account has, so a row with it is left out.
var withheldAddress = address.TagOf(make([]byte, sha256.Size))

// payees looks up, by key, the accounts that have an address.
type payees func() (map[string]*pb.Payee, error)

// payeesOnce returns a look-up that reads the record at most once.
func (o Operator) payeesOnce(ctx context.Context) payees {
	return sync.OnceValues(func() (map[string]*pb.Payee, error) {
		accounts, err := o.Client.Accounts(ctx, &pb.ListAccountsRequest{WithAddress: true})
		byKey := make(map[string]*pb.Payee, len(accounts))
		for _, a := range accounts {
			byKey[string(a.GetKey())] = a.GetPayee()
		}
		return byKey, err
	})
}

// exposing returns the places of the transfers that would publish an address.
func (p payees) exposing(open *pb.Epoch, transfers []*pb.Transfer) (places []int, _ error) {
	mayExpose := func(t *pb.Transfer) bool { return address.Exposes(t.GetAddress(), nil) }
	if protocol.RulesOf(open) < protocol.Version7 || !slices.ContainsFunc(transfers, mayExpose) {
		return nil, nil
	}
	byKey, err := p()
	if err != nil {
		return nil, err
	}
	for i, t := range transfers {
		if address.Exposes(t.GetAddress(), byKey[string(t.GetHost())]) {
			places = append(places, i)
		}
	}
	return places, nil
}

// refuseExposure judges transfers that have their keys.
func (o Operator) refuseExposure(ctx context.Context, open *pb.Epoch, order *pb.Order) error {
	places, err := o.payeesOnce(ctx).exposing(open, order.GetTransfers())
	if len(places) == 0 {
		return err
	}
	return fmt.Errorf("the address of key %x is no tag, and the record does not show it: give the tags that `assay payouts due --out` writes. "+
		"To leave out such rows (%d) and publish none of them, %w", order.GetTransfers()[places[0]].GetHost(), len(places), ErrNeedsForce)
}

// withheld returns a copy of some transfers in which none would publish an address, or nil if none would anyway.
// Such a row may also have a public address that has just been replaced, and must then hold up no other.
func (o Operator) withheld(ctx context.Context, p payees, open *pb.Epoch, given []*pb.Transfer) ([]*pb.Transfer, error) {
	if places, err := p.exposing(open, given); len(places) == 0 {
		return nil, err
	}
	keyed, err := o.withAccounts(ctx, given)
	if err != nil {
		return nil, err
	}
	places, err := p.exposing(open, keyed)
	transfers := slices.Clone(given)
	for _, i := range places {
		transfers[i] = proto.CloneOf(given[i])
		transfers[i].Address = withheldAddress
	}
	return transfers, err
}

func isWithheld(t *pb.Transfer) bool { return t.GetAddress() == withheldAddress }

package operator

import (
	"context"
	"encoding/hex"

	"golang.org/x/sync/errgroup"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// refuseUnnamedMachines refuses a credit to a machine that its row does not name. Whoever holds a key that has no account
// can have it adopted unapproved, and so take what is credited to it. Only the operator, or an owner under its own name, gives names.
// given has the rows before they got their keys, and found after.
func (o Operator) refuseUnnamedMachines(ctx context.Context, given, found []*pb.Transfer) error {
	type row struct{ key, name string }
	asked := map[row]bool{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookups)
	for i, t := range found {
		r, foundByName := row{string(t.GetHost()), t.GetName()}, given[i].GetHost() == nil && t.GetName() != ""
		if t.GetCredit() > 0 && !foundByName && !asked[r] {
			asked[r] = true
			group.Go(func() error { return o.refuseUnnamedMachine(ctx, t) })
		}
	}
	return group.Wait()
}

func (o Operator) refuseUnnamedMachine(ctx context.Context, t *pb.Transfer) error {
	answer, err := o.Client.GetAccount(ctx, &pb.GetAccountRequest{Host: hex.EncodeToString(t.GetHost())})
	if pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND {
		return nil
	}
	if a := answer.GetAccount(); len(a.GetOwner()) > 0 && (t.GetName() == "" || t.GetName() != a.GetName()) {
		return pb.Refuse(pb.Reason_REASON_WRONG_KEY, "key %x is a machine of owner %x, who would get this credit. "+
			"If that is whom you mean to pay, credit the owner. If not, the key may have leaked: ask the host for a new one", a.GetKey(), a.GetOwner())
	}
	return err
}

package operator

import (
	"cmp"
	"context"
	"encoding/hex"

	"golang.org/x/sync/errgroup"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// refuseUnnamedMachines refuses a list before any of its parts moves, if keepers would refuse one of them now.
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
	return cmp.Or(err, protocol.CheckNamesMachine(t, answer.GetAccount()))
}

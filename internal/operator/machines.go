package operator

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// refuseUnnamedMachines refuses a list before any of its parts moves, if keepers would refuse one of them now.
// given has the rows before they got their keys, and found after.
func (o Operator) refuseUnnamedMachines(ctx context.Context, given, found []*pb.Transfer) error {
	unsure := new(pb.Order)
	for i, t := range found {
		foundByName := given[i].GetHost() == nil && t.GetName() != ""
		if t.GetCredit() > 0 && !foundByName {
			unsure.Transfers = append(unsure.Transfers, t)
		}
	}
	return eachAccount(ctx, o.Client, unsure, func(_ context.Context, t *pb.Transfer, a *pb.Account) error { return protocol.CheckNamesMachine(t, a) })
}

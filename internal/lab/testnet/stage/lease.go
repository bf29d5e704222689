package stage

import (
	"context"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// lease leases the hosts of the groups that ask for it, for the whole run.
func (st *Stage) lease(ctx context.Context, c *client.Client) error {
	if !slices.ContainsFunc(st.Scenario.Groups, func(g scenario.Group) bool { return g.Leased }) {
		return nil
	}
	var leases []*pb.Lease
	population := st.Scenario.Populate()
	for i := range population.Len() {
		if h := population.Host(i); h.Group != nil && h.Group.Leased {
			leases = append(leases, &pb.Lease{Host: protocol.Signer{Key: h.Key()}.Public(), Epochs: min(st.Scenario.Epochs, protocol.MaxLeaseEpochs)})
		}
	}
	for some := range slices.Chunk(leases, protocol.MaxLeases) {
		if err := st.order(ctx, c, &pb.Order{Id: fmt.Sprintf("leases from %x", some[0].GetHost()), Leases: some}); err != nil {
			return err
		}
	}
	return nil
}

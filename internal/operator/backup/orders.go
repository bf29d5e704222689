package backup

import (
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ordersIn returns an entry's orders, be they the operator's, an owner's or a host's.
func ordersIn(e consensus.Entry) []*pb.Command {
	commands := ledger.DecodeEntry(e.Index, e.Stamp, e.Data).GetBatch().GetCommands()
	return slices.DeleteFunc(commands, func(c *pb.Command) bool { return !ledger.IsOrder(c) })
}

func describeOrder(c *pb.Command) string {
	switch {
	case c.GetOrder() != nil:
		return c.GetOrder().GetId()
	case c.GetOwnerOrder() != nil:
		return fmt.Sprintf("order %d of owner %x", c.GetOwnerOrder().GetNonce(), c.GetOwnerOrder().GetOwner())
	case c.GetInstruction() != nil:
		return fmt.Sprintf("an instruction of host %x", c.GetInstruction().GetHost())
	case c.GetEnrolment() != nil:
		return fmt.Sprintf("the enrolment of host %x", c.GetEnrolment().GetHost())
	}
	return fmt.Sprintf("a pause of host %x", c.GetGoodbye().GetHost())
}

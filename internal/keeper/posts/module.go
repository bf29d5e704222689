package posts

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle/load"
)

// checkModule refuses an order whose module is not valid, since no keeper could then rule on a claim.
// The log itself does not look inside a module. Call it only once the order's signature is checked.
func checkModule(o *pb.Order) error {
	if len(o.GetModule()) == 0 {
		return nil
	}
	if _, err := load.Module(context.Background(), o.GetParams().GetPuzzle(), load.From(o.GetModule())); err != nil {
		return pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
	}
	return nil
}

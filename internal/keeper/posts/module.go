package posts

import (
	"context"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/wasm"
)

// checkModule refuses an order whose module is not valid, since no keeper could then rule on a claim,
// or is new to the network and too slow to compile.
// The log itself does not look inside a module. Call it only once the order's signature is checked.
func checkModule(view *ledger.View, o *pb.Order) error {
	if len(o.GetModule()) == 0 {
		return nil
	}
	if err := load.CheckRules(o.GetModule(), view.Rules()); err != nil {
		return pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
	}
	kind := o.GetParams().GetPuzzle()
	if err := wasm.Admit(o.GetModule()); err != nil && view.Module(kind) == nil {
		return pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
	}
	if _, err := load.Module(context.Background(), kind, load.From(o.GetModule())); err != nil {
		return pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
	}
	return nil
}

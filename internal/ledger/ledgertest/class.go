package ledgertest

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// SetClass adds a class with the settings that Params returns, or changes one, from the next epoch. Module and tune may be nil.
func (n *Net) SetClass(class string, module []byte, tune func(*pb.Params)) ledger.Result {
	n.tb.Helper()
	o := &pb.Order{Id: fmt.Sprint("class-", n.Open().Index()), Class: class, Params: Params(), Module: module}
	if was := protocol.FindClass(n.Open().NextClasses(), class); was != nil {
		o.Params, o.ReplacesParams = proto.CloneOf(was.GetParams()), protocol.ParamsHash(was.GetParams())
	}
	if module != nil {
		o.Params.Puzzle = puzzle.ModuleKind(module)
	}
	if tune != nil {
		tune(o.GetParams())
	}
	return n.Order(o)
}

// RetireClass ends a class with the open epoch.
func (n *Net) RetireClass(class string) ledger.Result {
	n.tb.Helper()
	return n.Order(&pb.Order{Id: fmt.Sprint("class-", n.Open().Index()), Class: class, RetireClass: true})
}

// Move posts the goodbye after which the host can claim in another class.
func (h *Host) Move(to string) ledger.Result {
	return h.net.Post(&pb.Command{Kind: &pb.Command_Goodbye{Goodbye: h.Goodbye(&pb.Goodbye{Epoch: h.net.Open().Number(), Moves: true, To: to})}})
}

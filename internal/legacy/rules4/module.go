package rules4

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// The rules know a module only by the hash in its name, and never look inside it. Its bytes are
// handed from an order to the checkpoints after it, so that whatever stores, copies or exports
// the record does so for the module too. journal/module-storage.md has the reasons.

// Module returns the module with the given name if it is the open or the next epoch's puzzle, and otherwise nil.
func (s *Epoch) Module(kind string) []byte {
	switch kind {
	case s.params().GetPuzzle():
		return s.module
	case s.nextParams.GetPuzzle():
		return s.nextModule
	}
	return nil
}

// checkOrderedModule refuses a module that an order's settings do not name.
func checkOrderedModule(o *pb.Order) error {
	if len(o.GetModule()) == 0 {
		return nil
	}
	return protocol.CheckModule(o.GetParams().GetPuzzle(), o.GetModule())
}

// lacksModule reports whether an order changes the next epoch's puzzle to a module that it does not bring.
func (s *Epoch) lacksModule(o *pb.Order) bool {
	kind := o.GetParams().GetPuzzle()
	return puzzle.IsModule(kind) && kind != s.nextParams.GetPuzzle() && len(o.GetModule()) == 0
}

// setNextParams takes over an order's settings, and its module if they change the puzzle.
func (l *Ledger) setNextParams(o *pb.Order) {
	if o.GetParams().GetPuzzle() != l.nextParams.GetPuzzle() {
		l.nextModule = o.GetModule()
	}
	l.nextParams = o.GetParams()
}

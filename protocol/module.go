package protocol

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// checkPuzzle refuses a kind or a cost that no puzzle has. It needs only the name of a module.
func checkPuzzle(p *pb.Params) error {
	if puzzle.IsModule(p.GetPuzzle()) && p.GetCost() > 0 {
		return nil
	}
	if _, err := puzzle.New(p.GetPuzzle(), p.GetCost()); err != nil {
		return malformed("%v", err)
	}
	return nil
}

// CheckModule refuses bytes that are not the module of a kind of puzzle. A built-in kind has none.
// It looks only at their size and hash, so every program gives the same answer.
func CheckModule(kind string, module []byte) error {
	switch {
	case len(module) > puzzle.MaxModuleSize:
		return pb.Refuse(pb.Reason_REASON_LIMIT, "a module has at most %d bytes, not %d", puzzle.MaxModuleSize, len(module))
	case len(module) == 0 && puzzle.IsModule(kind):
		return malformed("the module %s is missing", kind)
	case len(module) > 0 && puzzle.ModuleKind(module) != kind:
		return malformed("the module is %s, but the settings name %.80q", puzzle.ModuleKind(module), kind)
	}
	return nil
}

// CheckSamples refuses an opening's outputs if one is that of a unit on which the epoch's module
// failed. If those counted, a module that always fails would let anyone claim any score.
func CheckSamples(e *pb.Epoch, outputs []byte) error {
	if !puzzle.IsModule(e.GetParams().GetPuzzle()) {
		return nil
	}
	for output := range slices.Chunk(outputs, Layout(e).OutputSize()) {
		if puzzle.Failed(output) { // guard: failed-sample
			return malformed("the module failed on a sampled unit, so the claim cannot be opened")
		}
	}
	return nil
}

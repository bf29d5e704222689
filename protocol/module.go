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

// ModulePart answers a request for some of a module. It has no bytes past the end.
func ModulePart(module []byte, r *pb.GetModuleRequest) *pb.GetModuleResponse {
	size := uint32(len(module))
	part := module[min(r.GetOffset(), size):]
	if length := r.GetLength(); length > 0 && uint64(length) < uint64(len(part)) {
		part = part[:length]
	}
	return &pb.GetModuleResponse{Module: part, Size: size}
}

// MostFailedSamples returns how many of an opening's samples may be of units on which the module failed.
func MostFailedSamples(e *pb.Epoch) int {
	if RulesOf(e) < Version4 {
		return 0
	}
	return puzzle.Samples / 2
}

// FailedSamples counts an opening's outputs that are those of a unit on which the epoch's module failed.
func FailedSamples(e *pb.Epoch, outputs []byte) (failed int) {
	if !puzzle.IsModule(e.GetParams().GetPuzzle()) {
		return 0
	}
	for output := range slices.Chunk(outputs, Layout(e).OutputSize()) {
		if puzzle.Failed(output) { // guard: failed-sample
			failed++
		}
	}
	return failed
}

// CheckSamples refuses an opening's outputs if too many have failed. Anyone can state those with no work.
func CheckSamples(e *pb.Epoch, outputs []byte) error {
	if failed := FailedSamples(e, outputs); failed > MostFailedSamples(e) {
		return malformed("the module failed on %d of the sampled units, so the claim cannot be opened", failed)
	}
	return nil
}

// Spoilt reports whether a claim was abandoned only because the module failed on some of its samples.
func Spoilt(c *pb.ClaimRecord) bool {
	return c.GetResolution().GetBasis() == pb.Basis_BASIS_FAILED_UNIT
}

// SpoiltPace returns what a spoilt claim's pace counts as in the next weight. It can keep a weight, and raises none.
func SpoiltPace(pace, weight uint64) uint64 { return min(pace, weight) }

package keepertest

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// UseModule starts the open epoch again with a module as its puzzle, and runs to its work phase.
func (c *Cluster) UseModule(module []byte) {
	c.t.Helper()
	settings, err := c.AsOperator().ChangeParamsAtOnce(c.t.Context(), func(p *pb.Params) ([]byte, error) {
		p.Puzzle = puzzle.ModuleKind(module)
		return module, nil
	})
	c.must(err)
	c.RunTo(settings.GetEpoch().GetNumber(), pb.Phase_PHASE_WORK)
}

package scenario

import (
	"cmp"
	"fmt"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Change is the operator's order to change the puzzle's cost from an epoch on.
type Change struct {
	Epoch uint64 `toml:"epoch"`
	Cost  uint32 `toml:"cost"`
}

// ParamsIn returns the network's parameters in an epoch.
func (s *Scenario) ParamsIn(epoch uint64) *pb.Params {
	params := s.Params()
	params.Cost = s.costIn(epoch)
	return params
}

func (s *Scenario) costIn(epoch uint64) uint32 {
	cost := s.Puzzle.Cost
	for _, c := range s.Changes {
		if c.Epoch <= epoch {
			cost = c.Cost
		}
	}
	return cost
}

func (s *Scenario) checkChanges() error {
	after := uint64(1)
	for i, c := range s.Changes {
		if c.Epoch <= after {
			return fmt.Errorf("change %d: epoch must be after %d, not %d", i+1, after, c.Epoch)
		}
		after = c.Epoch
	}
	for i, c := range s.Changes {
		if err := cmp.Or(within("epoch", c.Epoch, 1, s.Epochs), protocol.CheckParams(s.ParamsIn(c.Epoch))); err != nil {
			return fmt.Errorf("change %d: %w", i+1, err)
		}
	}
	return nil
}

package scenario

import (
	"cmp"
	"fmt"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Change is the operator's order to change the puzzle or its cost from an epoch on.
type Change struct {
	Epoch uint64 `toml:"epoch"`
	// Kind is as in Puzzle. If it is empty, the puzzle stays.
	Kind string `toml:"kind,omitempty"`
	Cost uint32 `toml:"cost"`
}

// ParamsIn returns the network's parameters in an epoch.
func (s *Scenario) ParamsIn(epoch uint64) *pb.Params {
	params := s.Params()
	now, _ := s.puzzleIn(epoch)
	params.Puzzle, params.Cost = s.kindOf(now.Kind), now.Cost
	return params
}

// puzzleIn returns an epoch's puzzle, and the cost that it had when it replaced the one before.
func (s *Scenario) puzzleIn(epoch uint64) (now Puzzle, firstCost uint32) {
	now, firstCost = s.Puzzle, s.Puzzle.Cost
	for _, c := range s.Changes {
		if c.Epoch > epoch {
			break
		}
		now.Cost = c.Cost
		if c.Kind != "" && s.kindOf(c.Kind) != s.kindOf(now.Kind) {
			now.Kind, firstCost = c.Kind, c.Cost
		}
	}
	return now, firstCost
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

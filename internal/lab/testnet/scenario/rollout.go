package scenario

import (
	"fmt"
	"path/filepath"
	"slices"
)

// RolloutEpochs is the first epoch under the new rules, in a scenario with UpgradeFrom.
const RolloutEpochs = 5

func (s *Scenario) checkRollout(dir string) (err error) {
	switch {
	case s.UpgradeFrom == "":
	case s.Epochs < RolloutEpochs:
		return fmt.Errorf("upgrade_from needs at least %d epochs", RolloutEpochs)
	case !filepath.IsAbs(s.UpgradeFrom):
		s.UpgradeFrom, err = filepath.Abs(filepath.Join(dir, s.UpgradeFrom))
	}
	return err
}

// AddRollout makes a generated schedule an upgrade from a program. The seed decides which steps of that its faults meet.
func (s *Scenario) AddRollout(from string) {
	later := s.Random("rollout", 0).Uint64N(RolloutEpochs - s.Epochs + 1)
	for i := range s.Faults {
		s.Faults[i].Epoch += later
		if s.Faults[i].Action == MissRemoval { // a bare majority bears no restart
			s.Faults[i].Epoch = RolloutEpochs
		}
	}
	s.UpgradeFrom, s.Epochs = from, RolloutEpochs
}

// ForHosts returns the scenario as a run's hosts read it. To those of version 5, the later kinds of cut between keepers are partitions.
func (s *Scenario) ForHosts() *Scenario {
	read := *s
	read.Faults = slices.Clone(s.Faults)
	for i, f := range s.Faults {
		if s.UpgradeFrom != "" && (f.Action == Mute || f.Action == MissRemoval) {
			read.Faults[i].Action = Partition
		}
	}
	return &read
}

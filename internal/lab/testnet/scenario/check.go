package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// maxLoss leaves a link able to carry something.
const maxLoss = 0.9

func (s *Scenario) checkNearestHost() error {
	n := s.Network
	if n.NearestHost.Duration != 0 && (!n.InSwarms || !s.OwnConnections) {
		return errors.New("network.nearest_host needs network.in_swarms and own_connections")
	}
	return within("network.nearest_host", n.NearestHost.Duration, 0, n.HostDelay.Duration)
}

// check fills in the defaults that depend on other keys, and reports the first mistake.
func (s *Scenario) check(dir string) error {
	if err := s.readModules(dir); err != nil {
		return err
	}
	s.Rules.Fee = new(s.Params().GetFee())
	err := cmp.Or(
		within("epochs", s.Epochs, 1, MaxEpochs),
		within("keepers", s.Keepers, 1, protocol.MaxKeepers),
		within("swarms", s.Swarms, 0, MaxProcesses),
		within("sites", s.Sites, 0, s.Keepers),
		within("relays", s.Relays, 0, MaxRelays),
		within("the number of faults", len(s.Faults), 0, MaxFaults),
		within("the number of changes", len(s.Changes), 0, MaxChanges),
		within("network.keeper_delay", s.Network.KeeperDelay.Duration, 0, maxDelay),
		within("network.host_delay", s.Network.HostDelay.Duration, 0, maxDelay),
		s.checkNearestHost(),
		s.checkCheckers(),
		within("network.loss", s.Network.Loss, 0, maxLoss),
		protocol.CheckParams(s.Params()),
	)
	if err != nil {
		return err
	}
	if err := cmp.Or(s.checkHosts(dir), s.locateRunners(dir), s.checkRollout(dir), s.checkChanges(), s.checkClasses()); err != nil {
		return err
	}
	for i := range s.Groups {
		if err := s.Groups[i].check(s); err != nil {
			return fmt.Errorf("group %d: %w", i+1, err)
		}
	}
	for i, f := range s.Faults {
		if err := f.check(s); err != nil {
			return fmt.Errorf("fault %d: %w", i+1, err)
		}
	}
	if err := s.checkDisks(); err != nil {
		return err
	}
	_, err = s.populate()
	return err
}

func (s *Scenario) checkHosts(dir string) error {
	h := &s.Hosts
	if h.WeightsFile != "" {
		if h.Count != 0 || h.Weights != (Distribution{}) || h.MeanScore != 0 {
			return errors.New("hosts.weights_file cannot go with count, weights or mean_score")
		}
		return s.readWeights(dir)
	}
	h.MeanScore = cmp.Or(h.MeanScore, max(defaultMeanScore, s.Rules.MinScore))
	h.Weights = cmp.Or(h.Weights, Distribution{shape: "equal"})
	return cmp.Or(
		within("hosts.count", h.Count, 1, protocol.MaxClaims),
		within("hosts.mean_score", h.MeanScore, s.Rules.MinScore, puzzle.MaxScore),
	)
}

func (s *Scenario) readWeights(dir string) (err error) {
	path := locateFile(dir, s.Hosts.WeightsFile)
	if s.rows, err = csvfile.ReadFile(path, nil); err != nil {
		return fmt.Errorf("hosts.weights_file: %w", err)
	}
	for _, row := range s.rows {
		if err := cmp.Or(protocol.CheckName(row.Name), within("its weight", row.Weight, 1, puzzle.MaxScore)); err != nil {
			return fmt.Errorf("%s: host %.40q: %w", path, row.Name, err)
		}
	}
	return within("the number of hosts in "+path, len(s.rows), 1, protocol.MaxClaims)
}

// within refuses a value outside [low, high], and NaN.
func within[T cmp.Ordered](key string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s must be from %v to %v, not %v", key, low, high, value)
}

// oneOf refuses a word that is not among the choices.
func oneOf[T ~string](key string, word T, choices ...T) error {
	if slices.Contains(choices, word) {
		return nil
	}
	return fmt.Errorf("%s must be one of %q, not %q", key, choices, word)
}

// onlyIf refuses a key that is set where it would have no effect.
func onlyIf(applies bool, key string, set bool, owner any) error {
	if set && !applies {
		return fmt.Errorf("%s does not apply to %q", key, owner)
	}
	return nil
}

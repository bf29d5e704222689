package scenario

// AsMarket gives a generated schedule surprise, and a reward pool of about half of what its hosts would earn. Those that go offline are leased.
func AsMarket(s *Scenario) *Scenario {
	busy := s.Timing.Work.Duration + s.Timing.Validation.Duration
	s.Timing.Surprise, s.Timing.Period = true, Duration{busy * 3 / 2}
	s.Rules.RewardPool = uint64(s.Hosts.Count) * s.Hosts.MeanScore * s.Rules.RewardPerUnit / 2
	for i, g := range s.Groups {
		s.Groups[i].Leased = g.Behaviour == Offline
	}
	return s
}

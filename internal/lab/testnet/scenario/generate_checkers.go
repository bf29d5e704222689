package scenario

import "slices"

// WithCheckers returns a schedule in which half the weight is silent, and keepers have checkers that fail around each seal.
func WithCheckers(plain *Scenario) *Scenario {
	const faultsAnEpoch = 2
	s, rng := *plain, plain.Random("checkers", 0)
	s.Checkers = choice(rng, 1, 2, 4)
	s.Groups = slices.DeleteFunc(slices.Clone(s.Groups), func(g Group) bool { return g.Behaviour == Silent })
	s.Groups = append(s.Groups, Group{Behaviour: Silent, WeightShare: 0.5, Pick: pickLightest})
	s.Faults = slices.Clone(s.Faults)
	for i := range faultsAnEpoch * s.Epochs {
		s.Faults = append(s.Faults, Fault{
			Epoch: 1 + i/faultsAnEpoch, At: Moment{Seal, between(rng, -500, 3000).Duration}, For: new(between(rng, 500, longestFaultMs)),
			Action: choice(rng, Kill, Pause, HangLoop, Miscompute), Target: Target{Kind: CheckerShare, Percent: choice(rng, 50.0, 100)},
		})
	}
	return &s
}

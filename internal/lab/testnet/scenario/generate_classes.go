package scenario

import "kestrelgrid.example/assay/protocol"

// GenerateWithClasses is Generate with two more classes and a third epoch. They are large or small, may be
// trials, and begin and end among the faults. Each has its cheats, and some hosts move.
func GenerateWithClasses(seed int64) *Scenario {
	s := Generate(seed)
	rng := s.Random("classes", 0)
	s.Epochs, s.Hosts.Count = 3, s.Hosts.Count/2
	s.Faults = append(s.Faults, draftFault(s.Epochs, rng))
	for i, name := range []string{"fast", "slow"} {
		s.Classes = append(s.Classes, Class{
			Name: name, Cost: uint32(1 + 31*i), MeanScore: 40_000 >> (7 * i), RewardPerUnit: uint64(1 + 99*i),
			Count: 20 + rng.IntN(40), Weights: Distribution{"lognormal", 1}, SmallBelow: new(choice[uint32](rng, 0, 10, 10, 256)),
			Trial: rng.IntN(5) == 0, From: choice[uint64](rng, 1, 1, 2), Until: choice[uint64](rng, 2, 3, 3),
		})
		s.Groups = append(s.Groups,
			Group{Class: name, Behaviour: choice(rng, Silent, Collude, Lazy), Count: 5},
			Group{Class: name, Behaviour: Rogue, Count: 2},
			Group{Class: name, Behaviour: Inflate, Count: 2, Factor: 1.5},
			Group{Class: name, Behaviour: Fake, Count: 5},
			Group{Class: name, Behaviour: Move, Count: 2, To: protocol.MainClassName},
		)
	}
	if s.check("") != nil {
		return GenerateWithClasses(rng.Int64()) // half as many hosts may not make up a group's share
	}
	return s
}

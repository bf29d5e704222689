package scenario

import "math/rand/v2"

// The longest faults of a bad day, in milliseconds. Those that stop the record are the shorter.
const longestFaultMs, longestOutageMs = 25_000, 8000

// From this seed on, a bad day's faults are aimed: at the very moment of the challenge or the closing notes, and also by a faulty relay.
const firstAimedSeed = 101

// isAimed lets six keepers have both kinds of day in turn.
func isAimed(seed int64) bool {
	return seed >= firstAimedSeed && (seed < FirstSeedOfSix || seed%2 == 0)
}

// GenerateBadDay returns the random schedule that a seed stands for, in which only keepers and relays fail.
// A few dozen uneven hosts work for a minute in each of two epochs. Most faults come just as the challenge or the last claims do.
func GenerateBadDay(seed int64) *Scenario {
	rng := (&Scenario{Seed: seed}).Random("bad day", 0)
	for {
		s := draftBadDay(seed, rng)
		if s.check("") == nil {
			return s
		}
	}
}

func draftBadDay(seed int64, rng *rand.Rand) *Scenario {
	s := defaults()
	s.Seed, s.Epochs, s.Swarms, s.SteadyWork = seed, 2, 1, true
	s.Keepers, s.Relays = 5, choice(rng, 0, 2, 3, 4)
	if seed >= FirstSeedOfSix {
		s.Keepers = 6
	}
	s.Timing = Timing{Work: millis(60_000), Validation: millis(20_000), Escalation: millis(20_000), Period: millis(choice[int64](rng, 1000, 95_000))}
	s.Network = Network{KeeperDelay: millis(40), HostDelay: millis(choice[int64](rng, 10, 50, 100, 150, 300))}
	s.Puzzle.Cost = 1
	s.Hosts.Count, s.Hosts.MeanScore = 25+rng.IntN(16), 20_000
	s.Hosts.Weights = choice(rng, Distribution{"lognormal", 1}, Distribution{"pareto", 1.3}, Distribution{"zipf", 0.9})
	s.Groups = []Group{{Behaviour: Inflate, Count: 1, Factor: 1.5}, {Behaviour: Fake, Count: 3}}
	if rng.IntN(3) == 0 {
		s.Groups = append(s.Groups, Group{Behaviour: Silent, WeightShare: 0.25})
	}
	for epoch := uint64(1); epoch <= s.Epochs; epoch++ {
		if isAimed(seed) {
			s.Faults = append(s.Faults, draftAimedFaults(s, epoch, rng)...)
			continue
		}
		for range 1 + rng.IntN(2) {
			s.Faults = append(s.Faults, draftServerFaults(epoch, s.Relays > 0, rng)...)
		}
	}
	return s
}

// draftServerFaults returns one fault, or the several with which a site is lost.
func draftServerFaults(epoch uint64, relays bool, rng *rand.Rand) []Fault {
	f := Fault{
		Epoch:  epoch,
		Action: choice(rng, Kill, Kill, Pause, Pause, Starve, Partition, Isolate, HangDisk, HangLoop, Loss),
		Target: Target{Kind: choice(rng, Leader, Leader, Follower, Relay, Relay, Majority)},
		For:    new(between(rng, 500, longestFaultMs)),
		At: choice(rng,
			Moment{Work, between(rng, -3000, 500).Duration},
			Moment{Work, between(rng, 0, 60_000).Duration},
			Moment{Seal, between(rng, -5000, 0).Duration},
			Moment{Seal, between(rng, -1500, 0).Duration},
			Moment{Seal, between(rng, 0, 1500).Duration},
		),
	}
	if rng.IntN(5) == 0 {
		f.Action = choice(rng, Kill, Pause)
		return siteLoss(f, relays)
	}
	switch f.Action {
	case Starve:
		f.Rate = 0.05
	case Loss:
		f.Rate = 0.3
	}
	if f.Target.Kind == Majority {
		f.For = new(between(rng, 500, longestOutageMs))
	}
	return []Fault{f}
}

// draftAimedFaults returns a frozen site, or a relay that dies or is faulty, as the challenge or the last notes pass.
func draftAimedFaults(s *Scenario, epoch uint64, rng *rand.Rand) []Fault {
	f := Fault{
		Epoch: epoch, Action: choice(rng, Pause, Kill, DropPosts, HoldNews, ForgeNews), Target: Target{Kind: Relay},
		For: new(between(rng, 5000, longestFaultMs)), At: Moment{Seal, between(rng, -800, 0).Duration},
	}
	// The first challenge cannot be foreseen, and a fault that was early for it would be over by then.
	if epoch > 1 && rng.IntN(2) == 0 {
		f.At = Moment{Work, between(rng, -300, 100).Duration}
	}
	if f.Action.Meddles() {
		f.At.Offset -= between(rng, 0, 4000).Duration
	}
	if f.Action == Pause {
		return siteLoss(f, s.Relays > 0)
	}
	return []Fault{f}
}

// siteLoss deals one fault to a follower, to the leader, and to a relay if there are any.
func siteLoss(f Fault, relays bool) (site []Fault) {
	for _, kind := range []TargetKind{Follower, Leader, Relay} {
		if kind != Relay || relays {
			f.Target.Kind = kind
			site = append(site, f)
		}
		f.At.Offset += millis(10).Duration // the follower is chosen while there is still a leader
	}
	return site
}

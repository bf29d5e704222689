package scenario

import (
	"math/rand/v2"
	"time"
)

// FirstSeedOfSix is the seed from which most schedules have six keepers, as a market's network does. Earlier ones have an odd number.
const FirstSeedOfSix = 1001

// Generate returns the random fault schedule that a seed stands for: a few
// hundred hosts, some misbehaving or absent, and two epochs in which faults overlap and
// crowd round the seal and the deadline. Every fault ends, and none needs an
// operator, so every epoch must settle with no honest host punished.
func Generate(seed int64) *Scenario {
	seeded := &Scenario{Seed: seed}
	rng, gray := seeded.Random("generate", 0), seeded.Random("gray", 0)
	for {
		s := draft(seed, rng)
		addGrayFailures(s, gray)
		if s.check("") == nil {
			return s
		}
	}
}

func draft(seed int64, rng *rand.Rand) *Scenario {
	s := defaults()
	s.Seed, s.Epochs, s.Swarms = seed, 2, 4
	s.Keepers = choice(rng, 3, 5, 5, 5, 5, 7)
	if seed >= FirstSeedOfSix {
		s.Keepers = choice(rng, 4, 5, 6, 6, 6, 6, 6, 7)
	}
	s.Timing = Timing{Work: millis(5000), Validation: millis(8000), Escalation: millis(10_000)}
	// Two seeds in three run their epochs back to back, and the third waits for the period.
	if seed%3 != 0 {
		s.Timing.Period = s.Timing.Work
	}
	s.Puzzle.Cost = 8
	s.Hosts.Count = 300 + rng.IntN(500)
	s.Hosts.Weights = choice(rng, Distribution{"lognormal", 1.5}, Distribution{"pareto", 1.3}, Distribution{"zipf", 0.9})
	s.Groups = []Group{
		{Behaviour: Rogue, Count: 10},
		{Behaviour: Drift, Count: 5},
		{Behaviour: Inflate, Count: 3, Factor: 1.5},
		{Behaviour: Fake, Count: 50, Vanish: rng.IntN(4) == 0},
	}
	if rng.IntN(3) == 0 {
		s.Groups = append(s.Groups, Group{Behaviour: choice(rng, Silent, Collude), WeightShare: 0.3})
	}
	if rng.IntN(4) == 0 {
		s.Network = Network{KeeperDelay: between(rng, 1, 40), HostDelay: between(rng, 0, 20)}
	}
	for epoch := uint64(1); epoch <= s.Epochs; epoch++ {
		for range 1 + rng.IntN(3) {
			s.Faults = append(s.Faults, draftFault(epoch, rng))
		}
		if rng.IntN(3) > 0 {
			s.Faults = append(s.Faults, draftDiskFault(epoch, s.Keepers, rng))
		}
	}
	return s
}

func draftFault(epoch uint64, rng *rand.Rand) Fault {
	f := Fault{
		Epoch:  epoch,
		Action: choice(rng, Kill, Kill, Pause, Partition, Partition, Skew, Delay, Loss),
		Target: Target{Kind: choice(rng, Leader, Leader, Leader, Follower, Majority, All, HostShare)},
		For:    new(between(rng, 100, 4000)),
		At: choice(rng,
			Moment{Work, between(rng, 0, 5000).Duration},
			Moment{Seal, between(rng, -300, 100).Duration},
			Moment{Seal, between(rng, 0, 400).Duration},
			Moment{Seal, between(rng, 0, 5000).Duration},
			Moment{Deadline, between(rng, -1500, 300).Duration},
		),
	}
	switch f.Action {
	case Skew:
		f.By = between(rng, -120_000, 120_000)
	case Delay:
		f.By = between(rng, 10, 300)
	case Loss:
		f.Rate = choice(rng, 0.01, 0.1, 0.3)
	}
	switch kind := f.Target.Kind; {
	case f.Action == Skew && kind != Follower:
		// Hosts read no wall clock, and record time follows a majority of keepers' clocks even if they are wrong.
		f.Target.Kind = Leader
	case kind == HostShare:
		f.Target.Percent = choice(rng, 25.0, 50, 100)
	case f.Action == Partition && kind == All:
		// All keepers are one group, so this would cut nothing.
		f.Target.Kind = Majority
	}
	return f
}

// draftDiskFault comes soon after the seal, which leaves the rest of the epoch to refill the disk.
func draftDiskFault(epoch uint64, keepers int, rng *rand.Rand) Fault {
	f := Fault{
		Epoch: epoch, At: Moment{Seal, between(rng, 0, 1000).Duration}, For: new(between(rng, 0, 2000)),
		Action: choice(rng, Wipe, Rollback), Target: Target{Kind: choice(rng, Leader, Follower)},
	}
	// Of three keepers, one wiped and another restarted leave the record waiting for an operator.
	if keepers == 3 {
		f.Action = Rollback
	}
	return f
}

func choice[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

func between(rng *rand.Rand, lowMs, highMs int) Duration {
	return Duration{time.Duration(lowMs+rng.IntN(highMs-lowMs+1)) * time.Millisecond}
}

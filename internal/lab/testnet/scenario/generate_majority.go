package scenario

import "math/rand/v2"

// fewestToMissRemoval leaves three keepers, of which one can be lost.
const fewestToMissRemoval = 4

// GenerateMajority returns a schedule that tries the guards against a faulty keeper on sound ones. Seeds go round 1 to 7 keepers.
// It has one-way cuts and a wrong clock and, where there are keepers enough, ends on a bare majority of which one has missed a change.
func GenerateMajority(seed int64) *Scenario {
	rng := (&Scenario{Seed: seed}).Random("majority", 0)
	for {
		if s := draftMajority(seed, rng); s.check("") == nil {
			return s
		}
	}
}

func draftMajority(seed int64, rng *rand.Rand) *Scenario {
	s := draft(seed, rng)
	s.Keepers, s.Faults = 1+int(uint64(seed-1)%7), nil
	add := func(epoch uint64, action Action, target TargetKind, by Duration) {
		at := Moment{choice(rng, Work, Seal), between(rng, 0, 3000).Duration}
		s.Faults = append(s.Faults, Fault{Epoch: epoch, At: at, Action: action, Target: Target{Kind: target}, By: by, For: new(between(rng, 500, 6000))})
	}
	add(1, Pause, Leader, Duration{})
	if s.Keepers > 1 {
		add(1, Mute, choice(rng, Leader, Follower, Majority), Duration{})
		add(1, Skew, choice(rng, Leader, Follower), between(rng, -120_000, 120_000))
	}
	if s.Keepers >= fewestToMissRemoval {
		add(s.Epochs, MissRemoval, Follower, Duration{})
	} else {
		add(s.Epochs, Kill, choice(rng, Leader, All), Duration{})
	}
	return s
}

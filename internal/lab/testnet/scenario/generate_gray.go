package scenario

import "math/rand/v2"

// The longest gray failures, in milliseconds.
const (
	// A host that is out for longer loses its claim by the rules.
	longestHostStallMs = 4000
	// In an earlier epoch a keeper must be well before the next seal, where another may lose its disk.
	longestEarlyStallMs = 8000
	// This outlasts the validation and escalation windows together.
	longestStallMs = 25_000
)

// addGrayFailures gives each epoch one or two gray failures, and some honest hosts a reason to be absent.
func addGrayFailures(s *Scenario, rng *rand.Rand) {
	for epoch := uint64(1); epoch <= s.Epochs; epoch++ {
		for range 1 + rng.IntN(2) {
			s.Faults = append(s.Faults, draftGrayFault(epoch, epoch == s.Epochs, rng))
		}
	}
	for _, behaviour := range []Behaviour{Offline, CannotClaim, CannotOpen, Leave} {
		if rng.IntN(3) == 0 {
			epoch := 1 + rng.Uint64N(s.Epochs)
			s.Groups = append(s.Groups, Group{Behaviour: behaviour, Count: 5, Epochs: []uint64{epoch}})
		}
	}
}

func draftGrayFault(epoch uint64, last bool, rng *rand.Rand) Fault {
	f := Fault{
		Epoch:  epoch,
		Action: choice(rng, BlockLog, CloseLog, HangLoop, HangDisk, Starve, Isolate),
		Target: Target{Kind: choice(rng, Leader, Leader, Follower, Follower, Majority, All, HostShare, HostShare)},
		At: choice(rng,
			Moment{Work, between(rng, 0, 5000).Duration},
			Moment{Seal, between(rng, -1000, 0).Duration},
			Moment{Seal, between(rng, 0, 400).Duration},
		),
	}
	if f.Action == Starve {
		f.Rate = choice(rng, 0.017, 0.03, 0.05)
	}
	if f.Action == Isolate && !f.OnHosts() && rng.IntN(2) == 0 {
		f.Target.Kind = All
	}
	if f.OnHosts() {
		f.Target.Percent = choice(rng, 25.0, 50, 100)
	}
	longest := longestStallMs
	switch {
	case f.Action.OnLog():
	case f.OnHosts():
		longest = longestHostStallMs
	case !last:
		longest = longestEarlyStallMs
	}
	f.For = new(between(rng, longest/4, longest))
	return f
}

package host

import (
	"context"
	"time"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// postsPerMs is about how many claims or openings keepers take in a millisecond.
const postsPerMs = 5

// postPlan says when a host posts its claim. There is an early post in each
// quarter of the work phase, a safe one with time to change keepers, and a
// closing one as late as a healthy keeper allows. All follow a seal that moves.
type postPlan struct {
	epoch *pb.Epoch
	key   []byte
	// takes is how long a post takes when all is well.
	takes     time.Duration
	skipEarly bool
}

// margins returns how long before the seal the safe and the closing post are
// made. They are equal if there is no room for two, as in a large epoch.
func (p postPlan) margins() (safeMs, closingMs int64) {
	const changeKeeperMs, safeParts, longestParts, slackMs = 1500, 60, 4, 100
	length, takesMs := p.epoch.GetParams().GetWorkMs(), p.takes.Milliseconds()
	// All hosts post at once, so keepers need burstMs for each of the two.
	burstMs := int64(p.epoch.GetCounts().GetClaims()) / postsPerMs
	safeMs = min(max(length/safeParts, changeKeeperMs)+2*takesMs, length/longestParts)
	closingMs = slackMs + takesMs + takesMs/2 + burstMs
	if closingMs+takesMs+burstMs >= safeMs {
		return safeMs, safeMs
	}
	return safeMs, closingMs
}

// next returns the time of the post that follows one made at the given time.
// After the last, it is a work phase past the seal.
func (p postPlan) next(after int64) int64 {
	safeMs, closingMs := p.margins()
	sealAt := p.epoch.GetSealAt()
	// The margins shift a little with each post, which must not make it due again.
	gapMs := safeMs / 2
	if closingMs < safeMs {
		gapMs = min(closingMs, (safeMs-closingMs)/2)
	}
	if early := p.nextEarly(after); early < sealAt-safeMs-gapMs && !p.skipEarly {
		return early
	}
	for _, at := range []int64{sealAt - safeMs, sealAt - closingMs} {
		if at >= after+gapMs {
			return at
		}
	}
	return max(sealAt, after) + p.epoch.GetParams().GetWorkMs()
}

// nextEarly returns the first time for an early post that is after the given
// one. Those times are in the first, third, fifth... eighth of the work phase,
// at a point that differs by key so that hosts spread out.
func (p postPlan) nextEarly(after int64) int64 {
	eighth := p.epoch.GetParams().GetWorkMs() / 8
	first := p.epoch.GetWorkAt() + eighth - eighth/2*int64(p.key[0])/256
	if after < first {
		return first
	}
	quarter := 2 * eighth
	return first + ((after-first)/quarter+1)*quarter
}

// openingDelayMs returns how long after the seed the claim with an index is
// opened. Keepers queue a burst, but refuse what they cannot hold, and a
// refused opening is uploaded again. So in a large epoch hosts take turns, at
// about the rate that keepers take them, and all well before the midpoint.
func openingDelayMs(e *pb.Epoch, index uint32) int64 {
	const burst = 16_384
	late := int64(e.GetSeal().GetClaims()) - burst
	if late <= 0 || index <= burst {
		return 0
	}
	spread := min(late/postsPerMs, e.GetParams().GetValidationMs()/6)
	return spread * min(int64(index)-burst, late) / late
}

// briefingDelayMs returns how long after the seed a validator first asks for
// briefs on claims below an index. Before the last of them has had its turn,
// asking would hold a keeper's memory and lead to ballots that slow the
// openings down. Validators then spread out, and those with few duties most,
// since they are many and count for little in a quorum.
func briefingDelayMs(e *pb.Epoch, claims uint32, seat *pb.Seat, duties int) int64 {
	const margin = 1.125
	lightness := committee.Slots / float64(committee.Slots+duties)
	place := float64(seat.GetOffset()) / float64(max(e.GetSeal().GetTotalWeight(), 1))
	return int64(float64(openingDelayMs(e, claims)) * (margin + lightness*lightness*(0.5+place)))
}

// awaitTurn sleeps until a delay after the seed, or until ctx ends.
func (v *view) awaitTurn(ctx context.Context, delayMs int64) {
	if left := min(v.epoch.GetSeedAt()+delayMs-v.clock.now(), delayMs); left > 0 {
		select {
		case <-time.After(millis(left)):
		case <-ctx.Done():
		}
	}
}

package host

import (
	"context"
	"math"
	"time"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// earlyPosts is how many claims a host posts before its last. It leaves room
// under protocol.MaxRaises for a restart or a late credit.
const earlyPosts = 4

// nextEarlyPost returns the first time for an early claim that is after the
// given one. Those times are in the first, third, fifth and seventh eighth of
// the work phase, at a point that differs by key so that hosts spread out.
func nextEarlyPost(e *pb.Epoch, key []byte, after int64) int64 {
	eighth := (e.GetSealAt() - e.GetWorkAt()) / (2 * earlyPosts)
	spread := eighth / 2 * int64(key[0]) / 256
	for post := range int64(earlyPosts) {
		if at := e.GetWorkAt() + (2*post+1)*eighth - spread; at > after {
			return at
		}
	}
	return math.MaxInt64
}

// lastPost returns when work stops for the last raise. It leaves time to
// change keepers, and for a post twice as slow as the previous one.
func lastPost(e *pb.Epoch, previous time.Duration) int64 {
	const leastMarginMs = 1500
	length := e.GetParams().GetWorkMs()
	margin := max(length/60, leastMarginMs) + 2*previous.Milliseconds()
	return e.GetSealAt() - min(margin, length/4)
}

// openingDelayMs returns how long after the seed the claim with an index is
// opened. Keepers queue a burst, but refuse what they cannot hold, and a
// refused opening is uploaded again. So in a large epoch hosts take turns, at
// about the rate that keepers take them, and all well before the midpoint.
func openingDelayMs(e *pb.Epoch, index uint32) int64 {
	const burst, openingsPerMs = 16_384, 5
	late := int64(e.GetSeal().GetClaims()) - burst
	if late <= 0 || index <= burst {
		return 0
	}
	spread := min(late/openingsPerMs, e.GetParams().GetValidationMs()/6)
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

// awaitTurn sleeps until a delay after the seed, and reports whether ctx is still live.
func (v *view) awaitTurn(ctx context.Context, delayMs int64) bool {
	if left := min(v.epoch.GetSeedAt()+delayMs-v.clock.now(), delayMs); left > 0 {
		select {
		case <-time.After(millis(left)):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// funds returns what a host can stake on a claim in the open epoch.
func funds(account *pb.Account) uint64 { return account.GetBalance() + account.GetStaked() }

// affordable returns the highest score whose fee and bond the funds cover.
func affordable(p *pb.Params, funds uint64) uint64 {
	fixed := p.GetFee() + p.GetBondFixed()
	switch {
	case funds < fixed:
		return 0
	case p.GetBondPerUnit() == 0:
		return puzzle.MaxScore
	default:
		return min((funds-fixed)/p.GetBondPerUnit(), puzzle.MaxScore)
	}
}

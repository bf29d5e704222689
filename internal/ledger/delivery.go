package ledger

import (
	"maps"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A challenge is stamped before the log commits it. The work phase counts from when keepers had it. journal/late-challenge.md has the reasons.

const (
	// A challenge is in time if a keeper has it after at most this part of the work phase, and at most longestDeliveryMs.
	deliveryDivisor, longestDeliveryMs = 20, 3000
	// A delay of up to this part of the work phase is not worth waking every host for.
	triflingDivisor = 1000
)

// DeliveryMs returns how long after its stamp a keeper may get a challenge, and still tell it in time.
func DeliveryMs(p *pb.Params) int64 {
	return max(min(p.GetWorkMs()/deliveryDivisor, longestDeliveryMs), TickMs(p))
}

// MadeUpMs returns how much later a work phase runs for keepers that had its challenge so late.
func MadeUpMs(p *pb.Params, lateMs int64) int64 {
	if lateMs <= max(p.GetWorkMs()/triflingDivisor, minTickMs) {
		return 0
	}
	return min(lateMs, DeliveryMs(p))
}

// noteTold takes in a keeper's word that it has told its hosts the challenge in time.
func (l *Ledger) noteTold(keeper uint64, stamp int64) {
	if stamp == protocol.ChallengeAt(l.summary) && !slices.Contains(l.clock.told, keeper) {
		l.clock.told = append(slices.Clip(l.clock.told), keeper)
	}
}

// noteDelay takes in when a keeper had the challenge. The middle word of the first majority decides, so one keeper can add no time.
func (l *Ledger) noteDelay(keeper uint64, hadAt int64) {
	e := l.summary
	if _, has := l.clock.hadAt[keeper]; has || hadAt < protocol.ChallengeAt(e) {
		return
	}
	l.clock.hadAt = with(l.clock.hadAt, keeper, min(hadAt, l.now))
	// Past the first quarter, claims have been judged by work_at. A new keeper can make a majority a second time.
	if len(l.clock.hadAt) != l.majority() || l.quarter() > 0 || e.GetToldAfterMs() > 0 {
		return
	}
	times := slices.Sorted(maps.Values(l.clock.hadAt))
	lateMs := MadeUpMs(l.params(), times[(len(times)-1)/2]-e.GetWorkAt())
	if lateMs == 0 {
		return
	}
	e.ToldAfterMs = uint32(lateMs)
	e.WorkAt += lateMs
	l.putOff(lateMs)
	l.revise()
}

package protocol

import (
	"encoding/binary"
	"math/bits"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// With a whole number of draws in the length of a work phase, every instant is as likely as any other to fall within one.
	drawsAWorkPhase = 4
	// maxWorkPhasesAPeriod bounds how many draws an epoch's log has on average.
	maxWorkPhasesAPeriod = 2048
	// The mean wait is at least this part of the period, so that no moment is ever likely.
	leastWaitDivisor = 4
)

// DrawGapMs returns the time from one draw of an epoch's moment to the next.
func DrawGapMs(p *pb.Params) int64 { return p.GetWorkMs() / drawsAWorkPhase }

// CalmWaitMs returns how long an epoch waits on average, if the one before it settled at its deadline.
func CalmWaitMs(p *pb.Params) int64 { return PeriodMs(p) - p.GetWorkMs() - p.GetValidationMs() }

// MeanWaitMs returns how long an epoch's draws take on average, given when it opened and when it is due.
func MeanWaitMs(p *pb.Params, openedAt, dueAt int64) int64 {
	if dueAt == 0 {
		return CalmWaitMs(p)
	}
	return max(dueAt-openedAt, PeriodMs(p)/leastWaitDivisor)
}

// DrawWins reports whether the keepers' signature of a draw begins the epoch.
func DrawWins(p *pb.Params, meanWaitMs int64, signature []byte) bool {
	lot, _ := bits.Mul64(binary.BigEndian.Uint64(canon.New("drawn").Bytes(signature).Sum()), uint64(meanWaitMs))
	return lot < uint64(DrawGapMs(p))
}

// MayBeginAnyMoment reports whether an epoch waits only for a draw to win.
func MayBeginAnyMoment(e *pb.Epoch) bool {
	return e.GetPhase() == pb.Phase_PHASE_WAITING && e.GetParams().GetSurprise() && !Held(e)
}

// NotBefore returns the time before which an epoch is sure not to begin, or 0.
func NotBefore(e *pb.Epoch) int64 {
	if e.GetParams().GetSurprise() {
		return 0
	}
	return e.GetDueAt()
}

func checkSurprise(p *pb.Params) error {
	busy, period := p.GetWorkMs()+p.GetValidationMs(), PeriodMs(p)
	switch {
	case !p.GetSurprise():
	case leastWaitDivisor*(period-busy) < period:
		return malformed("with surprise, work and validation may take three quarters of the period at most, and they take %d of %d ms", busy, period)
	case period > maxWorkPhasesAPeriod*p.GetWorkMs():
		return malformed("with surprise, the period may be %d times the work phase at most", maxWorkPhasesAPeriod)
	}
	return nil
}

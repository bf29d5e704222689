package ledger

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// With surprise, keepers sign a draw every few seconds while an epoch waits, and the first that wins begins it. All have
// the same chance, so the time that has passed says nothing of the time to come. journal/surprise.md has the reasons.

// startDraws sets the time of a draw, unless one is under way. A genesis has no time to count from.
func (l *Ledger) startDraws() {
	if l.summary.GetDrawAt() == 0 && l.now != 0 {
		l.setNextDraw(l.now + protocol.DrawGapMs(l.params()))
	}
}

func (l *Ledger) setNextDraw(at int64) {
	l.summary.Draw++
	l.summary.DrawAt, l.signing = at, signing{}
}

// voidDraw gives up the draw under way, whose outcome a keeper may have worked out from the shares so far.
func (l *Ledger) voidDraw() {
	if l.phase() == pb.Phase_PHASE_WAITING {
		l.summary.DrawAt, l.summary.DueAt, l.signing = 0, 0, signing{}
	}
}

func (s *state) isDrawing() bool {
	return s.phase() == pb.Phase_PHASE_WAITING && s.summary.GetDrawAt() != 0
}

// drawIsDue reports whether keepers may give their shares of a draw.
func (s *state) drawIsDue() bool {
	return s.isDrawing() && s.now >= s.summary.GetDrawAt() // guard: draw-is-due
}

// hasDrawn reports whether the record is past the draw that a share is part of.
func (s *state) hasDrawn(share *pb.Share) bool {
	if share.GetEpoch() != s.number() {
		return share.GetEpoch() < s.number()
	}
	return !s.isDrawing() || share.GetAttempt() < s.summary.GetDraw()
}

// finishDraw begins the epoch, or sets the next draw. A late draw counts all the same, or a leader could veto it by holding its shares back.
func (l *Ledger) finishDraw(signature []byte) {
	e, gapMs := l.summary, protocol.DrawGapMs(l.params())
	meanMs := protocol.MeanWaitMs(l.params(), l.before.GetStamp(), e.GetDueAt())
	if !protocol.DrawWins(l.params(), meanMs, signature) {
		l.setNextDraw(max(e.GetDrawAt()+gapMs, l.now))
		return
	}
	if e.GetDueAt() != 0 {
		// Later epochs catch up an overrun, but not luck, or a long wait would foretell a short one.
		e.DueAt += int64(e.GetDraw())*gapMs - meanMs
	}
	l.startClock(e.GetDrawAt())
	l.enter(pb.Phase_PHASE_CHALLENGE)
}

package rules4

import (
	"cmp"
	"iter"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Overloaded keepers leave no gap in the log. What shows is that openings go on coming late.
// Each buys the rest a little time, so a cartel that opens slowly can delay an epoch only so far.
// Slower keepers write the same log as that cartel would, so they have to say that posts wait for them.
const (
	// leastOpeningWorthMs covers keepers that take at least 125 openings a second. With more, the dust
	// that half of a default network can claim would make the next epoch late.
	leastOpeningWorthMs = 8
	// In a congested epoch, all openings together are worth this many validation and escalation windows. So are all keepers' words.
	congestedWindows = 2
)

// noteCongestion is called as the midpoint passes. An attacker has too little weight to cause congestion by holding its own openings back.
func (l *Ledger) noteCongestion() {
	if l.rules() < protocol.Version4 {
		return
	}
	var unopened uint64
	for index, c := range l.snapshot.claims {
		if !l.voting.opened(uint32(index)) {
			unopened += l.snapshot.members[c.position].weight
		}
	}
	if unopened > protocol.MulDiv(l.table.Total(), 2, 3) {
		l.clock.congested, l.summary.DutiesExcused = true, true
	}
}

// noteLateOpening puts off the abandonment of the claims that may be queued behind one that was opened after the midpoint.
func (l *Ledger) noteLateOpening() {
	if l.rules() < protocol.Version4 {
		return
	}
	c, worthMs := &l.clock, int64(leastOpeningWorthMs)
	if c.congested {
		worthMs = max(worthMs, congestedWindows*(l.windows.validationMs+l.windows.escalationMs)/int64(len(l.snapshot.claims)))
	}
	c.backlogUntil = min(max(c.backlogUntil, l.now)+worthMs, l.now+longestGraceMs)
}

// backlogWordMs returns how long a keeper's word holds.
func (s *Epoch) backlogWordMs() int64 { return min(s.windows.validationMs, longestGraceMs) }

// backlogEnd returns the end of the backlog that a keeper's word at a stamp asks for, or 0 if it cannot count.
func (s *Epoch) backlogEnd(keeper uint64, stamp int64) int64 {
	if s.rules() < protocol.Version4 || s.Phase() < pb.Phase_PHASE_VALIDATION || !s.isKeeper(keeper) {
		return 0
	}
	latest := max(s.summary.GetDeadline(), s.clock.abandonAt) + congestedWindows*(s.windows.validationMs+s.windows.escalationMs)
	return min(stamp+s.backlogWordMs(), latest)
}

func (s *Epoch) planBacklog(b *pb.Backlog) (change, error) {
	if err := s.needEpoch(b.GetEpoch()); err != nil {
		return nil, err
	}
	end := s.backlogEnd(b.GetKeeper(), s.now)
	if end <= s.clock.wordUntil {
		return nil, nil
	}
	return func(l *Ledger) {
		l.clock.wordUntil, l.clock.backlogUntil = end, max(l.clock.backlogUntil, end)
		l.summary.BackloggedAt = cmp.Or(l.summary.GetBackloggedAt(), l.now)
	}, nil
}

// A vote that a backlog has made late never counts, but costs no pay. It must be valid, so nobody is spared its checks.

// lateSlot is a key of voting.delayed.
type lateSlot struct {
	round uint32
	committee.Place
}

// firstLate yields those of a judged ballot's votes that are the first late ones of their slots.
func (s *Epoch) firstLate(b *ballot) iter.Seq2[int, lateSlot] {
	return func(yield func(int, lateSlot) bool) {
		for i, fate := range b.fates {
			if fate != pb.Fate_FATE_LATE {
				continue
			}
			slot := lateSlot{b.round.Number, b.place(i)}
			if _, noted := s.voting.delayed[slot]; !noted && !yield(i, slot) {
				return
			}
		}
	}
}

// newlyDelayed counts those, which a keeper's word may yet excuse. A slot has only one, so they fill the log no more than timely votes.
func (s *Epoch) newlyDelayed(b *ballot) (votes int) {
	if s.rules() < protocol.Version4 {
		return 0
	}
	for range s.firstLate(b) {
		votes++
	}
	return votes
}

// noteLate does not wait for a keeper's word, which follows the ballot that it was held up with.
func (l *Ledger) noteLate(b *ballot) {
	if l.rules() < protocol.Version4 {
		return
	}
	for i, slot := range l.firstLate(b) {
		l.voting.delayed[slot] = b.marks[i]
	}
}

// excusedAsDelayed reports whether the epoch had a backlog, and a slot's first late vote was valid.
func (s *Epoch) excusedAsDelayed(round uint32, p committee.Place) bool {
	m, noted := s.voting.delayed[lateSlot{round, p}]
	return noted && m == valid && s.summary.GetBackloggedAt() != 0
}

package ledger

import (
	"iter"
	"math/bits"
	"sync/atomic"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A late vote never counts, but a valid one shows that its check was made, and is paid. journal/late-votes.md has the reasons.

// slotSet has a bit for each slot of one committee. Bits are only ever set.
type slotSet []atomic.Uint64

func (s slotSet) add(slot uint16) { s[slot/64].Or(1 << (slot % 64)) }

func (s slotSet) has(slot uint16) bool { return s[slot/64].Load()&(1<<(slot%64)) != 0 }

func (s slotSet) len() (slots int) {
	for i := range s {
		slots += bits.OnesCount64(s[i].Load())
	}
	return slots
}

// lateVotes says which slots of a first committee have cast a late and valid vote.
// held has those that came through a keeper which had not served at the deadline, and may itself have delayed them.
type lateVotes struct {
	valid, held [committee.Slots / 64]atomic.Uint64
}

// lateValid returns the slots of a committee that have cast a late and valid vote. A second committee must have been called.
func (v *voting) lateValid(claim, round uint32) slotSet {
	if round == protocol.FirstRound {
		return v.late[claim].valid[:]
	}
	return v.status(claim).second.lateValid[:]
}

// newlyLate yields the places of a judged ballot's late and valid votes, but for those whose slots have had one.
func (s *state) newlyLate(b *ballot) iter.Seq[committee.Place] {
	return func(yield func(committee.Place) bool) {
		for i, fate := range b.fates {
			if fate != pb.Fate_FATE_LATE || b.marks[i] != valid { // guard: late-and-valid
				continue
			}
			if p := b.place(i); !s.voting.lateValid(p.Claim, b.round.Number).has(p.Slot) && !yield(p) {
				return
			}
		}
	}
}

// noteLate marks those slots, for a ballot that a keeper has logged, and returns their number.
func (l *Ledger) noteLate(b *ballot, keeper uint64) (votes int) {
	held := b.round.Number == protocol.FirstRound && !l.service.vouches(keeper, l.clock.due[theDeadline])
	for p := range l.newlyLate(b) {
		l.voting.lateValid(p.Claim, b.round.Number).add(p.Slot)
		if held {
			slotSet(l.voting.late[p.Claim].held[:]).add(p.Slot)
		}
		votes++
	}
	return votes
}

// previewLate checks the tags of a judged ballot's late votes, and returns how many slots noteLate would mark.
func (s *state) previewLate(b *ballot) (votes int) {
	m := markerPool.Get().(*marker)
	defer markerPool.Put(m)
	for i, fate := range b.fates {
		if fate == pb.Fate_FATE_LATE {
			m.add(voteRef{b, i}, b.place(i))
		}
		if m.full() {
			m.flush(s.voting)
		}
	}
	m.flush(s.voting)
	for range s.newlyLate(b) {
		votes++
	}
	return votes
}

// paidLate reports whether a slot has cast a late vote that is paid. Those that cost a claim its quorum are
// not, unless a keeper held them. So leaving a claim undecided costs as much by lateness as by silence.
func (s *state) paidLate(round uint32, p committee.Place) bool {
	late := s.voting.lateValid(p.Claim, round)
	switch {
	case !late.has(p.Slot):
		return false
	case round == protocol.SecondRound, slotSet(s.voting.late[p.Claim].held[:]).has(p.Slot):
		return true
	}
	timely := s.tally(p.Claim, round).valid
	return timely >= quorum || timely+late.len() < quorum // guard: decisive-lateness
}

// allVotesAreIn reports whether every owed slot of a first committee has voted, in time or late. All claims must be closed.
func (l *Ledger) allVotesAreIn() bool {
	for v := l.voting; int(v.complete) < len(v.claims); v.complete++ {
		t := l.tally(v.complete, protocol.FirstRound)
		cast := t.valid + t.invalid + v.lateValid(v.complete, protocol.FirstRound).len()
		if cast < committee.Slots && l.dueOf(v.complete, protocol.FirstRound) == voteDue {
			return false
		}
	}
	return true
}

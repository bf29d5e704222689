package court

import (
	"iter"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// A late vote never counts, but a valid one shows that its check was made, and is paid. journal/late-votes.md has the reasons.

// lateVotes says which slots of a first committee have cast a late and valid vote.
// held has those that came through a keeper which had not served at the deadline, and may itself have delayed them.
type lateVotes struct {
	valid, held firstBits
}

// lateValid returns the slots of a committee that have cast a late and valid vote. A second committee must have been called.
func (c *Court) lateValid(claim, round uint32) bitSet {
	if round == protocol.FirstRound {
		return c.late[claim].valid[:]
	}
	return c.status(claim).second.lateValid[:]
}

// newlyLate yields the places of a judged ballot's late and valid votes, but for those whose slots have had one.
func (s *View) newlyLate(b *Ballot) iter.Seq[committee.Place] {
	return func(yield func(committee.Place) bool) {
		for i, fate := range b.fates {
			if fate != pb.Fate_FATE_LATE || b.read[i].mark() != valid { // guard: late-and-valid
				continue
			}
			if p := b.place(i); !s.lateValid(p.Claim, b.round.Number).has(p.Slot) && !yield(p) {
				return
			}
		}
	}
}

// noteLate marks those slots, for a ballot that a keeper has logged, and returns their number.
func (s *View) noteLate(b *Ballot, held bool) (votes int) {
	for p := range s.newlyLate(b) {
		s.lateValid(p.Claim, b.round.Number).add(p.Slot)
		if held && b.round.Number == protocol.FirstRound {
			s.late[p.Claim].held.add(p.Slot)
		}
		votes++
	}
	return votes
}

// newlyHeld takes a copy of a logged ballot. It returns the places at which that was late, and whose slots are late-valid and not held.
func (s *View) newlyHeld(b *Ballot, first *pb.Receipt) (places []committee.Place) {
	for i, fate := range first.GetFates() {
		if fate != pb.Fate_FATE_LATE || b.round.Number != protocol.FirstRound {
			continue
		}
		if p := b.place(i); s.lateValid(p.Claim, protocol.FirstRound).has(p.Slot) && !s.late[p.Claim].held.has(p.Slot) {
			places = append(places, p)
		}
	}
	return places
}

// HoldCopy returns what a copy of a logged ballot changes, if it comes through a keeper that may have held it.
// Its host may have given up on that keeper, and sent the first through another.
func (s *View) HoldCopy(b *Ballot) Change {
	places := s.newlyHeld(b, s.firstReceipt(b))
	if len(places) == 0 {
		return nil
	}
	return func() {
		for _, p := range places {
			s.late[p.Claim].held.add(p.Slot)
		}
	}
}

// WouldHoldCopy reports whether HoldCopy has a change for a ballot.
func (s *View) WouldHoldCopy(posted *pb.Ballot, row int32) bool {
	b, err := s.readBallot(posted, row)
	return err == nil && s.HoldCopy(b) != nil
}

// previewLate checks the tags of a judged ballot's late votes, and returns how many slots noteLate would mark.
func (s *View) previewLate(b *Ballot) (votes int) {
	d := desks.Get().(*desk)
	defer desks.Put(d)
	for i, fate := range b.fates {
		if fate == pb.Fate_FATE_LATE {
			d.askTag(s.Court, b, i, b.place(i))
		}
	}
	d.mark(b)
	for range s.newlyLate(b) {
		votes++
	}
	return votes
}

// paidLate returns the positions of a committee that have cast a late vote that is paid. Those that cost a claim its
// quorum are not, unless a keeper held them. So leaving a claim undecided costs as much by lateness as by silence.
func (s *View) paidLate(claim uint32, round *vote.Round) (paid vote.Positions) {
	late := s.lateValid(claim, round.Number)
	if round.Number == protocol.FirstRound && s.lostQuorumToLateness(claim) { // guard: decisive-lateness
		late = s.late[claim].held[:]
	}
	for slot := range late.each() {
		paid.Add(round.Position(slot))
	}
	return paid
}

func (s *View) lostQuorumToLateness(claim uint32) bool {
	timely := s.tally(claim, protocol.FirstRound).valid
	return timely < quorum && timely+s.lateValid(claim, protocol.FirstRound).len() >= quorum
}

// awaitsCopies reports whether a claim has late votes that are paid only if a keeper that held them still logs its copy.
func (s *View) awaitsCopies(claim uint32) bool {
	late := &s.late[claim]
	return protocol.RulesOf(s.Epoch) >= protocol.Version6 && late.valid != late.held && s.lostQuorumToLateness(claim)
}

// allVotesAreIn reports whether every owed slot of a first committee has voted, in time or late. All claims must be closed.
func (s *View) allVotesAreIn() bool {
	for ; int(s.complete) < len(s.claims); s.complete++ {
		t := s.tally(s.complete, protocol.FirstRound)
		cast := t.valid + t.invalid + s.lateValid(s.complete, protocol.FirstRound).len()
		if (cast < committee.Slots || s.awaitsCopies(s.complete)) && s.dueOf(s.complete, protocol.FirstRound) == voteDue {
			return false
		}
	}
	return true
}

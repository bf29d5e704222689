package promise

import (
	"fmt"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// hearing is one claim, with the votes that were sent and recorded on it. One is used for claim after claim.
type hearing struct {
	*record
	host  []byte
	claim *pb.ClaimRecord
	// outputs is what the claimant sent as its opening, or nil.
	outputs []byte
	// sittings holds the first committee, and the second if it sat or was sent a vote.
	sittings []*sitting
	room     [protocol.SecondRound]sitting
}

// sitting is one committee on one claim.
type sitting struct {
	*round
	claim uint32
	// marked says that the committee sat, so that its votes were compared with the opening.
	marked bool
	listed vote.Samples
	// rows has each slot's holder, unless the class is small, and marks the record's vote for it. Marks may be empty.
	rows  []uint32
	marks []byte
	votes []cast
	// logged has what the log says of each slot. It is empty if that is not at hand, or has no vote here.
	logged []loggedSlot
}

// cast is one vote that a host sent.
type cast struct {
	vote.Vote
	*sender
	item int
	// fate is FATE_UNSPECIFIED if no receipt came.
	fate pb.Fate
	// holder says that the sender holds the slot, and due is the mark that the vote deserves if it counts.
	holder bool
	due    byte
}

func (v *cast) counted() bool { return v.fate == pb.Fate_FATE_COUNTED }

// proper reports whether the sender knew of no reason for the whole ballot to be turned down.
func (v *cast) proper() bool {
	return v.flaw == history.Flaw_FLAW_UNSPECIFIED || v.flaw == history.Flaw_FLAW_STRAY
}

func (s *sitting) String() string { return fmt.Sprintf("claim %d, round %d", s.claim, s.Number) }

// mark returns the record's vote for a slot.
func (s *sitting) mark(slot int) byte {
	if slot < len(s.marks) {
		return s.marks[slot]
	}
	return protocol.SlotSilent
}

// turnTo makes the hearing that of a claim.
func (h *hearing) turnTo(index int) {
	h.host, h.claim, h.outputs = h.claims[index].GetKey(), h.claims[index].GetClaim(), h.opened[index]
	h.record = h.classes[h.claims[index].GetClass()]
	c, first, second := h.claim, &h.room[0], &h.room[1]
	first.marks, first.listed, first.marked = c.GetFirstVotes(), vote.All(), h.hasFirstCommittee(c)
	h.sittings = append(h.sittings[:0], first)
	if h.rounds[1] != nil && (c.GetCalledAt() != 0 || len(c.GetSecondVotes()) > 0 || len(h.rounds[1].votesOn(index)) > 0) {
		second.marks, second.listed, second.marked = c.GetSecondVotes(), vote.ParseSamples(c.GetListed()), true
		h.sittings = append(h.sittings, second)
	}
	for i, s := range h.sittings {
		h.seat(s, h.rounds[i], index)
	}
}

// seat draws a committee, and sets beside it the votes that were sent.
func (h *hearing) seat(s *sitting, r *round, index int) {
	s.round, s.claim, s.rows, s.votes = r, uint32(index), r.Committee(h.table, index), s.votes[:0]
	for _, ref := range r.votesOn(index) {
		from, item := &h.senders[ref.ballot], int(ref.item)
		v := cast{Vote: r.At(from.votes, item), sender: from, item: item}
		if item < len(from.fates) {
			v.fate = pb.Fate(from.fates[item])
		}
		v.holder = s.rows != nil && from.row == int32(s.rows[v.Slot])
		v.due = h.dueMark(s, v.key, v.Vote)
		s.votes = append(s.votes, v)
	}
	if h.log != nil {
		s.logged = h.log.claims[index].slots[r.Number-1]
	}
	for slot := range s.logged {
		if s.logged[slot].mark != protocol.SlotSilent {
			s.logged[slot].mark = h.dueMark(s, s.keys[s.rows[slot]], s.loggedVote(slot))
		}
	}
}

// loggedVote returns the vote that counted in a slot.
func (s *sitting) loggedVote(slot int) vote.Vote {
	return vote.Vote{Place: committee.Place{Claim: s.claim, Slot: uint16(slot)}, Tag: s.logged[slot].tag}
}

// dueMark works out a vote's mark from its tag and the outputs that the claimant sent.
func (h *hearing) dueMark(s *sitting, key vote.Key, v vote.Vote) byte {
	switch {
	case !s.marked:
		return protocol.SlotEarly
	case s.follows(key, v, s.listed, h.outputs):
		return protocol.SlotValid
	}
	return protocol.SlotInvalid
}

// holderOf returns the key of the host in a slot.
func (h *hearing) holderOf(s *sitting, slot int) []byte { return h.table.Row(int(s.rows[slot])).ID }

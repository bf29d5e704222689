package promise

import (
	"fmt"
	"iter"

	"kestrelgrid.example/assay/internal/testnet/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// noSeat is the table row of a host that has no weight.
const noSeat = -1

// vote is one vote of a ballot.
type vote struct {
	ballot *history.Ballot
	item   int32
	row    int32
}

// fate returns FATE_UNSPECIFIED for a vote that got no receipt.
func (v vote) fate() pb.Fate {
	if fates := v.ballot.Receipt.GetFates(); int(v.item) < len(fates) {
		return fates[v.item]
	}
	return pb.Fate_FATE_UNSPECIFIED
}

func (v vote) counted() bool { return v.fate() == pb.Fate_FATE_COUNTED }

// mark returns how the record would keep the vote.
func (v vote) mark() uint64 {
	if choice := v.ballot.GetChoices()[v.item]; choice != protocol.ChoiceValid {
		return choice
	}
	return protocol.SlotValid
}

// proper reports whether the sender knew of no reason for the whole ballot to be turned down.
func (v vote) proper() bool {
	flaw := v.ballot.GetFlaw()
	return flaw == history.Flaw_FLAW_UNSPECIFIED || flaw == history.Flaw_FLAW_STRAY
}

func (rec *record) sortVotes(roles map[uint32]*history.Role) {
	for i, draw := range rec.draws {
		if draw != nil {
			rec.votes[i] = make([][]vote, len(rec.claims))
		}
	}
	for _, b := range rec.Ballots {
		row, seated := rec.table.Find(roles[b.Host].GetKey())
		if !seated {
			row = noSeat
		}
		var byClaim [][]vote
		if round := b.GetRound(); round == protocol.FirstRound || round == protocol.SecondRound {
			byClaim = rec.votes[round-1]
		}
		for i, claim := range b.GetClaims() {
			v := vote{ballot: b, item: int32(i), row: int32(row)}
			if claim < uint64(len(byClaim)) {
				byClaim[claim] = append(byClaim[claim], v)
			} else {
				rec.astray = append(rec.astray, v)
			}
		}
	}
}

// sitting is one committee on one claim.
type sitting struct {
	round    uint32
	claim    *pb.ClaimRecord
	slots    int
	deadline int64
	// marks is the record's vote for each slot. It is empty if the committee never sat.
	marks []byte
	// members holds everyone who has a slot or sent a vote.
	members []member
}

// member is one host's part in a sitting.
type member struct {
	row   int32
	slots int
	// mark is the record's vote in its first slot, and split says that its other slots differ.
	mark  uint64
	split bool
	votes []vote
}

func (s *sitting) String() string {
	return fmt.Sprintf("claim %d, round %d", s.claim.GetIndex(), s.round)
}

// sittings yields every first committee, and each second one that sat or was sent a vote.
func (rec *record) sittings() iter.Seq[*sitting] {
	return func(yield func(*sitting) bool) {
		for i, h := range rec.claims {
			c := h.GetClaim()
			if !yield(rec.sitting(protocol.FirstRound, c)) {
				return
			}
			sat := rec.draws[1] != nil && (len(c.GetSecondVotes()) > 0 || len(rec.votes[1][i]) > 0)
			if sat && !yield(rec.sitting(protocol.SecondRound, c)) {
				return
			}
		}
	}
}

// sitting draws a committee and sets the votes sent and recorded beside it. The round must have a draw.
func (rec *record) sitting(round uint32, c *pb.ClaimRecord) *sitting {
	rows := rec.draws[round-1].Committee(rec.table, int(c.GetIndex()))
	s := &sitting{round: round, claim: c, slots: len(rows), deadline: rec.summary.GetDeadline(), marks: c.GetFirstVotes()}
	if round == protocol.SecondRound {
		s.deadline, s.marks = rec.summary.GetSecondDeadline(), c.GetSecondVotes()
	}
	s.members = make([]member, 0, len(rows))
	places := make(map[int32]int, len(rows))
	find := func(row int32) *member {
		place, ok := places[row]
		if !ok {
			place, places[row] = len(s.members), len(s.members)
			s.members = append(s.members, member{row: row})
		}
		return &s.members[place]
	}
	for slot, row := range rows {
		m, mark := find(int32(row)), uint64(protocol.SlotSilent)
		if slot < len(s.marks) {
			mark = uint64(s.marks[slot])
		}
		if m.slots++; m.slots == 1 {
			m.mark = mark
		}
		m.split = m.split || m.mark != mark
	}
	for _, v := range rec.votes[round-1][c.GetIndex()] {
		m := find(v.row)
		m.votes = append(m.votes, v)
	}
	return s
}

// voter names a member in a violation.
func (r *run) voter(rec *record, m member) string {
	if m.row == noSeat {
		return "a host with no weight"
	}
	return r.label(rec.table.Row(int(m.row)).ID)
}

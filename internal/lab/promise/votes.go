package promise

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// noSeat is the table row of a host that has no weight.
const noSeat = -1

// sender is one sending of a ballot. It is flat, since each of a million claims looks at 128 of them.
type sender struct {
	votes, fates []byte
	key          vote.Key
	row          int32
	flaw         history.Flaw
	stamp        int64
	ballot       *history.Ballot
}

// ref names one vote of one sender.
type ref struct {
	ballot uint32
	item   uint16
}

// round is a round of voting, with every vote that was sent in it, in order of claim.
type round struct {
	*vote.Round
	deadline int64
	refs     []ref
	// The votes on claim i are refs[starts[i]:starts[i+1]].
	starts []int
	// keys has each validator's, by table row.
	keys []vote.Key
}

func (r *round) votesOn(claim int) []ref { return r.refs[r.starts[claim]:r.starts[claim+1]] }

func (rec *record) voteKey(round uint32, validator []byte) vote.Key {
	return rec.naive.VoteKey(round, validator)
}

// follows reports whether a vote's tag is the one that its holder's key makes from some outputs, which may be nil.
func (r *round) follows(key vote.Key, v vote.Vote, listed vote.Samples, outputs []byte) bool {
	if outputs == nil {
		return false
	}
	var room [len(key) + 4 + vote.SecondWindow*puzzle.ShortSize]byte
	message := binary.BigEndian.AppendUint32(append(room[:0], key[:]...), v.Claim*uint32(r.Size())+uint32(v.Slot))
	for sample := range r.Checks(v.Slot, listed).Each() {
		message = append(message, outputs[sample*puzzle.ShortSize:][:puzzle.ShortSize]...)
	}
	sum := sha256.Sum256(message)
	right := vote.Tag(sum[:])
	right[len(right)-1] |= 1
	return v.Tag == right
}

// sortVotes files the votes of all ballots under their rounds and claims.
func (rec *record) sortVotes(roles map[uint32]*history.Role) {
	rec.senders = make([]sender, len(rec.Ballots))
	for i, b := range rec.Ballots {
		key := roles[b.Host].GetKey()
		row, seated := rec.table.Find(key)
		if !seated {
			row = noSeat
		}
		rec.senders[i] = sender{
			votes: b.GetVotes(), fates: b.Receipt.GetFates(), row: int32(row), flaw: b.GetFlaw(), stamp: b.Receipt.GetStamp(), ballot: b,
		}
		if r := rec.round(b.GetRound()); r != nil {
			rec.senders[i].key = rec.voteKey(r.Number, key)
		}
	}
	for _, r := range rec.rounds {
		if r != nil {
			rec.sortRound(r)
			for row := range rec.table.Len() {
				r.keys = append(r.keys, rec.voteKey(r.Number, rec.table.Row(row).ID))
			}
		}
	}
}

// round returns nil if the epoch has no round of that number.
func (rec *record) round(number uint32) *round {
	if number != protocol.FirstRound && number != protocol.SecondRound {
		return nil
	}
	return rec.rounds[number-1]
}

// sortRound is a counting sort. It leaves out votes on no claim.
func (rec *record) sortRound(r *round) {
	claims := len(rec.claims)
	eachVote := func(do func(claim uint32, v ref)) {
		for i, b := range rec.Ballots {
			for item := 0; item < b.Len() && b.GetRound() == r.Number; item++ {
				if claim := r.At(b.GetVotes(), item).Claim; int(claim) < claims {
					do(claim, ref{uint32(i), uint16(item)})
				}
			}
		}
	}
	r.starts = make([]int, claims+1)
	eachVote(func(claim uint32, _ ref) { r.starts[claim+1]++ })
	for i := range claims {
		r.starts[i+1] += r.starts[i]
	}
	r.refs = make([]ref, r.starts[claims])
	next := slices.Clone(r.starts)
	eachVote(func(claim uint32, v ref) {
		r.refs[next[claim]] = v
		next[claim]++
	})
}

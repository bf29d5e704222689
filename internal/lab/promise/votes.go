package promise

import (
	"slices"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/protocol"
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
	refs []ref
	// The votes on claim i are refs[starts[i]:starts[i+1]].
	starts []int
}

func (r *round) votesOn(claim int) []ref { return r.refs[r.starts[claim]:r.starts[claim+1]] }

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
			rec.senders[i].key = r.Key(key)
		}
	}
	for _, r := range rec.rounds {
		if r != nil {
			rec.sortRound(r)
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

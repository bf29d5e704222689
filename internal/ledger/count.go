package ledger

import (
	"runtime"
	"slices"
	"sort"
	"sync"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// votesAShard is how many votes make a piece of work worth handing to another core.
const votesAShard = 2048

// shard counts an entry's votes on one range of claims. Nothing that it
// changes belongs to any other claim, so shards run side by side.
type shard struct {
	*Ledger
	gathered
	// marker takes the votes whose claims were not opened when their entry was read.
	marker marker
	// unopened has the places of the step's votes that are early.
	unopened []committee.Place
	// changed lists the claims that may need a review, and in the end those that do.
	changed []uint32
	// marked counts the first-round votes that it has marked.
	marked int
}

var shardPool = sync.Pool{New: func() any { return new(shard) }}

// count judges and counts the votes of an entry's ballots, and reviews each claim that the entry has changed.
func (l *Ledger) count(ballots []*ballot) {
	votes := committee.Slots * len(l.touched) // at most as many have waited for openings
	for _, b := range ballots {
		votes += len(b.fates)
		if b.round.Number == protocol.FirstRound {
			l.voting.early.keys[b.row] = b.key
		}
	}
	if votes == 0 {
		return
	}
	shards, claims := make([]*shard, min(votes/votesAShard+1, runtime.GOMAXPROCS(0))), len(l.voting.claims)
	inParallel(len(shards), 1, func(n, _ int) {
		shards[n] = shardPool.Get().(*shard)
		shards[n].run(l, ballots, uint32(claims*n/len(shards)), uint32(claims*(n+1)/len(shards)))
	})
	for _, b := range ballots {
		for i := b.seek(uint32(claims)); i < len(b.fates); i++ {
			b.fates[i] = pb.Fate_FATE_NO_SUCH_CLAIM
		}
	}
	for _, s := range shards {
		l.counts().SlotsVoted += uint64(s.marked)
		for _, index := range s.changed {
			l.review(index)
		}
		s.Ledger = nil
		shardPool.Put(s)
	}
	l.touched = l.touched[:0]
}

// seek returns the first of a ballot's votes that is not on an earlier claim.
func (b *ballot) seek(claim uint32) int {
	if last := len(b.fates) - 1; b.place(last).Claim < claim {
		return last + 1
	}
	return sort.Search(len(b.fates), func(i int) bool { return b.place(i).Claim >= claim })
}

// run deals with the claims from first up to end.
func (s *shard) run(l *Ledger, ballots []*ballot, first, end uint32) {
	s.Ledger, s.changed, s.marked = l, s.changed[:0], 0
	for _, index := range l.touched {
		if first <= index && index < end {
			s.marked += l.markEarlyVotes(index, &s.marker.tagger)
			s.changed = append(s.changed, index)
		}
	}
	for _, b := range ballots {
		for i := b.seek(first); i < len(b.fates); i++ {
			place := b.place(i)
			if place.Claim >= end {
				break
			}
			s.add(voteRef{b, i}, place)
			if s.full() {
				s.step()
			}
		}
	}
	s.step()
	slices.Sort(s.changed)
	s.changed = slices.Compact(s.changed)
	l.voting.fetchStatuses(s.changed)
	s.changed = slices.DeleteFunc(s.changed, func(index uint32) bool { return !l.hasNews(index) })
}

// step judges, marks and counts the votes that have been gathered, in their order.
func (s *shard) step() {
	voting := s.voting
	s.unopened = s.unopened[:0]
	for n, p := range s.places {
		switch v := s.votes[n]; {
		case !voting.opened(p.Claim):
			s.unopened = append(s.unopened, p)
		case v.ballot.marks[v.i] == unmarked:
			s.marker.add(v, p)
		}
	}
	s.marker.flush(voting)
	voting.fetchClaims(s.places)
	voting.early.fetchPlaces(s.unopened)
	for n, p := range s.places {
		b, i := s.votes[n].ballot, s.votes[n].i
		b.fates[i] = s.fateOf(b, i, p)
		if b.fates[i] == pb.Fate_FATE_COUNTED {
			s.countVote(b, i, p, b.marks[i])
		}
	}
	s.reset()
}

func (s *shard) countVote(b *ballot, i int, p committee.Place, m mark) {
	votes, _ := s.voting.panel(p.Claim, b.round.Number)
	votes.set(b.round.Position(p.Slot), m)
	if m == unmarked {
		s.voting.early.keep(p, earlyVote{b.tag(i), b.row})
		return
	}
	if b.round.Number == protocol.FirstRound {
		s.marked++
	}
	c := &s.voting.claims[p.Claim]
	c.patience--
	if c.patience <= 0 || m == invalid {
		s.changed = append(s.changed, p.Claim)
	}
}

func markOf(given, right vote.Tag) mark {
	if given == right { // guard: right-tag
		return valid
	}
	return invalid
}

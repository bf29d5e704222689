package court

import (
	"runtime"
	"slices"
	"sync"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/parallel"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

const (
	// votesAShard is how many votes make a piece of work worth handing to another core.
	votesAShard = 2048
	// claimRanges is how many equal ranges the claims are cut into. A shard takes whole ones.
	claimRanges = 32
)

// rangeStart returns the first claim of a range. That of the range after the last is the number of claims.
func (c *Court) rangeStart(n int) uint32 { return uint32(len(c.claims) * n / claimRanges) }

// shard counts an entry's votes on some ranges of claims. Nothing that it
// changes belongs to any other claim, so shards run side by side.
type shard struct {
	*Sitting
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

// countVotes judges and counts the votes of an entry's ballots, and reviews each claim that the entry has changed.
func (s *Sitting) countVotes(ballots []*Ballot) {
	votes := committee.Slots * len(s.touched) // at most as many have waited for openings
	for _, b := range ballots {
		votes += len(b.fates)
		if b.round.Number == protocol.FirstRound {
			s.early.keys[b.row] = b.key
		}
	}
	if votes == 0 {
		return
	}
	shards := make([]*shard, min(votes/votesAShard+1, runtime.GOMAXPROCS(0), claimRanges))
	parallel.Runs(len(shards), 1, func(n, _ int) {
		shards[n] = shardPool.Get().(*shard)
		shards[n].run(s, ballots, claimRanges*n/len(shards), claimRanges*(n+1)/len(shards))
	})
	for _, done := range shards {
		s.counts().SlotsVoted += uint64(done.marked)
		for _, index := range done.changed {
			s.review(index)
		}
		done.Sitting = nil
		shardPool.Put(done)
	}
	s.touched = s.touched[:0]
}

// run deals with the ranges of claims from one up to another.
func (s *shard) run(sitting *Sitting, ballots []*Ballot, from, to int) {
	s.Sitting, s.changed, s.marked = sitting, s.changed[:0], 0
	first, end := s.rangeStart(from), s.rangeStart(to)
	for _, index := range s.touched {
		if first <= index && index < end {
			s.marked += s.markEarlyVotes(index, &s.marker.tagger)
			s.changed = append(s.changed, index)
		}
	}
	fetchVotes(ballots, from, to)
	for _, b := range ballots {
		for i := int(b.starts[from]); i < int(b.starts[to]); i++ {
			if b.fates[i] == pb.Fate_FATE_COUNTED {
				s.add(voteRef{b, i}, b.place(i))
			}
			if s.full() {
				s.step()
			}
		}
	}
	s.step()
	slices.Sort(s.changed)
	s.changed = slices.Compact(s.changed)
	s.fetchStatuses(s.changed)
	s.changed = slices.DeleteFunc(s.changed, func(index uint32) bool { return !s.hasNews(index) })
}

// step judges, marks and counts the votes that have been gathered, in their order.
func (s *shard) step() {
	s.unopened = s.unopened[:0]
	for n, p := range s.places {
		switch v := s.votes[n]; {
		case !s.IsOpened(p.Claim):
			s.unopened = append(s.unopened, p)
		case v.ballot.marks[v.i] == unmarked:
			s.marker.add(v, p)
		}
	}
	s.marker.flush(s.Court)
	s.fetchClaims(s.places)
	s.early.fetchPlaces(s.unopened)
	for n, p := range s.places {
		b, i := s.votes[n].ballot, s.votes[n].i
		// A fate is written only if it changes, because shards share the cache lines of a ballot's fates.
		if fate := s.fateNow(b, i, p); fate != pb.Fate_FATE_COUNTED {
			b.fates[i] = fate
			continue
		}
		s.countVote(b, i, p, b.marks[i])
	}
	s.reset()
}

func (s *shard) countVote(b *Ballot, i int, p committee.Place, m mark) {
	votes, _ := s.panel(p.Claim, b.round.Number)
	votes.set(b.round.Position(p.Slot), m)
	if m == unmarked {
		s.early.keep(p, earlyVote{b.tag(i), b.row})
		return
	}
	if b.round.Number == protocol.FirstRound {
		s.marked++
	}
	c := &s.claims[p.Claim]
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

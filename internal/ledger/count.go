package ledger

import (
	"runtime"
	"slices"
	"sync"

	"kestrelgrid.example/assay/committee"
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
func (v *voting) rangeStart(n int) uint32 { return uint32(len(v.claims) * n / claimRanges) }

// shard counts an entry's votes on some ranges of claims. Nothing that it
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
	shards := make([]*shard, min(votes/votesAShard+1, runtime.GOMAXPROCS(0), claimRanges))
	inParallel(len(shards), 1, func(n, _ int) {
		shards[n] = shardPool.Get().(*shard)
		shards[n].run(l, ballots, claimRanges*n/len(shards), claimRanges*(n+1)/len(shards))
	})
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

// run deals with the ranges of claims from one up to another.
func (s *shard) run(l *Ledger, ballots []*ballot, from, to int) {
	first, end := l.voting.rangeStart(from), l.voting.rangeStart(to)
	s.Ledger, s.changed, s.marked = l, s.changed[:0], 0
	for _, index := range l.touched {
		if first <= index && index < end {
			s.marked += l.markEarlyVotes(index, &s.marker.tagger)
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
		// A fate is written only if it changes, because shards share the cache lines of a ballot's fates.
		if fate := s.fateNow(b, i, p); fate != pb.Fate_FATE_COUNTED {
			b.fates[i] = fate
			continue
		}
		s.countVote(b, i, p, b.marks[i])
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

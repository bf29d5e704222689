package court

import (
	"slices"

	"kestrelgrid.example/assay/internal/support/prefetch"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// Counting is the part of an entry that must wait for those before it. Reading leaves it one bit to set for each vote.

// markTheRest checks the tags of votes whose claims were opened or called after their ballots were read.
func (s *View) markTheRest(ballots []*Ballot) {
	d := desks.Get().(*desk)
	defer desks.Put(d)
	for _, b := range ballots {
		for step := range slices.Chunk(b.unmarked, votesAStep) {
			for _, i := range step {
				if s.canMark(b.read[i].claim(), b.round.Number) {
					d.askTag(s.Court, b, int(i), b.place(int(i)))
				}
			}
			d.mark(b)
		}
	}
}

// stretch is the votes of a ballot that are counted together, from its vote with the index first on.
type stretch struct {
	ballot *Ballot
	first  int
	votes  []readVote
}

func (b *Ballot) stretchFrom(first int) stretch {
	return stretch{b, first, b.read[first:min(first+votesAStep, len(b.read))]}
}

// countBallot judges and counts a ballot's votes, and returns how many count. The ballots that follow it only say what to fetch.
func (s *View) countBallot(b *Ballot, following []*Ballot) (counted int) {
	for first := 0; first < len(b.read); first += votesAStep {
		var next stretch
		if first+votesAStep < len(b.read) {
			next = b.stretchFrom(first + votesAStep)
		} else if len(following) > 0 {
			next = following[0].stretchFrom(0)
		}
		s.noteVotes(b.stretchFrom(first))
		counted += s.countVotes(b.stretchFrom(first), next)
	}
	return counted
}

// countVotes fetches what a vote of the next stretch needs beside each of its own, since counting takes about as long as the memory does.
func (s *View) countVotes(own, next stretch) (counted int) {
	b := own.ballot
	cast, patience, marked, first := s.cast, s.patience, 0, b.round.Number == protocol.FirstRound
	// Its votes can then only be refused as duplicates.
	plain, plainSecond := b.plain && first && !s.PastMidpoint, b.plain && !first && !s.PastSecondDeadline
	for n, v := range own.votes {
		if n < len(next.votes) && next.ballot.plain {
			prefetch.Of(&s.castOn(next.votes[n].claim(), next.ballot.round.Number)[0])
		}
		switch i := own.first + n; {
		case plain && v.usual() && !cast[v.claim()].has(v.position()):
			cast[v.claim()].add(v.position())
		case plainSecond && v.mark() == valid && !s.castOn(v.claim(), protocol.SecondRound).has(v.position()):
			s.castOn(v.claim(), protocol.SecondRound).add(v.position())
		case s.judgeVote(b, i) == pb.Fate_FATE_COUNTED:
			s.countUnusual(b, i)
		default:
			continue
		}
		counted++
		marked += v.oneIfMarked()
		if first && patience[v.claim()].spend(v.position(), vote.Window) || !first && s.secondPatience[v.claim()].spend(vote.SecondStart(v.position()), vote.SecondWindow) {
			s.touch(v.claim())
		}
	}
	if first {
		s.counts().SlotsVoted += uint64(marked)
	} else {
		s.secondVotes.Add(uint64(counted))
	}
	return counted
}

// SecondVotes returns how many votes of second committees have counted so far.
func (c *Court) SecondVotes() uint64 { return c.secondVotes.Load() }

// judgeVote gives the i-th vote of a ballot its fate.
func (s *View) judgeVote(b *Ballot, i int) pb.Fate {
	if b.fates[i] == pb.Fate_FATE_COUNTED {
		b.fates[i] = s.fateNow(b, i, b.place(i))
	}
	return b.fates[i]
}

// countUnusual counts the i-th vote of a ballot, of any round and mark.
func (s *View) countUnusual(b *Ballot, i int) {
	v := b.read[i]
	votes, _ := s.panel(v.claim(), b.round.Number)
	switch {
	case v.mark() == invalid:
		votes.invalid.add(v.position())
		if count := votes.invalid.len(); count == blocking() || count == quorum {
			s.touch(v.claim())
		}
	case v.mark() == unmarked && !v.filed():
		s.refile(b, i)
	}
	votes.cast.add(v.position())
}

// touch has a claim reviewed at the end of the entry.
func (c *Court) touch(claim uint32) {
	c.patience[claim], c.secondPatience[claim] = mostPatience, mostPatience
	c.touched = append(c.touched, claim)
}

// reviewTouched reviews the claims that the entry has changed, in order of index.
func (s *View) reviewTouched() {
	s.FetchStatuses(s.touched)
	changed := slices.DeleteFunc(s.touched, func(claim uint32) bool { return !s.hasNews(claim) })
	slices.Sort(changed)
	for _, claim := range slices.Compact(changed) {
		s.review(claim)
	}
	s.touched = s.touched[:0]
}

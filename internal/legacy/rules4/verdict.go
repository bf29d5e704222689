package rules4

import (
	"math"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// quorum is how many of a first committee's slots a verdict needs.
var quorum = committee.Quorum(committee.Slots)

// touch has a claim reviewed at the end of the entry.
func (l *Ledger) touch(index uint32) { l.touched = append(l.touched, index) }

func (l *Ledger) reviewAll() {
	for index := range uint32(len(l.voting.claims)) {
		if l.hasNews(index) {
			l.review(index)
		}
	}
}

// uncovered returns the samples of a claim that nobody has vouched for.
func (s *Epoch) uncovered(index uint32, known *status) vote.Samples {
	var byVotes vote.Samples
	if !s.summary.GetInheritedVotes() {
		byVotes = panel(s.voting.claims[index].first[:]).covered(vote.All())
	}
	return byVotes.Union(known.bySecond()).Without(known.disputed).Union(known.byKeepers).Complement()
}

// bySecond returns the samples that the second committee covers.
func (s *status) bySecond() vote.Samples {
	if s.second == nil {
		return vote.Samples{}
	}
	return panel(s.second.votes[:]).covered(s.second.listed)
}

// tally is a committee's count at one moment.
type tally struct {
	valid, invalid int
	// toCome is how many slots can still vote.
	toCome int
}

func (s *Epoch) tally(index, round uint32) tally {
	votes, _ := s.voting.panel(index, round)
	t := tally{valid: votes.count(valid), invalid: votes.count(invalid)}
	if round == protocol.FirstRound && !s.votingClosed(round) {
		t.toCome = committee.Slots - t.valid - t.invalid
	}
	return t
}

// outlook is a claim as its votes and rulings now make it.
type outlook struct {
	status
	first     tally
	uncovered vote.Samples
}

func (s *Epoch) outlook(index uint32, was *status) outlook {
	o := outlook{*was, s.tally(index, protocol.FirstRound), s.uncovered(index, was)}
	sound := o.uncovered.Empty() && !was.ruledFalse && !was.givenUp
	o.accepted = was.accepted || sound && !was.hasFailedSample
	o.spoilt = was.spoilt || sound && was.hasFailedSample
	// Failed units can be the slowest of all, and cost their claimant nothing. The claim could not be paid, so no epoch waits for them.
	o.givenUp = was.givenUp || was.hasFailedSample && s.clock.pastAbandon && !o.spoilt && !was.ruledFalse
	return o
}

// hasNews reports whether a review would change a claim. If not, it sets the claim's patience.
func (s *Epoch) hasNews(index uint32) bool {
	was := s.voting.status(index)
	if was.closed() {
		s.voting.claims[index].patience = math.MaxInt32
		return false
	}
	is := s.outlook(index, was)
	s.voting.claims[index].patience = int32(is.patience(is.first, is.uncovered))
	if is.verdict == nil {
		return is.accepted != was.accepted || s.judge(index, &is.status, is.first) != conclusion{}
	}
	return s.resolve(index, &is.status) != conclusion{}
}

// review draws every conclusion that a claim's state now allows, so each is written the moment it is certain.
func (l *Ledger) review(index uint32) {
	was := l.voting.status(index)
	o := l.outlook(index, was)
	is, first := o.status, o.first
	if is.verdict == nil {
		is.verdict = l.conclude(index, l.judge(index, &is, first), first)
	}
	if is.verdict != nil && !is.closed() {
		is.resolution = l.conclude(index, l.resolve(index, &is), l.tally(index, protocol.SecondRound))
	}
	if is.accepted && !was.accepted {
		l.counts().Accepted++
		if !is.closed() {
			is.acceptance = l.conclude(index, conclusion{pb.Outcome_OUTCOME_ACCEPTED, pb.Basis_BASIS_COVERED}, first)
		}
	}
	*was = is
	l.voting.claims[index].patience = int32(is.patience(first, o.uncovered))
}

// patience returns a number of valid votes, such that fewer cannot change a claim's outcome.
// It spares most votes a review, and is no part of the rules.
func (s *status) patience(first tally, uncovered vote.Samples) int {
	switch {
	case s.closed():
		return math.MaxInt32
	case s.ruledFalse || first.invalid > 0:
		return 1
	case s.accepted:
		return quorum - first.valid
	case s.second != nil:
		return uncovered.Len() / vote.SecondWindow
	}
	// Each sample that is left to the votes needs vote.Need of them, and one vote serves vote.Window samples.
	leftToVotes := s.byKeepers.Complement().Len()
	return max(uncovered.Len()/vote.Window, leftToVotes*vote.Need/vote.Window-first.valid)
}

// conclusion is the substance of a fact. Its zero value means that there is none yet.
type conclusion struct {
	outcome pb.Outcome
	basis   pb.Basis
}

// judge returns a claim's verdict, if that is certain.
func (s *Epoch) judge(index uint32, known *status, t tally) conclusion {
	switch {
	case !s.hasCommittee(index) && s.clock.pastMidpoint:
		return conclusion{pb.Outcome_OUTCOME_UNDECIDED, pb.Basis_BASIS_UNOPENED}
	case !s.hasCommittee(index):
		return conclusion{}
	case known.givenUp:
		return conclusion{pb.Outcome_OUTCOME_UNDECIDED, pb.Basis_BASIS_DEADLINE}
	case known.spoilt:
		return conclusion{pb.Outcome_OUTCOME_UNDECIDED, pb.Basis_BASIS_FAILED_UNIT}
	case t.valid >= quorum && known.accepted:
		return conclusion{pb.Outcome_OUTCOME_PASSED, pb.Basis_BASIS_COMMITTEE}
	case t.invalid >= quorum && known.ruledFalse:
		return conclusion{pb.Outcome_OUTCOME_FAILED, pb.Basis_BASIS_COMMITTEE}
	case t.valid+t.toCome >= quorum && !known.ruledFalse, t.invalid+t.toCome >= quorum && !known.accepted:
		return conclusion{} // more votes or rulings can still decide it
	case s.votingClosed(protocol.FirstRound):
		return conclusion{pb.Outcome_OUTCOME_UNDECIDED, pb.Basis_BASIS_DEADLINE}
	}
	return conclusion{pb.Outcome_OUTCOME_UNDECIDED, pb.Basis_BASIS_DEADLOCK}
}

// resolve returns an undecided claim's resolution, if that is certain.
func (s *Epoch) resolve(index uint32, known *status) conclusion {
	switch {
	case known.ruledFalse:
		return conclusion{pb.Outcome_OUTCOME_REJECTED, pb.Basis_BASIS_RULING}
	case known.givenUp:
		return conclusion{pb.Outcome_OUTCOME_ABANDONED, pb.Basis_BASIS_RULING}
	case known.spoilt:
		return conclusion{pb.Outcome_OUTCOME_ABANDONED, pb.Basis_BASIS_FAILED_UNIT}
	case !s.voting.opened(index) && s.clock.pastAbandon:
		return conclusion{pb.Outcome_OUTCOME_ABANDONED, pb.Basis_BASIS_UNOPENED}
	case !known.accepted:
		return conclusion{}
	case !known.bySecond().Empty():
		return conclusion{pb.Outcome_OUTCOME_UPHELD, pb.Basis_BASIS_SECOND_COMMITTEE}
	}
	return conclusion{pb.Outcome_OUTCOME_UPHELD, pb.Basis_BASIS_RERUN}
}

// conclude publishes and counts a fact about a claim. It returns nil if there is no conclusion.
func (l *Ledger) conclude(index uint32, c conclusion, t tally) *pb.Fact {
	if c == (conclusion{}) {
		return nil
	}
	counts, sealed := l.counts(), &l.snapshot.claims[index]
	switch c.outcome {
	case pb.Outcome_OUTCOME_PASSED:
		counts.Passed++
	case pb.Outcome_OUTCOME_FAILED:
		counts.Failed++
	case pb.Outcome_OUTCOME_UNDECIDED:
		counts.Undecided++
	case pb.Outcome_OUTCOME_UPHELD:
		counts.Upheld++
	case pb.Outcome_OUTCOME_REJECTED:
		counts.Rejected++
	case pb.Outcome_OUTCOME_ABANDONED:
		counts.Abandoned++
	}
	if protocol.IsVerdict(c.outcome) && index < l.snapshot.seal.GetKnownClaims() {
		counts.KnownVerdicts++
	}
	return l.addFact(&pb.Fact{
		Outcome: c.outcome, Basis: c.basis, Host: sealed.host[:], Claim: index, Score: sealed.score,
		ValidSlots: uint32(t.valid), InvalidSlots: uint32(t.invalid), Digest: l.summary.GetSeal().GetId(),
	})
}

// allClosed reports whether every claim has all its facts.
func (s *Epoch) allClosed() bool {
	c := s.counts()
	return c.GetPassed()+c.GetFailed()+c.GetUpheld()+c.GetRejected()+c.GetAbandoned() == c.GetClaims()
}

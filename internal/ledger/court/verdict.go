package court

import (
	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// quorum is how many of a first committee's slots a verdict needs.
var quorum = committee.Quorum(committee.Slots) // guard: quorum

// blocking returns how many votes of one kind rule out a quorum of the other.
func blocking() int { return committee.Slots - quorum + 1 }

// PassMilestone reviews every claim, once the midpoint or a deadline has passed. The early votes that are left are void.
func (s *View) PassMilestone() {
	s.dropEarlyTags()
	for index := range uint32(len(s.claims)) {
		if s.hasNews(index) {
			s.review(index)
		}
	}
}

// uncovered returns the samples of a claim that nobody has vouched for.
func (s *View) uncovered(index uint32, known *status) vote.Samples {
	byVotes := s.firstPanel(index).covered(s.coveringOf(index), vote.All())
	return byVotes.Union(s.bySecond(index, known)).Without(known.disputed).Union(known.byKeepers).Complement()
}

// bySecond returns the samples that the second committee covers.
func (c *Court) bySecond(index uint32, known *status) vote.Samples {
	if known.second == nil {
		return vote.Samples{}
	}
	return known.second.panel().covered(c.coveringOf(index), known.second.listed)
}

// tally is a committee's count at one moment.
type tally struct {
	valid, invalid int
	// toCome is how many slots can still vote.
	toCome int
}

func (s *View) tally(index, round uint32) tally {
	votes, _ := s.panel(index, round)
	var t tally
	t.valid, t.invalid = votes.count()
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

func (s *View) outlook(index uint32, was *status) outlook {
	o := outlook{*was, s.tally(index, protocol.FirstRound), s.uncovered(index, was)}
	sound := o.uncovered.Empty() && !was.ruledFalse && !was.givenUp
	o.accepted = was.accepted || sound && !was.hasFailedSample
	o.spoilt = was.spoilt || sound && was.hasFailedSample
	o.givenUp = was.givenUp || s.PastSecondDeadline && !o.accepted && !o.spoilt && !was.ruledFalse && s.cannotBePaid(index, was)
	return o
}

// cannotBePaid reports whether an opened claim is of a trial, or has a failed unit. Their samples can
// be the slowest of all, and cost their claimant nothing. So no epoch waits for them.
func (c *Court) cannotBePaid(index uint32, known *status) bool {
	return known.hasFailedSample || c.IsOpened(index) && c.ClassOf(index).GetParams().GetTrial()
}

// hasNews reports whether a review would change a claim. If not, it sets the claim's patience.
func (s *View) hasNews(index uint32) bool {
	was := s.status(index)
	if was.closed() {
		s.patience[index] = mostPatience
		return false
	}
	is := s.outlook(index, was)
	s.setPatience(index, &is)
	if is.verdict == nil {
		return is.accepted != was.accepted || s.judge(index, &is.status, is.first) != conclusion{}
	}
	return s.resolve(index, &is.status) != conclusion{}
}

// review draws every conclusion that a claim's state now allows, so each is written the moment it is certain.
func (s *View) review(index uint32) {
	was := s.status(index)
	o := s.outlook(index, was)
	is, first := o.status, o.first
	if is.verdict == nil {
		is.verdict = s.conclude(index, s.judge(index, &is, first), first)
	}
	if is.verdict != nil && !is.closed() {
		is.resolution = s.conclude(index, s.resolve(index, &is), s.tally(index, protocol.SecondRound))
	}
	if is.accepted && !was.accepted {
		s.counts().Accepted++
		if s.claims[index].small {
			s.counts().AcceptedSmall++
		}
		if !is.closed() {
			is.acceptance = s.conclude(index, conclusion{pb.Outcome_OUTCOME_ACCEPTED, pb.Basis_BASIS_COVERED}, first)
		}
	}
	s.setStatus(index, &is)
	o.status = is
	s.setPatience(index, &o)
}

// conclusion is the substance of a fact. Its zero value means that there is none yet.
type conclusion struct {
	outcome pb.Outcome
	basis   pb.Basis
}

// judge returns a claim's verdict, if that is certain.
func (s *View) judge(index uint32, known *status, t tally) conclusion {
	switch {
	case s.claims[index].small && s.openedInTime(index):
		return conclusion{pb.Outcome_OUTCOME_UNDECIDED, pb.Basis_BASIS_SMALL_CLASS}
	case !s.hasCommittee(index) && s.PastMidpoint:
		return conclusion{pb.Outcome_OUTCOME_UNDECIDED, pb.Basis_BASIS_UNOPENED}
	case !s.hasCommittee(index):
		return conclusion{}
	case known.givenUp:
		return conclusion{pb.Outcome_OUTCOME_UNDECIDED, pb.Basis_BASIS_DEADLINE}
	case known.spoilt:
		return conclusion{pb.Outcome_OUTCOME_UNDECIDED, pb.Basis_BASIS_FAILED_UNIT}
	case t.valid >= quorum && known.accepted: // guard: pass-needs-acceptance
		return conclusion{pb.Outcome_OUTCOME_PASSED, pb.Basis_BASIS_COMMITTEE}
	case t.invalid >= quorum && known.ruledFalse:
		return conclusion{pb.Outcome_OUTCOME_FAILED, pb.Basis_BASIS_COMMITTEE}
	case t.valid+t.toCome >= quorum && !known.ruledFalse, t.invalid+t.toCome >= quorum && !known.accepted: // guard: may-still-pass
		return conclusion{} // more votes or rulings can still decide it
	case s.votingClosed(protocol.FirstRound):
		return conclusion{pb.Outcome_OUTCOME_UNDECIDED, pb.Basis_BASIS_DEADLINE}
	}
	return conclusion{pb.Outcome_OUTCOME_UNDECIDED, pb.Basis_BASIS_DEADLOCK}
}

// resolve returns an undecided claim's resolution, if that is certain.
func (s *View) resolve(index uint32, known *status) conclusion {
	switch {
	case known.ruledFalse:
		return conclusion{pb.Outcome_OUTCOME_REJECTED, pb.Basis_BASIS_RULING}
	case known.givenUp:
		return conclusion{pb.Outcome_OUTCOME_ABANDONED, pb.Basis_BASIS_RULING}
	case known.spoilt:
		return conclusion{pb.Outcome_OUTCOME_ABANDONED, pb.Basis_BASIS_FAILED_UNIT}
	case !s.IsOpened(index) && s.PastSecondDeadline:
		return conclusion{pb.Outcome_OUTCOME_ABANDONED, pb.Basis_BASIS_UNOPENED}
	case !known.accepted:
		return conclusion{}
	case !s.bySecond(index, known).Empty():
		return conclusion{pb.Outcome_OUTCOME_UPHELD, pb.Basis_BASIS_SECOND_COMMITTEE}
	}
	return conclusion{pb.Outcome_OUTCOME_UPHELD, pb.Basis_BASIS_RERUN}
}

// conclude publishes and counts a fact about a claim. It returns nil if there is no conclusion.
func (s *View) conclude(index uint32, c conclusion, t tally) *pb.Fact {
	if c == (conclusion{}) {
		return nil
	}
	counts, sealed, part := s.counts(), &s.dockets[index], protocol.PartWith(s.Epoch.GetSeal(), index)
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
	if protocol.IsVerdict(c.outcome) && part.Known(index) {
		counts.KnownVerdicts++
	}
	return s.publish(&pb.Fact{
		Outcome: c.outcome, Basis: c.basis, Host: sealed.Host[:], Claim: index, Score: sealed.Score, Class: part.Class,
		ValidSlots: uint32(t.valid), InvalidSlots: uint32(t.invalid), Digest: s.Epoch.GetSeal().GetId(),
	})
}

// AllClosed reports whether every claim has all its facts.
func (s *View) AllClosed() bool {
	c := s.counts()
	return c.GetPassed()+c.GetFailed()+c.GetUpheld()+c.GetRejected()+c.GetAbandoned() == c.GetClaims()
}

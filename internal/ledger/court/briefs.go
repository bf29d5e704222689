package court

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// A newcomer's claim is briefed once keepers have run its spot samples, so that a claim with no work costs
// each validator one sample. If they are slow, it is briefed this part of the window after its opening.
const spotPatienceDivisor = 16

// Need is what a claim needs of a committee.
type Need uint8

// The needs of a claim.
const (
	// NeedWait is for a claim that cannot be checked yet, but may be later.
	NeedWait Need = iota
	// NeedEarlyVotes is for a claim that can be checked although it is not opened yet.
	NeedEarlyVotes
	NeedVotes
	// NeedZeroVotes is for a false claim, of which only the wrong sample is checked.
	NeedZeroVotes
	NeedNothing
)

// Need returns what a sealed claim needs of its committee in a round.
func (s *View) Need(claim, round uint32) Need {
	if round == protocol.SecondRound && !s.PastSecondDeadline && s.called.has(claim) && !s.ruledFalse.has(claim) {
		return NeedVotes // this spares the usual brief a look at the status
	}
	known, openedAt := s.status(claim), s.claims[claim].openedAt.Load()
	switch {
	case s.rounds[round-1] == nil || s.PastSecondDeadline || s.claims[claim].small:
		return NeedNothing
	case s.votingClosed(round) && s.dueOf(claim, round) == voteDue:
		return NeedVotes // they no longer count, but are paid
	case s.votingClosed(round):
		return NeedNothing
	case round == protocol.SecondRound && (known.ruledFalse || known.second == nil && known.final()):
		return NeedNothing
	case round == protocol.SecondRound && known.second == nil:
		return NeedWait
	case round == protocol.SecondRound:
		return NeedVotes
	case s.PastMidpoint && !s.hasCommittee(claim):
		return NeedNothing
	case known.ruledFalse:
		return NeedZeroVotes
	case openedAt == 0 && s.claims[claim].expected:
		return NeedEarlyVotes
	case openedAt == 0:
		return NeedWait
	case s.claims[claim].expected || s.coveringOf(claim).spot.Without(known.byKeepers).Empty():
		return NeedVotes
	case s.Stamp-openedAt >= s.ValidationMs/spotPatienceDivisor:
		return NeedVotes
	}
	return NeedWait
}

// Briefs answers a request for claims that exist. row is the validator's in the weight table, or negative if the request names none.
func (s *View) Briefs(r *pb.GetBriefsRequest, row int32) *pb.GetBriefsResponse {
	hasVoted := s.hasVoted(row, r.GetRound())
	answer := new(pb.GetBriefsResponse)
	s.fetchForBriefs(r.GetClaims(), r.GetRound())
	for i, claim := range r.GetClaims() {
		switch need := s.Need(claim, r.GetRound()); {
		case need == NeedWait:
			continue
		case need == NeedNothing || hasVoted(claim):
			answer.Done = append(answer.Done, claim)
			continue
		case need == NeedEarlyVotes:
			answer.Unopened = append(answer.Unopened, claim)
		case need == NeedZeroVotes:
			answer.Findings = append(answer.Findings, s.Finding(claim))
		}
		if answer.Briefs == nil {
			answer.Briefs = make([]byte, 0, (len(r.GetClaims())-i)*vote.BriefSize(r.GetRound()))
		}
		brief := s.Brief(claim, r.GetRound())
		answer.Briefs = brief.Append(answer.Briefs, r.GetRound())
	}
	return answer
}

// Brief returns a sealed claim's brief in a round. In the second, it lists no sample until the claim is called.
func (s *View) Brief(claim, round uint32) vote.Brief {
	return s.brief(claim, s.listed(claim, round))
}

// Finding returns the wrong sample of a sealed claim, or nil if it is not false.
func (s *View) Finding(claim uint32) *pb.Finding { return s.finding(claim, s.status(claim)) }

// hasVoted returns a test of whether a validator has slots on a claim, and has cast them all. With no validator, none passes.
func (s *View) hasVoted(row int32, number uint32) func(claim uint32) bool {
	round := s.rounds[number-1]
	if row < 0 {
		return func(uint32) bool { return false }
	}
	holding := round.Holding(s.table.Seat(int(row)))
	return func(claim uint32) (voted bool) {
		votes, listed := s.panel(claim, number)
		for slot := range holding.SlotsOn(claim) {
			if round.Checks(slot, listed).Empty() {
				continue
			}
			if !votes.voted(round.Position(slot)) && !s.lateValid(claim, number).has(slot) {
				return false
			}
			voted = true
		}
		return voted
	}
}

// Progress says which claims are opened, which have a verdict, and which are before their second committee.
func (s *View) Progress() *pb.GetProgressResponse {
	claims := len(s.dockets)
	opened, decided, called := protocol.NewBitmap(claims), protocol.NewBitmap(claims), protocol.NewBitmap(claims)
	for claim := range uint32(claims) {
		if s.IsOpened(claim) {
			opened.Add(claim)
		}
		if s.status(claim).verdict != nil {
			decided.Add(claim)
		}
		if s.Need(claim, protocol.SecondRound) == NeedVotes {
			called.Add(claim)
		}
	}
	return &pb.GetProgressResponse{Opened: opened, Decided: decided, Called: called}
}

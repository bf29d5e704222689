package ledger

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// A newcomer's claim is briefed once keepers have run its first samples, so that a claim with no work costs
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

// Need returns what a sealed claim needs of its committee in a round. The seed must exist.
func (v *View) Need(claim, round uint32) Need {
	known, openedAt := v.voting.status(claim), v.voting.claims[claim].openedAt.Load()
	switch {
	case v.voting.rounds[round-1] == nil || v.clock.pastSecondDeadline:
		return NeedNothing
	case v.votingClosed(round) && v.dueOf(claim, round) == voteDue:
		return NeedVotes // they no longer count, but are paid
	case v.votingClosed(round):
		return NeedNothing
	case round == protocol.SecondRound && (known.ruledFalse || known.second == nil && known.final()):
		return NeedNothing
	case round == protocol.SecondRound && known.second == nil:
		return NeedWait
	case round == protocol.SecondRound:
		return NeedVotes
	case v.clock.pastMidpoint && !v.hasCommittee(claim):
		return NeedNothing
	case known.ruledFalse:
		return NeedZeroVotes
	case openedAt == 0 && v.snapshot.claims[claim].expected:
		return NeedEarlyVotes
	case openedAt == 0:
		return NeedWait
	case v.snapshot.claims[claim].expected || vote.Spot().Without(known.byKeepers).Empty():
		return NeedVotes
	case v.now-openedAt >= v.windows.validationMs/spotPatienceDivisor:
		return NeedVotes
	}
	return NeedWait
}

// Briefs answers a validator's request from this View alone, whatever epoch the request names.
func (v *View) Briefs(r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	if v.upgrading {
		return nil, errUpgrading
	}
	if err := v.needSeed(); err != nil {
		return nil, err
	}
	if err := checkRound(r.GetRound()); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(r.GetClaims(), func(claim uint32) bool { return int(claim) >= len(v.snapshot.claims) }); i >= 0 {
		return nil, malformed("epoch %d has %d claims, so none has index %d", v.number(), len(v.snapshot.claims), r.GetClaims()[i])
	}
	hasVoted, err := v.hasVoted(r.GetValidator(), r.GetRound())
	if err != nil {
		return nil, err
	}
	answer := new(pb.GetBriefsResponse)
	for i, claim := range r.GetClaims() {
		switch need := v.Need(claim, r.GetRound()); {
		case need == NeedWait:
			continue
		case need == NeedNothing || hasVoted(claim):
			answer.Done = append(answer.Done, claim)
			continue
		case need == NeedEarlyVotes:
			answer.Unopened = append(answer.Unopened, claim)
		case need == NeedZeroVotes:
			answer.Findings = append(answer.Findings, v.Finding(claim))
		}
		if answer.Briefs == nil {
			answer.Briefs = make([]byte, 0, (len(r.GetClaims())-i)*vote.BriefSize(r.GetRound()))
		}
		brief := v.Brief(claim, r.GetRound())
		answer.Briefs = brief.Append(answer.Briefs, r.GetRound())
	}
	return answer, nil
}

// Brief returns a sealed claim's brief in a round. In the second, it lists no sample until the claim is called.
func (v *View) Brief(claim, round uint32) vote.Brief {
	return v.snapshot.brief(claim, v.voting.listed(claim, round))
}

// Finding returns the wrong sample of a sealed claim, or nil if it is not false.
func (v *View) Finding(claim uint32) *pb.Finding { return v.finding(claim, v.voting.status(claim)) }

// hasVoted returns a test of whether a validator has slots on a claim, and has cast them all. With no validator, none passes.
func (v *View) hasVoted(validator []byte, number uint32) (func(claim uint32) bool, error) {
	round := v.voting.rounds[number-1]
	if len(validator) == 0 || round == nil || len(v.snapshot.claims) == 0 {
		return func(uint32) bool { return false }, nil
	}
	account, err := v.validator(validator)
	if err != nil {
		return nil, err
	}
	holding := round.Holding(v.table.Seat(int(account.row)))
	return func(claim uint32) (voted bool) {
		votes, listed := v.voting.panel(claim, number)
		for slot := range holding.SlotsOn(claim) {
			if round.Checks(slot, listed).Empty() {
				continue
			}
			if !votes.voted(round.Position(slot)) && !v.voting.lateValid(claim, number).has(slot) {
				return false
			}
			voted = true
		}
		return voted
	}, nil
}

// Progress says which claims are opened, which have a verdict, and which are before their second committee.
func (v *View) Progress() (*pb.GetProgressResponse, error) {
	if v.upgrading {
		return nil, errUpgrading
	}
	if v.voting == nil {
		return new(pb.GetProgressResponse), nil
	}
	claims := len(v.snapshot.claims)
	opened, decided, called := protocol.NewBitmap(claims), protocol.NewBitmap(claims), protocol.NewBitmap(claims)
	for claim := range uint32(claims) {
		if v.voting.opened(claim) {
			opened.Add(claim)
		}
		if v.voting.status(claim).verdict != nil {
			decided.Add(claim)
		}
		if v.Need(claim, protocol.SecondRound) == NeedVotes {
			called.Add(claim)
		}
	}
	return &pb.GetProgressResponse{Opened: opened, Decided: decided, Called: called}, nil
}

package posts

import (
	"sync"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// A preview sees neither a key's other ballots that are under way, nor those that other keepers have taken. So a keeper
// counts the votes that it sends to the log for each key, against an allowance that follows the key's slots. Past that,
// it takes one ballot at a time, and only if every vote is of use. journal/bugs/143b-costs-by-key.md has the reasons.

// loggedVotes is what this keeper has sent to the log in one epoch. The zero value is ready to use.
type loggedVotes struct {
	mu    sync.Mutex
	epoch uint64
	byKey map[protocol.Key]*keysVotes
}

// keysVotes is one validator's part of that.
type keysVotes struct {
	inRound [protocol.SecondRound]int
	// flying counts its ballots that are under way.
	flying int
}

// chargeVotes counts a verified post against its key if it is a ballot, or refuses it. The post's result must be given to landed.
func (s *Intake) chargeVotes(p *post, previewed *ledger.View) (landed func(ledger.Result), _ error) {
	ballot := p.command.GetBallot()
	if ballot == nil {
		return func(ledger.Result) {}, nil
	}
	allowance, err := previewed.VoteAllowance(ballot)
	if err != nil {
		return nil, err
	}
	within, land, err := s.votes.add(p.signer, ballot, allowance)
	if err != nil {
		return nil, err
	}
	if !within {
		err = s.Core.View().NeedUsefulVotes(ballot)
	}
	if err != nil {
		land(false)
		return nil, err
	}
	return func(result ledger.Result) { land(!isKeepersFault(result)) }, nil
}

// isKeepersFault reports whether a ballot must be sent again because the keeper gave it up, or had no ration left for it.
func isKeepersFault(result ledger.Result) bool {
	reason := pb.ReasonOf(result.Err)
	return reason == pb.Reason_REASON_UNAVAILABLE || reason == pb.Reason_REASON_OVERLOADED
}

// add counts a ballot as under way until land is called, which takes its votes back unless they are spent.
// It refuses one that is not within its key's allowance, and would not be under way alone.
func (l *loggedVotes) add(key protocol.Key, ballot *pb.Ballot, allowance int) (within bool, land func(spent bool), _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if ballot.GetEpoch() > l.epoch {
		l.epoch, l.byKey = ballot.GetEpoch(), map[protocol.Key]*keysVotes{}
	}
	own := l.byKey[key]
	if own == nil {
		own = new(keysVotes)
		l.byKey[key] = own
	}
	votes, inRound := len(ballot.GetVotes())/vote.Size, &own.inRound[ballot.GetRound()-1]
	within = *inRound+votes <= allowance
	if !within && own.flying > 0 {
		return false, nil, errKeyBusy
	}
	*inRound += votes
	own.flying++
	return within, func(spent bool) {
		l.mu.Lock()
		defer l.mu.Unlock()
		own.flying--
		if !spent {
			*inRound -= votes
		}
	}, nil
}

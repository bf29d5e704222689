package rules4

import (
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// Every host wakes when calls are announced, so a larger epoch announces them less often.
const (
	leastAnnouncementGapMs = 100
	claimsWokenAMs         = 50
)

func (s *Epoch) planCall(call *pb.Call) (change, error) {
	if err := s.needEpoch(call.GetEpoch()); err != nil {
		return nil, err
	}
	callable := func(claim uint32) bool { return !s.listable(claim).Empty() }
	if !s.isKeeper(call.GetKeeper()) || !slices.ContainsFunc(call.GetClaims(), callable) {
		return nil, nil
	}
	return func(l *Ledger) {
		for _, claim := range call.GetClaims() {
			if listed := l.listable(claim); !listed.Empty() {
				l.voting.change(claim, func(to *status) { to.second = &secondCommittee{calledAt: l.now, listed: listed} })
				l.counts().Called++
				l.clock.firstCallAt = cmp.Or(l.clock.firstCallAt, l.now)
				l.touch(claim)
			}
		}
	}, nil
}

// listable returns the samples for which a claim can be called now.
func (s *Epoch) listable(claim uint32) vote.Samples {
	if !s.awaitsCover(claim) || s.voting.rounds[1] == nil || s.votingClosed(protocol.SecondRound) {
		return vote.Samples{}
	}
	known := s.voting.status(claim)
	// A claim that was opened in this very entry has votes that are not marked yet.
	if known.second != nil || s.voting.claims[claim].openedAt >= s.now {
		return vote.Samples{}
	}
	return s.uncovered(claim, known).Without(vote.Spot()).Without(known.disputed)
}

// nextAnnouncement returns when hosts are to be woken for new calls, if there are any.
func (s *Epoch) nextAnnouncement() (stamp int64, wanted bool) {
	gapMs := max(leastAnnouncementGapMs, int64(s.counts().GetClaims())/claimsWokenAMs)
	return s.clock.announcedAt + gapMs, s.counts().GetCalled() > s.clock.announced
}

func (l *Ledger) announceCalls() {
	if stamp, wanted := l.nextAnnouncement(); wanted && l.now >= stamp {
		l.clock.announced, l.clock.announcedAt = l.counts().GetCalled(), l.now
		l.revise()
	}
}

package rules4

import (
	"bytes"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func (l *Ledger) beginWork(challenge []byte) {
	l.clock.lostMs = 0
	l.summary.Challenge, l.summary.WorkAt = challenge, l.now
	l.summary.SealAt = max(l.now+l.params().GetWorkMs(), l.clock.graceUntil)
	l.placeInPeriod()
	l.enter(pb.Phase_PHASE_WORK)
}

// restartWork gives up a work phase that an outage or an order has spoiled, and refunds its claims.
func (l *Ledger) restartWork() {
	for _, a := range l.bank.all {
		if a.read().score > 0 {
			a.change((*holding).refund)
		}
	}
	l.counts().Claims = 0
	l.summary.Attempt++
	l.summary.Challenge, l.summary.WorkAt, l.summary.SealAt, l.summary.WideOpenings = nil, 0, 0, false
	l.enter(pb.Phase_PHASE_CHALLENGE)
}

func (s *Epoch) planClaim(posted *pb.Claim) (change, error) {
	if err := s.needWork(posted); err != nil {
		return nil, err
	}
	a := s.bank.of(posted.GetHost())
	if err := a.checkSigner(posted.GetSigner()); err != nil {
		return nil, err
	}
	h, stake := a.read(), stakeFor(s.params(), posted.GetScore())
	// Each quarter of the work phase has its own limit on posts, so earlier ones cannot use up the last.
	if quarter := int32(4 * (s.now - s.summary.GetWorkAt()) / s.params().GetWorkMs()); quarter > h.postsQuarter || h.posts == 0 {
		h.posts, h.postsQuarter = 0, quarter
	}
	switch funds := h.balance + h.staked; {
	case h.claims(posted.GetScore(), posted.GetRoot()), h.raised.has(posted):
		return nil, nil
	case posted.GetScore() <= h.score:
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "this key has already claimed a score of %d, and a claim can only be raised", h.score)
	case h.posts >= maxRaises:
		return nil, pb.Refuse(pb.Reason_REASON_LIMIT, "a claim can be posted %d times in each quarter of the work phase; the score of %d stands", maxRaises, h.score)
	case lowersPace(s.paceOf(&holding{score: posted.GetScore(), claimedAt: s.now}), s.paceOf(&h)):
		// A host cannot take back a raise that an outage holds up.
		return nil, pb.Refuse(pb.Reason_REASON_LIMIT, "this raise comes so late that it would lower the claim's pace; the score of %d stands", h.score)
	case funds < stake:
		return nil, pb.Refuse(pb.Reason_REASON_UNFUNDED, "a score of %d needs %d for fee and bond, and this key has %d; ask the operator for credit", posted.GetScore(), stake, funds)
	}
	return func(l *Ledger) {
		if h.score == 0 {
			l.counts().Claims++
		}
		a.change(func(to *holding) {
			to.stake(stake)
			if to.score > 0 {
				to.raised = &raisedClaim{to.score, [8]byte(to.root[:]), to.raised}
			}
			to.score, to.root, to.claimedAt = posted.GetScore(), [32]byte(posted.GetRoot()), l.now
			to.posts, to.postsQuarter = h.posts+1, h.postsQuarter
		})
	}, nil
}

// unusedOvertime returns how much of the time that outages added to the work phase was left when a sealed claim was logged.
func (s *Epoch) unusedOvertime(h *holding) int64 {
	if s.rules() < protocol.Version4 || s.summary.GetWideOpenings() {
		return 0
	}
	return s.summary.GetSealAt() - max(h.claimedAt, s.summary.GetWorkAt()+s.params().GetWorkMs())
}

func (s *Epoch) paceOf(h *holding) uint64 {
	return paceFor(s.summary, h.score, s.unusedOvertime(h))
}

// raisedClaim is a post that a higher one has replaced. It is kept only so that a repeat is not taken for a conflict.
type raisedClaim struct {
	score     uint64
	rootStart [8]byte
	before    *raisedClaim
}

func (r *raisedClaim) has(c *pb.Claim) bool {
	return r != nil && (r.score == c.GetScore() && bytes.HasPrefix(c.GetRoot(), r.rootStart[:]) || r.before.has(c))
}

// needWork refuses a claim that is not for the work phase now running.
func (s *Epoch) needWork(posted *pb.Claim) error {
	if err := s.needEpoch(posted.GetEpoch()); err != nil {
		return err
	}
	switch {
	case s.Phase() < pb.Phase_PHASE_WORK:
		return pb.Refuse(pb.Reason_REASON_TOO_EARLY, "epoch %d has no challenge yet", s.Number())
	case s.Phase() > pb.Phase_PHASE_WORK:
		return pb.Refuse(pb.Reason_REASON_TOO_LATE, "epoch %d is sealed, so its claims cannot change", s.Number())
	case !bytes.Equal(posted.GetChallenge(), s.summary.GetChallenge()):
		return pb.Refuse(pb.Reason_REASON_DRIFTED, "the claim is not for the current challenge; fetch that and work on it")
	case posted.GetScore() < s.params().GetMinScore():
		return pb.Refuse(pb.Reason_REASON_LIMIT, "the minimum score is %d, and the claim is for %d", s.params().GetMinScore(), posted.GetScore())
	}
	return nil
}

// planGoodbye notes that a key leaves at settlement. A key with no weight, claim
// or allowance has nothing to leave, and so cannot use goodbyes to fill the log.
func (s *Epoch) planGoodbye(g *pb.Goodbye) (change, error) {
	if err := s.needEpoch(g.GetEpoch()); err != nil {
		return nil, err
	}
	a := s.bank.of(g.GetHost())
	if err := a.checkSigner(g.GetSigner()); err != nil {
		return nil, err
	}
	if h := a.read(); a == nil || a.weight == 0 && h.score == 0 && a.readTies().allowance == 0 || h.leaving {
		return nil, nil
	}
	return func(*Ledger) { a.change(func(h *holding) { h.leaving = true }) }, nil
}

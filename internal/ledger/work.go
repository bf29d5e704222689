package ledger

import (
	"bytes"
	"cmp"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// PassageMs returns the longest that a claim's way from a keeper's door to its stamp is taken to last.
func PassageMs(p *pb.Params) int64 {
	const passageTicks, longestPassageMs = 5, 2000
	return min(passageTicks*TickMs(p), longestPassageMs)
}

func (l *Ledger) beginWork(challenge []byte) {
	l.summary.Challenge, l.summary.WorkAt = challenge, l.now
	l.clock.windowAt, l.clock.told, l.clock.hadAt, l.clock.notedAt = l.now, nil, nil, nil
	l.setDue(theSeal, l.now+l.params().GetWorkMs())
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
	l.clock.due[theSeal] = 0
	l.summary.Challenge, l.summary.WorkAt, l.summary.SealAt, l.summary.ToldAfterMs = nil, 0, 0, 0
	l.enter(pb.Phase_PHASE_CHALLENGE)
}

func (s *state) planClaim(posted *pb.Claim) (change, error) {
	if s.hasRules6() && s.RepeatsSealedClaim(posted) {
		return nil, nil
	}
	const posts = 1
	return s.planClaimAt(posted, s.claimTime(), posts)
}

// planClaimAt plans a claim that counts as made at some time, and as so many posts under the limit on those.
func (s *state) planClaimAt(posted *pb.Claim, claimedAt int64, posts int32) (change, error) {
	if err := s.needWork(posted); err != nil {
		return nil, err
	}
	a := s.bank.of(posted.GetHost())
	if err := cmp.Or(a.checkSigner(posted.GetSigner()), s.needAdmitted(a), s.needUnbanned(a)); err != nil {
		return nil, err
	}
	h := a.read()
	if err := a.checkClass(&h, posted.GetClass()); err != nil {
		return nil, err
	}
	pace := s.paceOf(&holding{score: posted.GetScore(), claimedAt: claimedAt})
	stake := protocol.Stake(s.paramsOf(posted.GetClass()), pace)
	// Each quarter of the work phase has its own limit on posts, so earlier ones cannot use up the last.
	if quarter := s.quarter(); quarter > h.postsQuarter || h.posts == 0 {
		h.posts, h.postsQuarter = 0, quarter
	}
	switch funds := h.balance + h.staked; {
	case h.claims(posted.GetScore(), posted.GetRoot()), h.raised.has(posted):
		return nil, nil
	case posted.GetScore() <= h.score:
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "this key has already claimed a score of %d, and a claim can only be raised", h.score)
	case h.posts+posts > protocol.MaxRaises:
		return nil, pb.Refuse(pb.Reason_REASON_LIMIT, "a claim can be posted %d times in each quarter of the work phase; the score of %d stands", protocol.MaxRaises, h.score)
	case protocol.LowersPace(pace, s.paceOf(&h)):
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
			to.score, to.root, to.claimedAt = posted.GetScore(), [32]byte(posted.GetRoot()), claimedAt
			to.knowsNextRules = posted.GetKnowsNextRules()
			to.class = posted.GetClass()
			to.posts, to.postsQuarter = h.posts+posts, h.postsQuarter
		})
	}, nil
}

// RepeatsSealedClaim reports whether a post that comes after the seal is a copy of one that made it.
func (s *state) RepeatsSealedClaim(posted *pb.Claim) bool {
	if s.phase() <= pb.Phase_PHASE_WORK || posted.GetEpoch() != s.number() || !bytes.Equal(posted.GetChallenge(), s.summary.GetChallenge()) {
		return false
	}
	h := s.bank.of(posted.GetHost()).read()
	return h.score > 0 && h.claims(posted.GetScore(), posted.GetRoot())
}

// quarter counts the whole quarters of the work phase that have passed.
func (s *state) quarter() int32 {
	return int32(4 * (s.now - s.summary.GetWorkAt()) / s.params().GetWorkMs())
}

// claimTime returns the time at which a claim in this entry counts. The way through a keeper's queue and the log
// is not its host's, so one that is stamped after seal_at counts as that much earlier.
func (s *state) claimTime() int64 {
	// While the freeze waits only for notes, a faulty keeper's friends must gain no time.
	if s.hasRules7() && s.now > s.summary.GetSealAt() && s.postsAreIn() {
		return s.now
	}
	return max(min(s.now, s.summary.GetSealAt()), s.now-PassageMs(s.params()))
}

// claimBond returns the bond of a claim. Like its reward, that follows the pace, so funds bind a host no more in overtime.
func (s *state) claimBond(h *holding) uint64 { return protocol.Bond(s.paramsOf(h.class), s.paceOf(h)) }

// unusedOvertime returns how much of the time that outages added to the work phase was left when a sealed claim was logged.
func (s *state) unusedOvertime(h *holding) int64 {
	return s.summary.GetSealAt() - max(h.claimedAt, s.summary.GetWorkAt()+s.params().GetWorkMs())
}

func (s *state) paceOf(h *holding) uint64 {
	return protocol.Pace(s.summary, h.score, s.unusedOvertime(h))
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
func (s *state) needWork(posted *pb.Claim) error {
	if err := s.needEpoch(posted.GetEpoch()); err != nil {
		return err
	}
	switch params := s.paramsOf(posted.GetClass()); {
	case s.phase() < pb.Phase_PHASE_WORK:
		return pb.Refuse(pb.Reason_REASON_TOO_EARLY, "epoch %d has no challenge yet", s.number())
	case s.phase() > pb.Phase_PHASE_WORK:
		return pb.Refuse(pb.Reason_REASON_TOO_LATE, "epoch %d is sealed, so its claims cannot change", s.number())
	case !bytes.Equal(posted.GetChallenge(), s.summary.GetChallenge()):
		return pb.Refuse(pb.Reason_REASON_DRIFTED, "the claim is not for the current challenge; fetch that and work on it")
	case params == nil:
		return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has no class %.40q", s.number(), posted.GetClass())
	case posted.GetScore() < params.GetMinScore():
		return pb.Refuse(pb.Reason_REASON_LIMIT, "the minimum score is %d, and the claim is for %d", params.GetMinScore(), posted.GetScore())
	}
	return nil
}

// planGoodbye notes that a key leaves at settlement. A key with no weight, claim
// or allowance has nothing to leave, and so cannot use goodbyes to fill the log.
func (s *state) planGoodbye(g *pb.Goodbye) (change, error) {
	if err := s.needEpoch(g.GetEpoch()); err != nil {
		return nil, err
	}
	a := s.bank.of(g.GetHost())
	if err := a.checkSigner(g.GetSigner()); err != nil {
		return nil, err
	}
	if g.GetPauseUntil() != 0 {
		return s.planPause(a, g.GetPauseUntil())
	}
	h := a.read()
	if g.GetMoves() {
		if err := s.checkDestination(g.GetTo()); err != nil || a == nil || a.classWith(&h) == g.GetTo() {
			return nil, err
		}
	}
	endsAllowance := (h.moving || h.fundedIn > 0 && g.GetFundedIn() == h.fundedIn) && !g.GetMoves() && s.hasRules6()
	if a == nil || a.weight == 0 && h.score == 0 && a.readTies().allowance == 0 || h.leaving && !endsAllowance {
		return nil, nil
	}
	return func(*Ledger) {
		a.change(func(h *holding) { h.leaving, h.moving, h.fundedIn = true, g.GetMoves(), 0 })
	}, nil
}

package ledger

import (
	"bytes"
	"cmp"

	"kestrelgrid.example/assay/internal/ledger/bank"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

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
	a := s.bank.Of(posted.GetHost())
	if err := cmp.Or(a.CheckSigner(posted.GetSigner()), s.needAdmitted(a), s.bankView().NeedUnbanned(a)); err != nil {
		return nil, err
	}
	h := a.Read()
	if err := checkClassOf(a, &h, posted.GetClass()); err != nil {
		return nil, err
	}
	pace := s.paceOf(&bank.Holding{Score: posted.GetScore(), ClaimedAt: claimedAt})
	stake := protocol.Stake(s.paramsOf(posted.GetClass()), pace)
	// Each quarter of the work phase has its own limit on posts, so earlier ones cannot use up the last.
	if quarter := s.quarter(); quarter > h.PostsQuarter || h.Posts == 0 {
		h.Posts, h.PostsQuarter = 0, quarter
	}
	switch funds := h.Balance + h.Staked; {
	case h.Claims(posted.GetScore(), posted.GetRoot()), posted.GetScore() < h.Score && h.Raised.Has(posted):
		return nil, nil
	case posted.GetScore() <= h.Score:
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "this key has already claimed a score of %d, and a claim can only be raised", h.Score)
	case h.Posts+posts > protocol.MaxRaises:
		return nil, pb.Refuse(pb.Reason_REASON_LIMIT, "a claim can be posted %d times in each quarter of the work phase; the score of %d stands", protocol.MaxRaises, h.Score)
	case protocol.LowersPace(pace, s.paceOf(&h)):
		// A host cannot take back a raise that an outage holds up.
		return nil, pb.Refuse(pb.Reason_REASON_LIMIT, "this raise comes so late that it would lower the claim's pace; the score of %d stands", h.Score)
	case funds < stake:
		return nil, pb.Refuse(pb.Reason_REASON_UNFUNDED, "a score of %d needs %d for fee and bond, and this key has %d; ask the operator for credit", posted.GetScore(), stake, funds)
	}
	// The change names no part of h, which would move all of that to the heap.
	isFirst, postsNow, postsQuarter := h.Score == 0, h.Posts+posts, h.PostsQuarter
	return func(l *Ledger) {
		if isFirst {
			l.counts().Claims++
		}
		a.Change(func(to *bank.Holding) {
			to.Stake(stake)
			if to.Score > 0 {
				to.KeepRaised()
			}
			to.Score, to.Root, to.ClaimedAt = posted.GetScore(), [32]byte(posted.GetRoot()), claimedAt
			to.KnowsNextRules = posted.GetKnowsNextRules()
			to.Class = posted.GetClass()
			to.Posts, to.PostsQuarter = postsNow, postsQuarter
		})
	}, nil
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

// RepeatsSealedClaim reports whether a post that comes after the seal is a copy of one that made it.
func (s *state) RepeatsSealedClaim(posted *pb.Claim) bool {
	if s.phase() <= pb.Phase_PHASE_WORK || posted.GetEpoch() != s.number() || !bytes.Equal(posted.GetChallenge(), s.summary.GetChallenge()) {
		return false
	}
	h := s.bank.Of(posted.GetHost()).Read()
	return h.Score > 0 && h.Claims(posted.GetScore(), posted.GetRoot())
}

// CheckClaimant refuses a claim whose signer is not its host's key in force. The host must have an account.
func (s *state) CheckClaimant(posted *pb.Claim) error {
	return s.bank.Of(posted.GetHost()).CheckSigner(posted.GetSigner())
}

// quarter counts the whole quarters of the work phase that have passed.
func (s *state) quarter() int32 {
	return int32(4 * (s.now - s.summary.GetWorkAt()) / s.params().GetWorkMs())
}

// PassageMs returns the longest that a claim's way from a keeper's door to its stamp is taken to last.
func PassageMs(p *pb.Params) int64 {
	const passageTicks, longestPassageMs = 5, 2000
	return min(passageTicks*TickMs(p), longestPassageMs)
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
func (s *state) claimBond(h *bank.Holding) uint64 {
	return protocol.Bond(s.paramsOf(h.Class), s.paceOf(h))
}

// unusedOvertime returns how much of the time that outages added to the work phase was left when a sealed claim was logged.
func (s *state) unusedOvertime(h *bank.Holding) int64 {
	return s.summary.GetSealAt() - max(h.ClaimedAt, s.summary.GetWorkAt()+s.params().GetWorkMs())
}

func (s *state) paceOf(h *bank.Holding) uint64 {
	return protocol.Pace(s.summary, h.Score, s.unusedOvertime(h))
}

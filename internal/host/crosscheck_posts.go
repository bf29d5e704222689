package host

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// workTestParts bounds how long a claim waits for the test of its terms, as a part of the time to the seal.
const workTestParts = 8

// provable is an answer that may carry two keepers' word. The client has then checked that.
type provable interface{ GetAcknowledgement() *pb.Acknowledgement }

// acknowledge makes a post. If only one keeper gives its word for it, a second keeper's standing must show it.
func acknowledge[R provable](ctx context.Context, x *crossChecked, what string, post func(context.Context, Keeper) (R, error), shows func(*pb.WatchResponse) bool) (R, error) {
	answer, by, err := askTwiceIfRefused(ctx, x, nil, post)
	if err != nil || answer.GetAcknowledgement() != nil {
		return answer, err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.note(statement{
		about: what, topic: what, by: by,
		test: func(_ context.Context, other *second) (finding, error) {
			if shows(other.seen) { // guard: test-acknowledgement
				return borneOut, nil
			}
			return untrue, nil
		},
		mend: func(ctx context.Context, k Keeper) error {
			_, err := post(ctx, k)
			return err
		},
	}, false)
	return answer, nil
}

func (x *crossChecked) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	if err := x.awaitWorkTest(ctx); err != nil {
		return nil, err
	}
	claim := r.GetClaim()
	post := func(ctx context.Context, k Keeper) (*pb.PostClaimResponse, error) { return k.PostClaim(ctx, r) }
	return acknowledge(ctx, x, "a claim", post, func(seen *pb.WatchResponse) bool {
		e, own := seen.GetEpoch(), seen.GetStanding()
		// A claim is dropped with its challenge or its key, and if it gets no place at the seal.
		dropped := !bytes.Equal(e.GetChallenge(), claim.GetChallenge()) || !bytes.Equal(own.GetAccount().GetSigner(), claim.GetSigner()) ||
			e.GetPhase() > pb.Phase_PHASE_WORK && own.GetScore() == 0
		return dropped || own.GetScore() >= claim.GetScore()
	})
}

// awaitWorkTest holds back a claim on work whose settings may be false, since only a higher score could replace it.
func (x *crossChecked) awaitWorkTest(ctx context.Context) error {
	x.mu.Lock()
	tested, left := x.workTested, millis(x.news.GetEpoch().GetSealAt()-x.clock.now())
	x.mu.Unlock()
	wake.Sleep(ctx, min(left/workTestParts, 2*longestPromptDelay), tested)
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.misled {
		return errMisled
	}
	return ctx.Err()
}

func (x *crossChecked) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	post := func(ctx context.Context, k Keeper) (*pb.PostOpeningResponse, error) { return k.PostOpening(ctx, r) }
	return acknowledge(ctx, x, "an opening", post, func(seen *pb.WatchResponse) bool {
		return seen.GetEpoch().GetNumber() > r.GetOpening().GetEpoch() || seen.GetStanding().GetOpened()
	})
}

func (x *crossChecked) PostGoodbye(ctx context.Context, r *pb.PostGoodbyeRequest) (*pb.PostGoodbyeResponse, error) {
	post := func(ctx context.Context, k Keeper) (*pb.PostGoodbyeResponse, error) { return k.PostGoodbye(ctx, r) }
	answer, _, err := askTwiceIfRefused(ctx, x, nil, post)
	return answer, err
}

// PostBallot tests an unproven receipt by a repeat, which gets the first receipt, or else casts the votes.
func (x *crossChecked) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	answer, by, err := askTwiceIfRefused(ctx, x, nil, func(ctx context.Context, k Keeper) (*pb.PostBallotResponse, error) { return k.PostBallot(ctx, r) })
	x.mu.Lock()
	defer x.mu.Unlock()
	said := answer.GetReceipt()
	x.otherBriefs = x.otherBriefs || restsOnFalseBriefs(said, err)
	if err != nil || answer.GetAcknowledgement() != nil {
		return answer, err
	}
	x.note(statement{about: "a ballot", by: by, test: func(ctx context.Context, other *second) (finding, error) {
		if other.seen.GetEpoch().GetNumber() > r.GetBallot().GetEpoch() {
			return borneOut, nil // a settlement waits for missing votes for longer than a test does
		}
		repeat, err := other.PostBallot(ctx, r)
		is := repeat.GetReceipt()
		switch {
		case restsOnFalseBriefs(is, err) && !restsOnFalseBriefs(said, nil):
			return misleading, nil
		case isRefusal(err):
			return borneOut, nil // the epoch has ended, or the key has been replaced
		case err == nil && said.GetIndex() != 0 && (said.GetIndex() != is.GetIndex() || !slices.Equal(said.GetFates(), is.GetFates())):
			return untrue, nil
		}
		return borneOut, err
	}}, false)
	return answer, nil
}

func restsOnFalseBriefs(receipt *pb.Receipt, err error) bool {
	return pb.ReasonOf(err) == pb.Reason_REASON_DRIFTED || slices.Contains(receipt.GetFates(), pb.Fate_FATE_DAMAGED_BRIEF)
}

// GetBriefs has a second keeper asked about the claims for which it got none. False briefs show when the ballot is tested.
func (x *crossChecked) GetBriefs(ctx context.Context, r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	var without []uint64
	x.mu.Lock()
	if x.otherBriefs {
		without, x.otherBriefs = x.briefsFrom, false
	}
	x.mu.Unlock()
	answer, withheld, by, err := x.usableBriefs(ctx, r, without)
	if err != nil {
		return nil, err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.briefsFrom = by
	if done := slices.Clone(answer.GetDone()); len(done) > 0 {
		x.note(statement{about: "claims that need no vote", by: by, test: func(ctx context.Context, other *second) (finding, error) {
			if briefed, err := other.briefsAny(ctx, r, done); !briefed {
				return borneOut, err
			}
			return misleading, nil
		}}, false)
	}
	x.note(statement{topic: fmt.Sprint("briefs of round ", r.GetRound()), by: by, test: func(ctx context.Context, other *second) (finding, error) {
		// They may have become ready since, so nobody is blamed.
		briefed, err := other.briefsAny(ctx, r, withheld)
		x.mu.Lock()
		defer x.mu.Unlock()
		x.otherBriefs = x.otherBriefs || briefed
		return borneOut, err
	}}, false)
	return answer, nil
}

// unanswered returns the claims that an answer neither briefs nor calls done, or fails if it is damaged.
func unanswered(r *pb.GetBriefsRequest, answer *pb.GetBriefsResponse) (claims []uint32, err error) {
	err = readBriefs(r.GetRound(), r.GetClaims(), func(claim uint32) uint32 { return claim }, answer, func(claim uint32, b briefing) {
		if !b.done && b.brief == nil {
			claims = append(claims, claim)
		}
	})
	return claims, err
}

// usableBriefs asks a second keeper if the first one's answer is damaged.
func (x *crossChecked) usableBriefs(ctx context.Context, r *pb.GetBriefsRequest, without []uint64) (
	answer *pb.GetBriefsResponse, withheld []uint32, by []uint64, err error,
) {
	for range 2 {
		answer, by, err = askTwiceIfRefused(ctx, x, without, func(ctx context.Context, k Keeper) (*pb.GetBriefsResponse, error) { return k.GetBriefs(ctx, r) })
		if err != nil {
			break
		}
		if withheld, err = unanswered(r, answer); err == nil || len(by) == 0 {
			break
		}
		without = by
	}
	return answer, withheld, by, err
}

// briefsAny reports whether the keeper wants the host's vote on any of some claims of a request.
func (s *second) briefsAny(ctx context.Context, r *pb.GetBriefsRequest, claims []uint32) (bool, error) {
	if len(claims) == 0 || s.seen.GetEpoch().GetNumber() != r.GetEpoch() {
		return false, nil
	}
	answer, err := s.GetBriefs(ctx, &pb.GetBriefsRequest{Epoch: r.GetEpoch(), Round: r.GetRound(), Validator: s.host, Claims: claims})
	if isRefusal(err) {
		return false, nil
	}
	return len(answer.GetBriefs()) > 0, err
}

package client

import (
	"cmp"
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/schedule"
	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A host's post has one of three outcomes. Two keepers have acknowledged or taken it, two have refused it, or it is unknown.

// repeatAfter is when a second keeper has applied a post, so that a repeat is not logged twice.
const repeatAfter = 250 * time.Millisecond

// acknowledged is an answer that may carry two keepers' word. The client has then checked that.
type acknowledged interface {
	proto.Message
	GetAcknowledgement() *pb.Acknowledgement
}

func isAcknowledged[T acknowledged](answer T) bool { return answer.GetAcknowledgement() != nil }

// OpenPost lets a host have the first answer to a post at once, since it plans by how long that takes.
type OpenPost struct {
	// Settle is set if only one keeper has taken the post. It asks others, and its error is [Retryable] while the outcome is unknown.
	Settle func(context.Context) error
}

type openPostKey struct{}

// WithOpenPost returns a context for one call of [HostSession.PostClaim] or [HostSession.PostOpening].
func WithOpenPost(ctx context.Context, open *OpenPost) context.Context {
	return context.WithValue(ctx, openPostKey{}, open)
}

// PostClaim succeeds once two keepers have the claim, unless the caller sees to that by [WithOpenPost]. ReceivedAt is one keeper's word.
//
// A host times its notes by its quickest post. So after one that took much longer than a reading of the clocks, the next goes by all paths.
func (s *HostSession) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	post, races, start := asking((*Client).PostClaim, r), s.claimWasSlow.Load() && !r.GetClosing(), time.Now()
	if races {
		post = func(ctx context.Context, c *Client) (*pb.PostClaimResponse, error) {
			return byAllPaths(ctx, c, asking((*Client).PostClaim, r))
		}
	}
	repeat := keeping(asking((*Client).PostClaim, &pb.PostClaimRequest{Claim: r.GetClaim()}), func(a *pb.PostClaimResponse) *pb.PostClaimResponse {
		return &pb.PostClaimResponse{Acknowledgement: a.GetAcknowledgement()}
	})
	answer, settle, err := postOnce(ctx, s, post, repeat)
	news, alive := s.news.latest()
	s.claimWasSlow.Store(alive && !races && time.Since(start) > news.Within+schedule.LeastDelay)
	return answer, cmp.Or(err, settleOrHandOver(ctx, settle))
}

// PostOpening succeeds once two keepers have the opening, unless the caller sees to that by [WithOpenPost].
func (s *HostSession) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	answer, settle, err := postOnce(ctx, s, asking((*Client).PostOpening, r), asking((*Client).PostOpening, r))
	if err != nil {
		return answer, err
	}
	// If no second keeper takes the repeat, one may still bear out the host's standing.
	if err = settleOrHandOver(ctx, settle); Retryable(err) {
		now, _ := s.confirmWatch(ctx, &pb.WatchRequest{Host: s.host, Rules: protocol.Version}, standingIn)
		if a := now.Answer(); a.GetEpoch().GetNumber() == r.GetOpening().GetEpoch() && a.GetStanding().GetOpened() {
			return answer, nil
		}
	}
	return answer, err
}

func settleOrHandOver(ctx context.Context, settle func(context.Context) error) error {
	if open, isWanted := ctx.Value(openPostKey{}).(*OpenPost); isWanted {
		open.Settle = settle
	} else if settle != nil {
		return settle(ctx)
	}
	return nil
}

// postOnce returns the first answer, or two keepers' refusal. If that answer is one keeper's word, settle has others give theirs.
func postOnce[T acknowledged](ctx context.Context, s *HostSession, post, repeat question[T]) (_ T, settle func(context.Context) error, _ error) {
	first := consult(ctx, s.Client, post, need{isPost: true}, anyAnswer[T]())
	speakers.Note(ctx, first.keeper)
	if first.err != nil || isAcknowledged(first.answer) || s.isAlone() { // guard: repeat-post
		return first.answer, nil, first.err
	}
	return first.answer, func(ctx context.Context) error {
		sleep(ctx, repeatAfter)
		others, done := s.without([]uint64{first.keeper})
		_, err := repeat(ctx, others) // it has the post logged if the first keeper has not
		done()
		if isKeepersRefusal(err) { // one of the two is wrong
			_, err = confirmUnless(ctx, s.Client, repeat, need{isPost: true}, waiver[T]{proven: isAcknowledged[T]})
		}
		return err
	}, nil
}

// PostBallot returns a receipt that is acknowledged, or that two keepers have given alike but for their signatures.
func (s *HostSession) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	type answer = *pb.PostBallotResponse
	var signed sync.Map // each keeper's receipt, by the answer that stands for it
	unsigned := func(a answer) answer {
		own := a.GetReceipt()
		part := &pb.PostBallotResponse{
			Receipt:         &pb.Receipt{Epoch: own.GetEpoch(), Index: own.GetIndex(), Stamp: own.GetStamp(), Fates: own.GetFates()},
			Acknowledgement: a.GetAcknowledgement(),
		}
		signed.Store(part, a)
		return part
	}
	post := keeping(asking((*Client).PostBallot, r), unsigned)
	agreed, err := confirmUnless(ctx, s.Client, post, need{isPost: true}, waiver[answer]{proven: isAcknowledged[answer]})
	if err != nil {
		return nil, err
	}
	whole, _ := signed.Load(agreed)
	return whole.(answer), nil
}

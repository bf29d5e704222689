package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// repeatAfter lets a second keeper apply a claim, so that its repeat is not logged too.
const repeatAfter = secondWait / 2

// HostSession is a client for one host. Its news are bulletins, its posts are acknowledged by two keepers,
// and what neither covers it asks of two. It takes one keeper's word only while it can reach no other.
type HostSession struct {
	*Client
	life context.Context
	host []byte
	news *subscription
	// streaming starts the streams, once the rules have bulletins.
	streaming sync.Once
	// known is the last answer to Watch that two keepers have given.
	known atomic.Pointer[pb.WatchResponse]
	// unconfirmed is set while the host has had one keeper's word of a later challenge.
	unconfirmed atomic.Bool
	// briefedBy gave the last briefs. If it is also doubted, the next come from another keeper.
	briefedBy, doubted atomic.Uint64
}

// ForHost returns a session for the host that signs with a key. Its streams end with life.
func (c *Client) ForHost(life context.Context, host protocol.Signer) *HostSession {
	s := &HostSession{Client: c, life: life, host: host.Public(), news: &subscription{client: c}}
	if len(host.For) == 0 {
		s.news.host = &host
	}
	return s
}

// acknowledged is an answer that may carry two keepers' word. The client has then checked that.
type acknowledged interface{ GetAcknowledgement() *pb.Acknowledgement }

func isAcknowledged[T acknowledged](answer T) bool { return answer.GetAcknowledgement() != nil }

// confirmPost repeats a post at another keeper, unless its answer is proven.
func confirmPost[T any](ctx context.Context, c *Client, post question[T], proven func(T) bool, gist func(T) string) (T, error) {
	return confirm(ctx, c, post, need[T]{isPost: true, proven: proven, gist: gist, alone: ifReachable[T](c)})
}

// PostClaim does not wait for the repeat of a claim that has no acknowledgement, since a host plans by how long its claims take.
func (s *HostSession) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	return confirmPost(ctx, s.Client, func(ctx context.Context, c *Client) (*pb.PostClaimResponse, error) {
		answer, by, err := whoAnswers(ctx, c, asking((*Client).PostClaim, r))
		speakers.Note(ctx, by)
		if err == nil && !isAcknowledged(answer) && !s.isAlone() {
			go s.repeatClaim(r.GetClaim(), by)
		}
		return answer, err
	}, isAny, nil)
}

// repeatClaim has a claim logged if the keeper that took it has not.
func (s *HostSession) repeatClaim(claim *pb.Claim, takenBy uint64) {
	if wake.Sleep(s.life, repeatAfter, nil) {
		others, done := s.without([]uint64{takenBy})
		defer done()
		_, _ = others.PostClaim(s.life, &pb.PostClaimRequest{Claim: claim}) // guard: repeat-claim
	}
}

// PostOpening returns what two keepers say of an opening.
func (s *HostSession) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	return confirmPost(ctx, s.Client, asking((*Client).PostOpening, r), isAcknowledged, anyGist) // guard: repeat-opening
}

// PostBallot returns a receipt whose fates two keepers give.
func (s *HostSession) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	fates := func(a *pb.PostBallotResponse) string {
		return fmt.Sprint(a.GetReceipt().GetIndex(), a.GetReceipt().GetFates())
	}
	answer, err := confirmPost(ctx, s.Client, asking((*Client).PostBallot, r), isAcknowledged, fates)
	if restsOnFalseBriefs(answer.GetReceipt(), err) {
		s.doubted.Store(s.briefedBy.Load())
	}
	return answer, err
}

// GetBriefs takes briefs on one keeper's word, since a ballot that rests on false ones is refused. After that, and after
// an answer that leaves some out, it asks another keeper. It calls a claim done only if two keepers do.
func (s *HostSession) GetBriefs(ctx context.Context, r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	first, by, err := s.briefsWithout(ctx, r, s.doubted.Load())
	if err != nil || len(first.GetDone()) == 0 || s.isAlone() {
		return first, err
	}
	atOnce := &pb.GetBriefsRequest{Epoch: r.GetEpoch(), Round: r.GetRound(), Validator: r.GetValidator(), Claims: r.GetClaims()}
	second, secondBy, err := s.briefsWithout(ctx, atOnce, by)
	if err != nil || secondBy == by {
		return first, ctx.Err()
	}
	done := slices.DeleteFunc(slices.Clone(second.GetDone()), func(claim uint32) bool {
		_, found := slices.BinarySearch(first.GetDone(), claim)
		return !found
	})
	return &pb.GetBriefsResponse{Briefs: second.GetBriefs(), Unopened: second.GetUnopened(), Findings: second.GetFindings(), Done: done}, nil
}

// briefsWithout asks another keeper than one, which may be 0. It asks any if that fails.
func (s *HostSession) briefsWithout(ctx context.Context, r *pb.GetBriefsRequest, keeper uint64) (answer *pb.GetBriefsResponse, by uint64, err error) {
	ask := asking((*Client).GetBriefs, r)
	if keeper != 0 {
		others, done := s.without([]uint64{keeper})
		answer, by, err = whoAnswers(ctx, others, ask)
		done()
	}
	if keeper == 0 || err != nil {
		answer, by, err = whoAnswers(ctx, s.Client, func(ctx context.Context, c *Client) (*pb.GetBriefsResponse, error) {
			return confirm(ctx, c, ask, need[*pb.GetBriefsResponse]{proven: isAny[*pb.GetBriefsResponse], held: heldFor(r.GetWaitMs())})
		})
	}
	s.briefedBy.Store(cmp.Or(by, s.briefedBy.Load()))
	if left, err := unbriefed(r.GetRound(), r.GetClaims(), answer); err != nil || len(left) > 0 || len(answer.GetFindings()) > 0 {
		s.doubted.Store(by)
	}
	return answer, by, err
}

package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/schedule"
	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A post is repeated after repeatAfter, by when a second keeper has applied it. While none answers, that is tried at most repeatGap
// apart, until a bulletin shows a later epoch. Before keepers sign bulletins it is tried for longestRepeat.
const repeatAfter, repeatGap, longestRepeat = 250 * time.Millisecond, 2 * time.Second, 5 * time.Minute

// HostSession is a client for one host. Its news are bulletins, its posts are acknowledged by two keepers,
// and what neither covers it asks of two. It takes the word of the only keeper that answers only among fewer than four.
type HostSession struct {
	*Client
	life context.Context
	host []byte
	news *subscription
	// known is the last answer to Watch that two keepers have given.
	known   atomic.Pointer[pb.WatchResponse]
	knownAt atomic.Pointer[time.Time]
	// unconfirmed is set while the host has had one keeper's word of a later challenge.
	unconfirmed  atomic.Bool
	claimWasSlow atomic.Bool
}

// ForHost returns a session for the host that signs with a key. Its streams end with life.
func (c *Client) ForHost(life context.Context, host protocol.Signer) *HostSession {
	s := &HostSession{Client: c, life: life, host: host.Public(), news: c.subscribe()}
	if len(host.For) == 0 {
		s.news.host = &host
	}
	c.paths() // the first call is to keep to them too
	go s.news.run(life)
	return s
}

// amongFew is a need's alone for a host. A faulty keeper can stall the record and so be the only one to answer,
// so its word is taken only where the keepers are too few to outlast a faulty one anyway.
func amongFew[T any](c *Client) func(context.Context, opinion[T]) bool {
	const leastToOutlast = 4
	if len(c.witnesses()) >= leastToOutlast {
		return nil
	}
	return ifReachable[T](c)
}

// acknowledged is an answer that may carry two keepers' word. The client has then checked that.
type acknowledged interface{ GetAcknowledgement() *pb.Acknowledgement }

func isAcknowledged[T acknowledged](answer T) bool { return answer.GetAcknowledgement() != nil }

// PostClaim returns the first answer. If that has no acknowledgement, the claim is soon repeated at another keeper.
//
// A host times its notes by its quickest post. So after one that took much longer than a reading of the clocks, the next goes by all paths.
func (s *HostSession) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	post, races, start := asking((*Client).PostClaim, r), s.claimWasSlow.Load() && !r.GetClosing(), time.Now()
	if races {
		post = func(ctx context.Context, c *Client) (*pb.PostClaimResponse, error) {
			return byAllPaths(ctx, c, asking((*Client).PostClaim, r))
		}
	}
	answer, err := postOrRepeat(ctx, s, r.GetClaim().GetEpoch(), post, asking((*Client).PostClaim, &pb.PostClaimRequest{Claim: r.GetClaim()}))
	news, alive := s.news.latest()
	s.claimWasSlow.Store(alive && !races && time.Since(start) > news.Within+schedule.LeastDelay)
	return answer, err
}

// PostOpening is as PostClaim.
func (s *HostSession) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	return postOrRepeat(ctx, s, r.GetOpening().GetEpoch(), asking((*Client).PostOpening, r), asking((*Client).PostOpening, r))
}

// postOrRepeat does not wait for the repeat, since a host plans by how long its posts take. The repeat has the post logged if the first keeper has not.
func postOrRepeat[T acknowledged](ctx context.Context, s *HostSession, epoch uint64, post, repeat question[T]) (T, error) {
	answer, by, err := whoAnswers(ctx, s.Client, func(ctx context.Context, c *Client) (T, error) {
		return confirm(ctx, c, post, need[T]{isPost: true, proven: isAny[T], alone: amongFew[T](c)})
	})
	speakers.Note(ctx, by)
	if err != nil || isAcknowledged(answer) || s.isAlone() { // guard: repeat-post
		return answer, err
	}
	go func() {
		giveUpAt := time.Now().Add(longestRepeat)
		for pauses := retry.Doubling(repeatAfter, repeatGap); wake.Sleep(s.life, pauses.NextBackOff(), nil); {
			others, done := s.without([]uint64{by})
			_, err := repeat(s.life, others)
			done()
			newest, _ := s.news.latest()
			if !Retryable(err) || newest.News.GetEpoch().GetNumber() > epoch || newest.News == nil && time.Now().After(giveUpAt) {
				return
			}
		}
	}()
	return answer, nil
}

// PostBallot returns a receipt whose fates two keepers give.
func (s *HostSession) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	fates := func(a *pb.PostBallotResponse) string {
		return fmt.Sprint(a.GetReceipt().GetIndex(), a.GetReceipt().GetFates())
	}
	return confirm(ctx, s.Client, asking((*Client).PostBallot, r), need[*pb.PostBallotResponse]{
		isPost: true, proven: isAcknowledged[*pb.PostBallotResponse], gist: fates, alone: amongFew[*pb.PostBallotResponse](s.Client),
	})
}

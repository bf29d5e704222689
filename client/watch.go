package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/agree"
	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Watch waits for the open epoch to change, and has two keepers give the answer. If one's news are false, it returns early with none.
// The client follows any roster or list of relays in the answer.
func (c *Client) Watch(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	askedAt, wait := time.Now(), heldFor(r.GetWaitMs())
	// One keeper is enough to wait at. If two held the request, a frozen one would hold the news up.
	if wait > 0 && !c.isAlone() {
		if _, err := c.watching(r)(ctx, c); err != nil && !isKeepersRefusal(err) {
			return nil, err
		}
		r = proto.CloneOf(r)
		r.WaitMs = max(min(wait-time.Since(askedAt), catchUpWait), 0).Milliseconds()
		askedAt = time.Now()
	}
	o := consult(ctx, c, c.watching(r), need{held: heldFor(r.GetWaitMs()), twoAtOnce: true}, waiverOf[*pb.WatchResponse](c, "Watch"))
	c.noteWatched(o.confirmed, askedAt)
	return o.give(ctx)
}

// watching returns the question for one keeper's answer to Watch. Whenever it is put, its wait ends at the same time.
func (c *Client) watching(r *pb.WatchRequest) question[*pb.WatchResponse] {
	c.cluster.watchedAt.Store(new(time.Now()))
	if len(r.GetHost()) > 0 {
		c.cluster.confirmation.forHost.Store(true)
	}
	end := time.Now().Add(heldFor(r.GetWaitMs()))
	generation, relays := min(r.GetKnownGeneration(), c.cluster.knownGeneration()), c.Relays().GetGeneration()
	watch := func(ctx context.Context, keeper *Client, r *pb.WatchRequest) (*pb.WatchResponse, error) {
		return callOne(ctx, keeper, r, max(time.Until(end).Milliseconds(), 0), func(ctx context.Context, e *endpoint) (*pb.WatchResponse, error) {
			request := proto.CloneOf(r)
			request.WaitMs, request.KnownGeneration, request.KnownRelays = attemptOf(ctx).wait.Milliseconds(), generation, relays
			response, err := e.unary().Watch(ctx, request)
			c.cluster.followAll(&pb.Followed{Roster: response.GetRoster(), Relays: response.GetRelays()})
			return response, err
		})
	}
	return func(ctx context.Context, keeper *Client) (*pb.WatchResponse, error) {
		if !keeper.fetchesWitness {
			return watch(ctx, keeper, r)
		}
		request := proto.CloneOf(r)
		request.WitnessNonce = envelope.NewNonce()
		fetching, _ := speakers.With(ctx) // the keeper that fetches is not the one that speaks
		fetched, err := watch(fetching, keeper, request)
		var answer *pb.WatchResponse
		var witness uint64
		if err == nil {
			answer, witness, err = envelope.Witnessed(c.cluster.networkID, c.Keepers(), request, fetched.GetWitness())
		}
		if err != nil {
			return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "%v", err)
		}
		speakers.Note(ctx, witness)
		return answer, nil
	}
}

// noteWatched has later calls go by an answer to Watch. That of a keeper which the caller has named steers no others.
func (c *Client) noteWatched(watched agree.Confirmed[*pb.WatchResponse], askedAt time.Time) {
	if watched.Answer() != nil && !c.namesKeeper() {
		c.signed.noteTime(watched.Answer().GetNow(), askedAt)
		c.noteNews(agree.NewsIn(watched))
	}
}

// noteNews has later calls go by an epoch's deadlines, and by the size of its crowd.
func (c *Client) noteNews(news agree.Confirmed[*pb.News]) {
	c.signed.noteNews(news)
	c.cluster.seeker.hosts.Store(int64(c.signed.hosts()))
}

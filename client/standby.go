package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/hedge"
	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Urgently marks a Watch or a PostClaim for which even a hedge would come too late, as each lost moment is lost pay.
// It goes to a second server at once, if servers have room for that. An urgent Watch makes the connection for that, and keeps it.
// The slower copy may read the request after the call has returned.
func Urgently(ctx context.Context) context.Context { return context.WithValue(ctx, urgent{}, true) }

type urgent struct{}

// standby is the server that gets urgent calls beside the client's home. It is a user of that one's link.
type standby struct {
	mu     sync.Mutex
	server *endpoint
}

// of returns the standby of a route, or nil. It stays the same until it fails or becomes the home.
func (s *standby) of(r *route, hosts int) *endpoint {
	others := r.others(r.current())
	if !hedge.RoomForStandbys(hosts, 1+len(others)) {
		others = nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.server != nil && (!slices.Contains(others, s.server) || s.server.avoided()) {
		s.server.release()
		s.server = nil
	}
	if s.server == nil && len(others) > 0 && !others[0].avoided() {
		s.server = others[0]
		s.server.use()
	}
	return s.server
}

// callTwice is call, unless the standby has a good answer first. A standby that loses goes on, so that one which hangs is found out.
func callTwice[R proto.Message](ctx context.Context, c *Client, request proto.Message, waitMs int64,
	send func(context.Context, *endpoint) (R, error)) (R, error) {
	hosts, wait := c.signed.hosts(), time.Duration(min(max(waitMs, 0), hedge.Limit.Milliseconds()))*time.Millisecond
	e := c.route.standby.of(c.route, hosts)
	if e == nil || wait == 0 && !e.connected() {
		return call(ctx, c, request, waitMs, send)
	}
	type outcome struct {
		answer R
		err    error
		by     []uint64
	}
	outcomes, dueAt := make(chan outcome, 2), time.Now().Add(wait)
	atHome, homeDone := context.WithCancel(context.Background())
	aside, abandon := context.WithCancel(context.WithoutCancel(ctx))
	// In an outage both fail, and another standby would do no better.
	var answered, refused atomic.Bool
	replaceIfBeaten := func() {
		if answered.Load() && refused.Load() {
			e.avoid()
		}
	}
	go func() {
		defer homeDone()
		ctx, heard := speakers.With(ctx)
		answer, err := call(ctx, c, request, waitMs, send)
		answered.Store(err == nil)
		replaceIfBeaten()
		if err != nil {
			abandon()
		}
		outcomes <- outcome{answer, err, heard.Keepers()}
	}()
	go func() {
		defer abandon()
		if !e.connected() && !wake.Sleep(atHome, rand.N(1+min(hedge.AllDials(hosts), wait)), nil) {
			return
		}
		ctx, heard := speakers.With(aside)
		answer, err := callOnce(ctx, c, e, request, max(time.Until(dueAt), 0), send)
		refused.Store(pb.ReasonOf(err) == pb.Reason_REASON_UNAVAILABLE)
		replaceIfBeaten()
		if err == nil && isNews(request, answer) {
			outcomes <- outcome{answer, nil, heard.Keepers()}
		}
	}()
	first := <-outcomes
	for _, keeper := range first.by {
		speakers.Note(ctx, keeper)
	}
	return first.answer, first.err
}

// isNews is false only for a Watch that has ended with no news. Then the home has the last word.
func isNews(request, answer proto.Message) bool {
	watch, isWatch := request.(*pb.WatchRequest)
	return !isWatch || answer.(*pb.WatchResponse).GetEpoch().GetRevision() > watch.GetAfterRevision()
}

func (s *signedState) hosts() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int(s.crowd)
}

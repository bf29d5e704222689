package client

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// silenceLimit is how long the client waits for what it asks on its own account, such as a roster.
const silenceLimit = 5 * time.Second

var (
	errNotReady    = errors.New("it has no quorum, or has fallen behind")
	errLate        = errors.New("it does not answer in time")
	errStreamEnded = errors.New("it ended the stream")
	errOvertaken   = errors.New("another has answered first")
)

// attempt is one request to one endpoint.
type attempt struct {
	// ctx is bound to the attempt and its endpoint. It ends with the reason when the attempt is given up.
	ctx      context.Context
	cancel   context.CancelCauseFunc
	client   *Client
	endpoint *endpoint
	request  proto.Message
	start    time.Time
	// wait is how long the endpoint may hold the request.
	wait time.Duration
	// overHTTP is set once the request is on a connection of HTTP, or waits for one.
	overHTTP atomic.Bool

	// run is the call that it belongs to, or nil for a stream of bulletins. That one's lock guards the flags.
	run *run
	// isCopy is set if another endpoint was asked first, and running while a goroutine has it.
	isCopy, running bool

	// These are its outcome. signer is the keeper that has signed an answer that came through a relay.
	response proto.Message
	err      error
	signer   uint64
	// progressed is set whenever a stream has come further, and unreadyAt if its server says that it is not ready.
	progressed atomic.Bool
	unreadyAt  atomic.Pointer[time.Time]
}

// boundAttempt is the key of a context's attempt.
type boundAttempt struct{}

func attemptOf(ctx context.Context) *attempt { return ctx.Value(boundAttempt{}).(*attempt) }

// begin starts an attempt. The caller must end it once.
func (c *Client) begin(ctx context.Context, e *endpoint, request proto.Message, wait time.Duration) *attempt {
	e.use()
	e.countCalls(1)
	a := &attempt{client: c, endpoint: e, request: request, start: time.Now(), wait: wait}
	a.ctx, a.cancel = context.WithCancelCause(context.WithValue(e.bind(ctx), boundAttempt{}, a))
	c.cluster.catchUp(e)
	return a
}

func (a *attempt) end() {
	a.cancel(nil)
	a.endpoint.countCalls(-1)
	a.endpoint.release()
}

func (a *attempt) facts() schedule.Server[*endpoint] {
	now := a.lane().facts()
	now.FaultAt = *cmp.Or(a.unreadyAt.Load(), &now.FaultAt)
	return now
}

// connected has the call look again, since its request now leaves.
func (a *attempt) connected() {
	if a.run != nil {
		go a.run.look()
	}
}

// ping asks for a sign of life, and does not wait. In frames that costs the server next to nothing.
func (a *attempt) ping() {
	if framed := a.endpoint.frames(); framed != nil && !a.overHTTP.Load() {
		framed.Ping()
		return
	}
	go func() {
		// No deadline tells when a stream is held up, so its server's own word must.
		if errors.Is(a.lane().probe(a.ctx), errNotReady) && a.run.call.Endless {
			a.unreadyAt.Store(new(time.Now()))
			a.run.look()
		}
	}()
}

// greet returns after a round trip to the server: a handshake, a ping, or else a call for its status. Only a ready one may take over a stream.
func (a *attempt) greet() error {
	if !a.endpoint.connected() && !a.run.call.Endless {
		_, err := a.endpoint.open(a.ctx)
		return err
	}
	if framed := a.endpoint.frames(); framed != nil && !a.run.call.Endless {
		return a.endpoint.awaitPing(a.ctx, framed)
	}
	if err := a.lane().probe(a.ctx); a.run.call.Endless || !errors.Is(err, errNotReady) {
		return err
	}
	return nil
}

// outcome says what the attempt's error means for its call.
func (a *attempt) outcome() schedule.Kind {
	now := a.lane().facts()
	switch {
	case !Retryable(a.err):
		return schedule.Answered
	case errors.Is(a.err, errKeeperGone) && !a.endpoint.carrier:
		return schedule.Denied
	case pb.ReasonOf(a.err) == pb.Reason_REASON_OVERLOADED:
		return schedule.Overloaded
	case !now.Connected || a.endpoint.replacedSince(a.start):
		return schedule.Lost
	}
	return schedule.Refused
}

// report tells Options.Observe of a response or an error.
func (a *attempt) report(response proto.Message, err error) {
	if err != nil {
		response = nil
	}
	if observe := a.client.options.Observe; observe != nil {
		observe(Attempt{Keeper: a.endpoint.keeper(), Request: dated(a.ctx, a.request), Response: response, Err: err, Start: a.start, End: time.Now()})
	}
}

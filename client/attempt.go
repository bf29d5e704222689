package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/hedge"
	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// silenceLimit is how long a probe waits when there is no other endpoint to compare with.
	silenceLimit = 5 * time.Second
	// probeAfter is how long an attempt that cannot be hedged may be quiet before a probe is sent in its place.
	probeAfter = time.Second
)

var (
	errSilent    = errors.New("it does not answer")
	errNotReady  = errors.New("it has no quorum, or has fallen behind")
	errLeft      = errors.New("the client has left it")
	errLate      = errors.New("it is slow to answer")
	errOvertaken = errors.New("another has answered first")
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
	// hedged is set if another endpoint was asked first.
	hedged bool
	// answered is set if it holds its answer back, in the hope of a better one from the first.
	answered atomic.Bool
	// overHTTP is set once the request is on a connection of HTTP, or waits for one.
	overHTTP    atomic.Bool
	stopLeaving func() bool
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
	if wait > 0 && c.only == 0 {
		// A poll moves with its client, which would otherwise hold two connections until the poll ended.
		a.stopLeaving = c.route.afterLeaving(e, func() { a.cancel(errLeft) })
	}
	return a
}

func (a *attempt) end() {
	if a.stopLeaving != nil {
		a.stopLeaving()
	}
	a.cancel(nil)
	a.endpoint.countCalls(-1)
	a.endpoint.release()
}

// report tells Options.Observe of a response or an error, and notes whose a refusal is.
func (a *attempt) report(response proto.Message, err error) {
	if err == nil || isKeepersRefusal(err) {
		speakers.Note(a.ctx, a.endpoint.keeper())
	}
	if err != nil {
		response = nil
	}
	if observe := a.client.options.Observe; observe != nil {
		observe(Attempt{Keeper: a.endpoint.keeper(), Request: dated(a.ctx, a.request), Response: response, Err: err, Start: a.start, End: time.Now()})
	}
}

// whileQuiet runs check, ever more rarely, while an answer is owed and nothing arrives. An error gives the attempt up.
func (a *attempt) whileQuiet(check func() error) *time.Timer {
	return time.AfterFunc(a.wait+probeAfter, func() {
		e := a.endpoint
		e.use()
		defer e.release()
		for gaps := retry.Doubling(probeAfter, longestPause); a.ctx.Err() == nil; sleep(a.ctx, gaps.NextBackOff()) {
			e.cluster.catchUp(e) // a stream may be its client's only call
			if a.lane().heardSince(time.Now().Add(-probeAfter)) {
				continue
			}
			if err := check(); err != nil {
				a.cancel(err)
			}
		}
	})
}

// requireLife fails if a ping brings no byte. A call to one keeper may be for one that is not ready.
func (a *attempt) requireLife() error {
	start := time.Now()
	a.lane().ping(a.ctx)
	sleep(a.ctx, silenceLimit)
	if a.ctx.Err() == nil && a.lane().heardAt().Before(start) {
		return errSilent
	}
	return nil
}

// requireService fails if another endpoint says that it is ready before a stream's own does. Bytes of the stream count for as much.
func (a *attempt) requireService() error {
	if a.client.asksOnly(a.endpoint) {
		return a.requireLife()
	}
	start := time.Now()
	winner, unready := a.client.raceProbes(a.ctx, a.lane())
	switch {
	case winner == nil || winner == a.endpoint:
		return nil
	case unready:
		return errNotReady
	case a.lane().heardSince(start):
		return nil
	}
	return errSilent
}

// raceProbes hedges a probe in place of a call that cannot be sent twice. It returns the first endpoint to say that it is ready,
// or nil, and whether the lane's own has said that it is not.
func (c *Client) raceProbes(ctx context.Context, own lane) (winner *endpoint, unready bool) {
	var ready atomic.Pointer[endpoint]
	request := new(pb.GetStatusRequest)
	_, _ = callHedged(ctx, c.unobserved(), new(deadline), own.endpoint, request, 0, func(ctx context.Context, e *endpoint) (proto.Message, error) {
		err := lane{e, e == own.endpoint && own.overHTTP}.probe(ctx)
		// A keeper holds its calls through a short election, and a relay needs only one keeper for an export.
		for e == own.endpoint && errors.Is(err, errNotReady) {
			unready = true
			sleep(ctx, probeAfter)
			err = own.probe(ctx)
		}
		if err == nil {
			ready.CompareAndSwap(nil, e)
		}
		return request, err
	})
	return ready.Load(), unready
}

// noteAbandoned follows a call whose deadline has passed, perhaps too soon for a hedge. Its request must not be sent
// again, so probes are raced for the next call. That call also counts the time that this one has waited. Client.Close ends the race.
func (c *Client) noteAbandoned(own lane, waited time.Duration) {
	closed := c.cluster.onClose.Wait()
	if c.cluster.closed.Load() || !c.route.noteOwed(own.endpoint, waited) {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		wake.Sleep(ctx, 2*hedge.Limit, closed)
	}()
	go func() {
		defer cancel()
		defer c.route.probing.Store(false)
		c.raceProbes(ctx, own)
	}()
}

// unobserved returns a client for calls that the caller has not made.
func (c *Client) unobserved() *Client {
	quiet := *c
	quiet.options.Observe = nil
	return &quiet
}

func sleep(ctx context.Context, d time.Duration) { wake.Sleep(ctx, d, nil) }

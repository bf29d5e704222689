package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/frames"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// lateAfter is how long an answer may be overdue, with nothing arriving, before its endpoint is probed.
	lateAfter = time.Second
	// longestProbeGap is the most that the time between one attempt's probes grows to.
	longestProbeGap = 4 * time.Second
	// attemptLimit is how long a keeper that is alive may take over one answer, or over a dial.
	// It outlasts a keeper's queue of handshakes.
	attemptLimit = 30 * time.Second
	// silenceLimit is how long a probe waits when there is no other endpoint to compare with.
	silenceLimit = 5 * time.Second
)

var (
	errSilent   = errors.New("it does not answer")
	errNotReady = errors.New("it has no quorum, or has fallen behind")
	errLeft     = errors.New("the client has left it")
	errLate     = errors.New("it is slow to answer")
)

// attempt is one request to one endpoint. It probes an endpoint that is late, since a plain timeout would either
// be slow to leave a paused keeper, or make the clients of a busy one send all again. A prompt answer costs it one timer.
type attempt struct {
	// ctx is bound to the attempt and its endpoint. It ends with the reason when the attempt is given up.
	ctx      context.Context
	cancel   context.CancelCauseFunc
	client   *Client
	endpoint *endpoint
	request  proto.Message
	start    time.Time
	// wait is how long the endpoint may hold the request, and patience how much longer a relay may take.
	wait, patience time.Duration
	// upload is what the request may need on a slow link. It is worked out at once, as the caller may change the request later.
	upload time.Duration
	// stream is set if the answer may go on for ever.
	stream bool
	// wasConnected is set if the request did not have to wait for a dial.
	wasConnected bool
	// overHTTP is set once the request is on a connection of HTTP, or waits for one.
	overHTTP atomic.Bool

	// caller is the call's own context.
	caller context.Context

	// timer starts the monitor at lateAt.
	timer       *time.Timer
	lateAt      time.Time
	stopLeaving func() bool
}

// boundAttempt is the key of a context's attempt.
type boundAttempt struct{}

func attemptOf(ctx context.Context) *attempt { return ctx.Value(boundAttempt{}).(*attempt) }

// begin starts an attempt. The caller must end it once.
func (c *Client) begin(ctx context.Context, e *endpoint, request proto.Message, wait time.Duration, stream bool) *attempt {
	e.use()
	a := &attempt{client: c, endpoint: e, request: request, start: time.Now(), wait: wait, upload: uploadTime(request), stream: stream}
	a.ctx, a.cancel = context.WithCancelCause(context.WithValue(e.bind(ctx), boundAttempt{}, a))
	a.caller, a.wasConnected = ctx, e.connected()
	c.cluster.catchUp(e)
	if e.relay {
		a.patience = c.signed.patienceFor(request)
	}
	if wait > 0 && c.only == 0 {
		// A poll moves with its client, which would otherwise hold two connections until the poll ended.
		a.stopLeaving = c.route.afterLeaving(e, func() { a.cancel(errLeft) })
	}
	due := lateAfter
	if wait > 0 && a.wasConnected {
		due += wait
	}
	a.lateAt = a.start.Add(due)
	a.timer = time.AfterFunc(due, func() { a.cancel(a.monitor()) })
	return a
}

func (a *attempt) end() {
	if a.stopLeaving != nil {
		a.stopLeaving()
	}
	if !a.abandoned() || time.Until(a.lateAt) > lateAfter { // a poll that is cut short was owed no answer
		a.timer.Stop()
	}
	a.leaveIfNeverInTime()
	a.cancel(nil)
	a.endpoint.release()
}

// report tells Options.Observe of a response or an error.
func (a *attempt) report(response proto.Message, err error) {
	if err != nil {
		response = nil
	}
	if observe := a.client.options.Observe; observe != nil {
		observe(Attempt{Keeper: a.endpoint.keeper(), Request: a.request, Response: response, Err: err, Start: a.start, End: time.Now()})
	}
}

// monitor runs while an attempt is late. It returns the reason to give the attempt up.
func (a *attempt) monitor() error {
	e, ctx, due := a.endpoint, a.ctx, a.start.Add(a.wait)
	e.use()
	defer e.release()
	defer e.cluster.seekIfSilent(e).Stop()
	if !a.stream {
		// Two patiences leave time for two comparisons with other relays.
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, due.Add(attemptLimit+2*a.patience+a.upload), errLate)
		defer cancel()
	}
	gaps, wasUnready, tested := retry.Doubling(lateAfter, longestProbeGap), false, false
	for ctx.Err() == nil {
		e.cluster.catchUp(e) // a stream may be its client's only call
		awaitOwnBacklog(ctx, time.Now())
		// On a slow link a probe would wait behind other answers, so any byte is a sign of life.
		quiet := a.lane().quietFor()
		if quiet < lateAfter && a.lane().connected() {
			sleep(ctx, max(lateAfter-quiet, time.Until(due)))
			continue
		}
		err := a.checkEndpoint(ctx)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		// A keeper holds its calls through a short election, so it has to be unready twice.
		unready := errors.Is(err, errNotReady)
		if err != nil && (!unready || wasUnready && a.leavesUnready(ctx)) {
			return err
		}
		wasUnready = unready
		if !tested && !unready && a.mayHaveStalled(due) {
			tested = true
			if e.stalls(ctx) {
				return errStalled
			}
		}
		sleep(ctx, max(gaps.NextBackOff(), time.Until(due.Add(lateAfter))))
	}
	a.compareIfAbandoned()
	return context.Cause(ctx)
}

// leavesUnready reports whether to give up on an endpoint that is not ready. A relay needs only one keeper for
// an export, and may be looking for one that does not hang. So it is left only for a relay that is ready.
func (a *attempt) leavesUnready(ctx context.Context) bool {
	if !a.stream || !a.endpoint.relay {
		return true
	}
	route := a.client.route
	others := route.others(a.endpoint)
	return len(others) > 0 && route.moveIfPrompt(ctx, a.endpoint, others[rand.N(len(others))], silenceLimit) == nil
}

// uploadTime is what a large order may need on a slow link. The server shows meanwhile that it is alive.
func uploadTime(request proto.Message) time.Duration {
	if order, isOrder := request.(*pb.PostOrderRequest); isOrder {
		return frames.UploadTime(int64(proto.Size(order)))
	}
	return 0
}

// checkEndpoint returns errSilent or errNotReady if a probe shows it, and otherwise nil.
func (a *attempt) checkEndpoint(ctx context.Context) error {
	if a.client.only != 0 {
		start := time.Now()
		limited, cancel := context.WithTimeout(ctx, silenceLimit)
		defer cancel()
		_ = a.lane().examine(limited) // a call to one keeper may be for one that is not ready
		if ctx.Err() == nil && a.lane().quietFor() >= silenceLimit && time.Since(start) >= silenceLimit {
			return errSilent
		}
		return nil
	}
	return a.compare(ctx)
}

func sleep(ctx context.Context, d time.Duration) { wake.Sleep(ctx, d, nil) }

package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

const (
	// silenceLimit is how long a keeper that is probed has to send anything at all.
	silenceLimit = 2 * time.Second
	// A keeper that failed is probed after firstReview, then ever more rarely.
	firstReview = 100 * time.Millisecond
	lastReview  = 10 * time.Second
	// maxAnswer bounds one message. The largest is an export's checkpoint.
	maxAnswer = 256 << 20
)

// health is what the last contact with a keeper showed, from best to worst.
type health int

const (
	well health = iota
	// failing keepers refuse connections, have no quorum, or have fallen behind.
	failing
	// silent keepers do not answer at all.
	silent
)

// endpoint is one keeper's API and its health.
type endpoint struct {
	*link
	id      uint64
	address string
	node    func() assayv1connect.NodeServiceClient
	record  func() assayv1connect.RecordServiceClient
	probes  singleflight.Group

	mu       sync.Mutex
	health   health
	reviewAt time.Time
	backoff  time.Duration
	// heard ends when the keeper is next found silent.
	heard      context.Context
	fallSilent context.CancelFunc
}

func newEndpoint(keeper *pb.Keeper, secure *tls.Config, dial dialFunc) *endpoint {
	e := &endpoint{id: keeper.GetId(), address: keeper.GetAddress()}
	e.heard, e.fallSilent = context.WithCancel(context.Background())
	e.link = newLink(secure, dial, func() { e.mark(well) })
	url := "https://" + keeper.GetAddress()
	options := connect.WithClientOptions(
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxAnswer))
	// Most clients use one service of one keeper, and a swarm has thousands of clients.
	e.node = sync.OnceValue(func() assayv1connect.NodeServiceClient {
		return assayv1connect.NewNodeServiceClient(e, url, options)
	})
	e.record = sync.OnceValue(func() assayv1connect.RecordServiceClient {
		return assayv1connect.NewRecordServiceClient(e, url, options)
	})
	return e
}

func (e *endpoint) mark(h health) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.health == well && h != well {
		e.backoff = firstReview
		e.reviewAt = time.Now().Add(firstReview)
	}
	if e.health != silent && h == silent {
		e.fallSilent()
		e.heard, e.fallSilent = context.WithCancel(context.Background())
	}
	e.health = h
}

// onSilence runs f on a goroutine of its own if the keeper is found silent before stop is called.
func (e *endpoint) onSilence(f func()) (stop func() bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return context.AfterFunc(e.heard, f)
}

// condition returns the keeper's health, and if that is bad, when to review it.
func (e *endpoint) condition() (health, time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.health, e.reviewAt
}

// review probes a keeper in the background if that is due, so that no call has to find out how it is.
func (e *endpoint) review() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if time.Now().Before(e.reviewAt) {
		return
	}
	e.backoff = min(2*e.backoff, lastReview)
	e.reviewAt = time.Now().Add(jitter(e.backoff))
	e.probe()
}

// probe asks the keeper for its status, which it gives without the log, and
// notes its health however late the answer comes. The channel yields once it has.
func (e *endpoint) probe() <-chan singleflight.Result {
	return e.probes.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), attemptLimit)
		defer cancel()
		status, err := e.record().GetStatus(ctx, new(pb.GetStatusRequest))
		switch {
		case status.GetReady() || connect.CodeOf(err) == connect.CodeResourceExhausted:
			e.mark(well)
		case isTimeout(err):
			e.mark(silent)
		default:
			e.mark(failing)
		}
		return nil, nil
	})
}

// alive tells a busy keeper from one that is paused or cut off. On a slow link
// the probe waits behind other answers, so any byte is a sign of life.
func (e *endpoint) alive() bool {
	before := e.received.Load()
	ctx, cancel := patientTimeout(context.Background(), silenceLimit)
	defer cancel()
	select {
	case <-e.probe():
	case <-ctx.Done():
		if e.received.Load() == before {
			e.mark(silent)
		}
	}
	h, _ := e.condition()
	return h == well
}

// isTimeout reports whether a call, or the dial for it, got no answer at all.
func isTimeout(err error) bool {
	timeout, ok := errors.AsType[net.Error](err)
	return ok && timeout.Timeout()
}

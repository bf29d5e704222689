package client

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

const (
	// overdue is how late an answer is before the keeper is asked whether it is alive.
	overdue = time.Second
	// probeLimit is how long it has to say so.
	probeLimit = 2 * time.Second
	// attemptLimit is how long a keeper that is alive may take over one answer.
	attemptLimit = 30 * time.Second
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
	id        uint64
	address   string
	transport atomic.Pointer[http.Transport]
	node      func() assayv1connect.NodeServiceClient
	record    func() assayv1connect.RecordServiceClient
	probes    singleflight.Group

	mu       sync.Mutex
	health   health
	heardAt  time.Time
	reviewAt time.Time
	backoff  time.Duration
}

func newEndpoint(keeper *pb.Keeper, transport *http.Transport) *endpoint {
	e := &endpoint{id: keeper.GetId(), address: keeper.GetAddress()}
	e.transport.Store(transport)
	url := "https://" + keeper.GetAddress()
	options := connect.WithClientOptions(connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxAnswer))
	// Most clients use one service of one keeper, and a swarm has thousands of clients.
	e.node = sync.OnceValue(func() assayv1connect.NodeServiceClient {
		return assayv1connect.NewNodeServiceClient(e, url, options)
	})
	e.record = sync.OnceValue(func() assayv1connect.RecordServiceClient {
		return assayv1connect.NewRecordServiceClient(e, url, options)
	})
	return e
}

// Do sends a request over the current transport.
func (e *endpoint) Do(r *http.Request) (*http.Response, error) {
	return e.transport.Load().RoundTrip(r)
}

func (e *endpoint) mark(h health) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if h == well {
		e.heardAt = time.Now()
	} else if e.health == well {
		e.backoff, e.reviewAt = firstReview, time.Now().Add(firstReview)
	}
	e.health = h
}

// review returns the keeper's health. If that is bad and has not been tested
// lately it starts a probe, so that no call has to find out.
func (e *endpoint) review() health {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.health != well && time.Now().After(e.reviewAt) {
		e.backoff = min(2*e.backoff, lastReview)
		e.reviewAt = time.Now().Add(e.backoff)
		go e.probe()
	}
	return e.health
}

// probe asks the keeper for its status, which it gives without the log.
func (e *endpoint) probe() health {
	found, _, _ := e.probes.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), probeLimit)
		defer cancel()
		status, err := e.record().GetStatus(ctx, new(pb.GetStatusRequest))
		h := well
		switch {
		case connect.CodeOf(err) == connect.CodeDeadlineExceeded:
			h = silent
			// The fault may be in the connection, as when a router has forgotten it.
			e.transport.Swap(e.transport.Load().Clone()).CloseIdleConnections()
		case connect.CodeOf(err) == connect.CodeResourceExhausted:
		case !status.GetReady():
			h = failing
		}
		e.mark(h)
		return h, nil
	})
	return found.(health)
}

// alive tells a busy keeper from one that is paused or cut off.
func (e *endpoint) alive() bool {
	e.mu.Lock()
	heard := e.health == well && time.Since(e.heardAt) < overdue
	e.mu.Unlock()
	return heard || e.probe() == well
}

// guard returns a context that ends with errUnresponsive if, from wait on,
// the keeper shows no sign of life. A plain timeout would either be slow to
// leave a paused keeper, or make the clients of a busy one send all again.
func (e *endpoint) guard(ctx context.Context, wait time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	transport := e.transport.Load()
	var timer atomic.Pointer[time.Timer]
	var watch func()
	watch = func() {
		switch {
		case ctx.Err() != nil:
		// An answer on a newer connection says nothing for the one that this call is on.
		case e.alive() && e.transport.Load() == transport:
			timer.Store(time.AfterFunc(overdue, watch))
		default:
			cancel(errUnresponsive)
		}
	}
	timer.Store(time.AfterFunc(wait+overdue, watch))
	return ctx, func() {
		cancel(nil)
		timer.Load().Stop()
	}
}

package keeper

import (
	"context"
	"net/http"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/keeper/admit"
	"kestrelgrid.example/assay/internal/listen"
)

// refusalTimeout is how long a request that has lost its room has to send its refusal.
const refusalTimeout = time.Second

// visit is what the keeper holds for one request.
type visit struct {
	source admit.Source

	mu    sync.Mutex
	taken []laneHold
	// control is nil once the request has ended, and for a call from inside the process.
	control *http.ResponseController
	cancel  context.CancelFunc
	// evictedFrom is the lane in which the request had to give way, if any.
	evictedFrom *lane
}

type laneHold struct {
	lane *lane
	hold *admit.Hold
}

type visitKey struct{}

// beginVisit also returns the request with a context that carries the visit. The caller must end the visit.
func beginVisit(w http.ResponseWriter, r *http.Request) (*visit, *http.Request) {
	ctx, cancel := context.WithCancel(r.Context())
	v := &visit{source: admit.Source(listen.SourceOf(ctx)), control: http.NewResponseController(w), cancel: cancel}
	return v, r.WithContext(context.WithValue(ctx, visitKey{}, v))
}

// visitOf returns an empty visit for a call from inside the process.
func visitOf(ctx context.Context) *visit {
	if v, ok := ctx.Value(visitKey{}).(*visit); ok {
		return v
	}
	return new(visit)
}

// take holds room in a lane for a message of the given size, until the request ends. A caller
// that may outlive the request, or run without one, must release the hold itself.
func (v *visit) take(l *lane, size int64) (*admit.Hold, error) {
	hold := l.Take(v.source, l.cost(size), func() { v.evict(l) })
	if hold == nil {
		return nil, l.overloaded()
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.taken = append(v.taken, laneHold{l, hold})
	return hold, nil
}

// evict ends a request that has lost its room, whether it is reading, waiting or writing.
func (v *visit) evict(from *lane) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.control == nil {
		return
	}
	v.evictedFrom = from
	v.cancel()
	// These fail only if the client has gone.
	_ = v.control.SetReadDeadline(time.Now())
	_ = v.control.SetWriteDeadline(time.Now().Add(refusalTimeout))
}

// explain replaces the failure of an evicted request with the refusal that tells its client what to do.
func (v *visit) explain(err error) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err == nil || v.evictedFrom == nil {
		return err
	}
	return v.evictedFrom.overloaded()
}

func (v *visit) end() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.control = nil
	v.cancel()
	for _, t := range v.taken {
		t.hold.Release()
		t.lane.retry.Served()
	}
}

package swarm

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/host"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// hearing finds when a challenge reached one host's sockets. A lone host begins its work within a
// millisecond of that, but the last of a thousand that share a core begins a tenth of a second later.
//
// It takes the first socket whose newest bytes came after work_at, so it needs the keepers' clock, and
// is wrong if those are other bytes. Use it only with a good clock, and no fault at the challenge.
type hearing struct {
	host.API
	// delay is what the swarm adds between the socket and the host.
	delay time.Duration

	mu        sync.Mutex
	sockets   []net.Conn
	challenge []byte
	heardAt   time.Time
}

// attendTo returns the settings of a host that begins its work when it has heard.
func (h *hearing) attendTo(config host.Config) host.Config {
	planOf := config.Plan
	h.API, config.API = config.API, h
	config.Plan = func(epoch uint64) host.Plan {
		plan := planOf(epoch)
		plan.HeardAt = h.lastHeardAt
		return plan
	}
	return config
}

func (h *hearing) add(socket net.Conn) net.Conn {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sockets = append(h.sockets, socket)
	return socket
}

func (h *hearing) Watch(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	response, err := h.API.Watch(ctx, r)
	if e := response.GetEpoch(); len(e.GetChallenge()) > 0 {
		h.note(e)
	}
	return response, err
}

func (h *hearing) note(e *pb.Epoch) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if bytes.Equal(e.GetChallenge(), h.challenge) {
		return
	}
	h.challenge, h.heardAt = e.GetChallenge(), time.Now()
	for _, socket := range h.sockets {
		since := sinceArrival(socket)
		arrived := time.Now().Add(-since)
		if at := arrived.Add(h.delay); arrived.UnixMilli() >= e.GetWorkAt() && at.Before(h.heardAt) {
			h.heardAt = at
		}
	}
}

// lastHeardAt returns when the newest challenge came.
func (h *hearing) lastHeardAt() time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.heardAt
}

package client

import (
	"context"
	"errors"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// suspectStallAfter is how long a call is overdue before a keeper that answers probes is tested for a stall.
	suspectStallAfter = 2 * time.Second
	// stallLimit is how long that keeper may take over a call that waits for nothing.
	stallLimit = 3 * time.Second
)

var errStalled = errors.New("it gives its status, but answers no other call")

// mayHaveStalled reports whether an attempt should test its endpoint. Relays have tests of their own.
func (a *attempt) mayHaveStalled(due time.Time) bool {
	canLeave := a.client.only == 0 && len(a.client.route.others(a.endpoint)) > 0
	return canLeave && !a.endpoint.relay && !a.stream && time.Since(due) >= suspectStallAfter
}

// stalls reports whether a keeper gives its status promptly while it holds the cheapest of the other calls. One
// that is only slow is slow to do both, and one whose posts queue answers both, so neither is sent a post twice.
func (e *endpoint) stalls(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		_, _ = callPlainly.Watch(e.bind(ctx), new(pb.WatchRequest))
	}()
	select {
	case <-watched:
		return false
	case <-time.After(stallLimit):
	}
	prompt, release := context.WithTimeout(ctx, lateAfter)
	defer release()
	_, err := e.probe(prompt)
	select {
	case <-watched:
		return false
	default:
		return err == nil
	}
}

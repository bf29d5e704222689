package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/wire/hedge"
	"kestrelgrid.example/assay/protocol"
)

// A keeper that has been removed need not say so, and its keys may be a thief's by now.
// So a client takes no keeper's word for the roster: it asks the others too.

const (
	// The first call waits up to confirmLimit for a majority of the keepers, and then until the rest are late.
	confirmLimit = 3 * time.Second
	// reconfirmEvery is how long, at most, a client in use goes without asking one more keeper.
	reconfirmEvery = 10 * time.Minute
)

// confirmation is a cluster's checks of its roster.
type confirmation struct {
	first sync.Once
	// done is closed when calls need no longer wait.
	done   chan struct{}
	nextAt atomic.Pointer[time.Time]
	// forHost is set once a host has watched the record.
	forHost atomic.Bool
}

// confirmRoster returns once the other keepers have had their chance to show a later roster.
func (c *Client) confirmRoster(ctx context.Context) error {
	now, checks := c.cluster.members.Load(), &c.cluster.confirmation
	if c.only != 0 || c.named != 0 || now.relayed() || len(now.direct) == 1 {
		return nil
	}
	checks.first.Do(func() {
		checks.done = make(chan struct{})
		checks.nextAt.Store(new(time.Now().Add(retry.Jitter(reconfirmEvery))))
		c.keepConnections()
		go askAll(now.direct, checks.done)
	})
	if due := checks.nextAt.Load(); time.Now().After(*due) && checks.nextAt.CompareAndSwap(due, new(time.Now().Add(retry.Jitter(reconfirmEvery)))) {
		home := c.route.current()
		others := slices.DeleteFunc(slices.Clone(now.direct), func(e *endpoint) bool { return e == home })
		go others[rand.IntN(len(others))].askForRoster()
	}
	select {
	case <-checks.done:
		return nil
	default:
	}
	select {
	case <-checks.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// keepConnections has the connection to the client's home outlast askAll. For a while, so do those that a host would dial again at once.
func (c *Client) keepConnections() {
	others := c.route.others(c.route.current())
	if !c.cluster.confirmation.forHost.Load() {
		return
	}
	standbys := hedge.Paths(1, 1+len(others)) - 1
	for _, e := range others[:standbys] {
		e.use()
		time.AfterFunc(silenceLimit, e.release)
	}
}

// askAll closes done without the keepers that are slow. What they say later still counts.
func askAll(keepers []*endpoint, done chan<- struct{}) {
	defer close(done)
	answers := make(chan bool, len(keepers))
	for _, e := range keepers {
		go func() { answers <- e.askForRoster() }()
	}
	limit := time.NewTimer(confirmLimit)
	defer limit.Stop()
	missing := protocol.Majority(len(keepers))
	for range keepers {
		select {
		case answered := <-answers:
			if !answered {
				continue
			}
			missing--
			if missing == 0 {
				limit.Reset(hedge.LeastDelay)
			}
		case <-limit.C:
			return
		}
	}
}

func (e *endpoint) askForRoster() (answered bool) {
	err := e.probe(silenceLimit)
	return err == nil || errors.Is(err, errNotReady)
}

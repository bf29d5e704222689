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
	"kestrelgrid.example/assay/internal/wire/schedule"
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
	done chan struct{}
	// answered has the keepers that had answered by then.
	answered atomic.Pointer[[]*endpoint]
	nextAt   atomic.Pointer[time.Time]
	// forHost is set once a host has watched the record.
	forHost atomic.Bool
}

// confirmRoster returns once the other keepers have had their chance to show a later roster.
func (c *Client) confirmRoster(ctx context.Context) error {
	now, checks := c.cluster.members.Load(), &c.cluster.confirmation
	if c.namesKeeper() || c.pinned != nil || now.relayed() || len(now.direct) == 1 {
		return nil
	}
	checks.first.Do(func() {
		checks.done = make(chan struct{})
		checks.nextAt.Store(new(time.Now().Add(retry.Jitter(reconfirmEvery))))
		c.keepConnections()
		go checks.askAll(now.direct)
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

// leaveSilent spares a new client's look-ups and orders the wait for keepers that were late to confirm the roster.
// Hosts stay where they are, since in a crowd any keeper may be that late.
func (c *Client) leaveSilent(ctx context.Context) {
	keepers, checks := c.cluster.members.Load().direct, &c.cluster.confirmation
	isNew := checks.nextAt.Load() == nil
	if !isNew || checks.forHost.Load() || c.confirmRoster(ctx) != nil {
		return
	}
	answered := checks.answered.Load()
	if answered == nil || len(*answered) < protocol.Majority(len(keepers)) {
		return
	}
	var silent []uint64
	for _, e := range keepers {
		if !slices.Contains(*answered, e) {
			silent = append(silent, e.keeper())
		}
	}
	c.Avoid(silent)
}

// keepConnections has the connections of the client's paths outlast askAll.
func (c *Client) keepConnections() {
	c.route.current()
	if c.cluster.confirmation.forHost.Load() {
		c.route.keepSpare()
	}
}

// askAll closes done without the keepers that are slow. What they say later still counts.
func (checks *confirmation) askAll(keepers []*endpoint) {
	defer close(checks.done)
	var answered []*endpoint
	defer checks.answered.Store(&answered)
	// A failure is nil.
	answers := make(chan *endpoint, len(keepers))
	for _, e := range keepers {
		go func() {
			if !e.askForRoster() {
				e = nil
			}
			answers <- e
		}()
	}
	limit := time.NewTimer(confirmLimit)
	defer limit.Stop()
	for range keepers {
		select {
		case e := <-answers:
			if e == nil {
				continue
			}
			answered = append(answered, e)
			if len(answered) == protocol.Majority(len(keepers)) {
				limit.Reset(schedule.LeastDelay)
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

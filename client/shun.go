package client

import (
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/wire/schedule"
)

// Shun keeps the client's calls from some keepers, in place of those named before, directly and through relays.
// It is for keepers that have been caught lying, which must be a minority. At and Via still reach them.
func (c *Client) Shun(keepers []uint64) {
	r := c.route
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shunned, r.members = slices.Clone(keepers), nil
	r.followRoster()
}

// Avoid has the client turn last, for a while, to keepers that the caller has found silent. Their word still counts. Relays make their own choice.
func (c *Client) Avoid(keepers []uint64) {
	silent := slices.DeleteFunc(slices.Clone(c.cluster.members.Load().direct), func(e *endpoint) bool { return !slices.Contains(keepers, e.id) })
	for _, e := range silent {
		e.avoid()
	}
	if choices := c.choices(true); slices.Contains(silent, choices[0]) && len(choices) > 1 && !slices.Contains(silent, choices[1]) {
		c.route.move(choices[0], choices[1])
	}
}

// without is besideHome, but a relay of a host is asked by the second path. So one that hangs or lies does not get both of two questions.
func (c *Client) without(keepers []uint64) (_ *Client, done func()) {
	if !c.route.current().relay || !c.cluster.confirmation.forHost.Load() {
		return c.besideHome(keepers)
	}
	return c.bySecondPath(keepers)
}

// bySecondPath is besideHome for a client whose calls begin at another server than its home, if there is one. That connection is kept.
func (c *Client) bySecondPath(keepers []uint64) (_ *Client, done func()) {
	paths := c.route.keepSpare()
	return c.beginningAt(paths[min(1, len(paths)-1):], keepers)
}

// besideHome returns a client whose calls try each keeper but some, once. The connection to a keeper on which it is done is kept for the next time.
func (c *Client) besideHome(keepers []uint64) (_ *Client, done func()) {
	return c.beginningAt(c.choices(true), keepers)
}

func (c *Client) beginningAt(choices []*endpoint, keepers []uint64) (_ *Client, done func()) {
	others := *c
	first := choices[max(slices.IndexFunc(choices, func(e *endpoint) bool { return !slices.Contains(keepers, e.keeper()) }), 0)]
	others.options.Patience = time.Nanosecond
	others.route = newRoute(c.cluster, c.route.spread, keepers)
	others.route.home = first
	first.use()
	others.route.streamed.Store(c.route.streamed.Load())
	c.route.locked(func() {
		others.route.memory = schedule.Memory{Pace: c.route.memory.Pace, Budget: c.route.memory.Budget}
		c.route.branches[others.route] = true
	})
	return &others, func() {
		c.route.locked(func() { delete(c.route.branches, others.route) })
		last := others.route.current()
		if !last.relay {
			last.kept.Do(last.use)
		}
		last.release()
	}
}

// withoutShunned returns the endpoints that the route may use. The caller holds the lock.
func (r *route) withoutShunned(all []*endpoint) []*endpoint {
	left := slices.DeleteFunc(slices.Clone(all), func(e *endpoint) bool { return slices.Contains(r.shunned, e.keeper()) })
	if len(left) == 0 {
		return all // the roster has shrunk to them
	}
	return left
}

func (r *route) shunnedKeepers() []uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.shunned
}

package client

import (
	"slices"
	"time"
)

// without returns a client whose calls try each keeper but some, once. The connection on which it is done is kept for the next time.
func (c *Client) without(keepers []uint64) (_ *Client, done func()) {
	others := *c
	others.options.Patience = time.Nanosecond
	others.route = &route{cluster: c.cluster, spread: c.route.spread, shunned: keepers}
	home := c.route.current()
	for _, e := range slices.Concat([]*endpoint{home}, c.route.warm(home), c.route.others(home)) {
		if !slices.Contains(keepers, e.keeper()) {
			others.route.move(others.route.current(), e)
			others.route.noteAnswer(e) // so it owes this one no stay
			break
		}
	}
	return &others, func() {
		last := others.route.current()
		if !last.relay {
			last.kept.Do(last.use)
		}
		last.release()
	}
}

package client

import (
	"context"
	"math/rand/v2"
)

// mostOtherRelays is how many relays are asked for a keeper that the client's own says is gone.
// As a rule it is, and each costs a handshake.
const mostOtherRelays = 4

// Via is At for a caller that may not reach the keepers' ports: if the network has relays, its
// calls go through those. A keeper that is not ready then cannot be told from one that is down.
// It can name any keeper of the network file, even one that a later roster has dropped.
func (c *Client) Via(keeper uint64) *Client {
	via := *c
	via.byFile, via.fileOnly, via.pinned = true, false, nil
	if c.cluster.members.Load().relayed() {
		via.named = keeper
	} else {
		via.only, via.named, via.patient = keeper, 0, false
	}
	return &via
}

// askOtherRelays follows one relay's word that a keeper is gone, which no keeper has signed.
// It draws the others anew for each call, and moves to one that brings an answer.
func (c *Client) askOtherRelays(ctx context.Context, denier *endpoint, try func(*endpoint) (bool, error)) error {
	others := c.route.others(denier)
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	for _, e := range others[:min(len(others), mostOtherRelays)] {
		if _, err := try(e); !Retryable(err) {
			if ctx.Err() == nil {
				c.route.move(denier, e)
			}
			return err
		}
	}
	return errKeeperGone
}

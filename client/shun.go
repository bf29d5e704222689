package client

import (
	"math/rand/v2"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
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
	isSilent := func(e *endpoint) bool { return slices.Contains(keepers, e.keeper()) }
	for _, e := range c.cluster.members.Load().direct {
		if isSilent(e) {
			e.avoid()
		}
	}
	home := c.route.current()
	if !isSilent(home) {
		return
	}
	if others := slices.DeleteFunc(c.route.others(home), isSilent); len(others) > 0 {
		c.route.move(home, others[0])
	}
}

// Preferred returns the keepers in the order in which the client would turn to them. Through relays that is random.
func (c *Client) Preferred() (keepers []uint64) {
	home := c.route.current()
	for _, e := range slices.Concat([]*endpoint{home}, c.route.others(home)) {
		if !e.relay {
			keepers = append(keepers, e.id)
		}
	}
	all := c.Keepers()
	for _, i := range rand.Perm(len(all)) {
		if !slices.Contains(keepers, all[i].GetId()) {
			keepers = append(keepers, all[i].GetId())
		}
	}
	return keepers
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

// answerers returns the keepers that may answer an attempt's question, in random order.
func (a *attempt) answerers() []*pb.Keeper {
	only, shunned := max(a.endpoint.keeper(), a.client.named), a.client.route.shunnedKeepers()
	keepers := slices.DeleteFunc(slices.Clone(a.client.Keepers()), func(k *pb.Keeper) bool {
		return only != 0 && k.GetId() != only || only == 0 && slices.Contains(shunned, k.GetId())
	})
	rand.Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
	return keepers
}

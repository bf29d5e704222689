package client

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"
)

// candidate is a keeper as one client sees it at one moment.
type candidate struct {
	*endpoint
	linkState
	// rank is a hash of the client's own, so the clients of a lost keeper spread evenly over the rest.
	rank         uint64
	health       health
	reviewAt     time.Time
	avoidedUntil time.Time
}

// candidates returns the keepers that may be called now, in the client's order of preference.
func (c *Client) candidates() []candidate {
	endpoints := c.cluster.members.Load().endpoints
	all := make([]candidate, len(endpoints))
	for i, e := range endpoints {
		var input [64]byte
		sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(input[:0], e.id), c.options.Spread...))
		all[i] = candidate{
			endpoint: e, linkState: e.state(),
			rank: binary.BigEndian.Uint64(sum[:]), avoidedUntil: c.grades.avoidedUntil(e.id),
		}
		all[i].health, all[i].reviewAt = e.condition()
	}
	slices.SortFunc(all, func(a, b candidate) int {
		return cmp.Or(a.avoidedUntil.Compare(b.avoidedUntil), cmp.Compare(a.rank, b.rank))
	})
	if c.cluster.shared() || mayDial(all) {
		return all
	}
	return slices.DeleteFunc(all, func(k candidate) bool { return !k.open() })
}

// choose returns the best keeper that has not been tried, or nil if none is worth trying.
//
// After an election, the first keeper to answer would get the calls of all
// clients that share the connections. So a call that has found every keeper
// failing starts afresh, from its own first choice.
func (c *Client) choose(tried []*endpoint, afresh bool) *endpoint {
	candidates := c.candidates()
	c.reviewPreferred(candidates)
	// Trying a silent keeper takes seconds, in which the others may elect a leader.
	if slices.ContainsFunc(candidates, func(k candidate) bool { return k.health != silent }) {
		candidates = slices.DeleteFunc(candidates, func(k candidate) bool { return k.health == silent })
	}
	candidates = slices.DeleteFunc(candidates, func(k candidate) bool { return slices.Contains(tried, k.endpoint) })
	switch {
	case len(candidates) == 0:
		return nil
	case afresh:
		return candidates[0].endpoint
	}
	return slices.MinFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.health, b.health) }).endpoint
}

// reviewPreferred probes one keeper that the client would use if it were well, so that clients go back to their own.
func (c *Client) reviewPreferred(candidates []candidate) {
	var preferred []candidate
	switch firstWell := slices.IndexFunc(candidates, func(k candidate) bool { return k.health == well }); {
	case firstWell < 0 && slices.ContainsFunc(candidates, func(k candidate) bool { return k.health == failing }):
		// Calls try the failing ones themselves.
		preferred = slices.DeleteFunc(slices.Clone(candidates), func(k candidate) bool { return k.health != silent })
	case firstWell > 0:
		settled := candidates[firstWell].settled()
		preferred = slices.DeleteFunc(slices.Clone(candidates[:firstWell]), func(k candidate) bool {
			return !k.open() && !settled && !c.cluster.shared()
		})
	}
	if len(preferred) > 0 {
		slices.MinFunc(preferred, func(a, b candidate) int { return a.reviewAt.Compare(b.reviewAt) }).review()
	}
}

// hasBetter reports whether another keeper is well, and has not been found slow.
func (c *Client) hasBetter(e *endpoint) bool {
	return slices.ContainsFunc(c.candidates(), func(k candidate) bool {
		return k.endpoint != e && k.health == well && k.avoidedUntil.IsZero()
	})
}

// hasOther reports whether leaving a keeper leads to one that is not silent, or to a fresh dial.
func (c *Client) hasOther(e *endpoint) bool {
	return slices.ContainsFunc(c.candidates(), func(k candidate) bool {
		return k.endpoint != e && (k.health != silent || !k.open())
	})
}

// connected reports whether any keeper accepts connections.
func (c *Client) connected() bool {
	return slices.ContainsFunc(c.cluster.members.Load().endpoints, func(e *endpoint) bool { return e.state().open() })
}

package client

import (
	"cmp"
	"slices"

	"kestrelgrid.example/assay/protocol"
)

// usualSites is the fewest with which a network outlives the loss of one.
const usualSites = 3

// placement sorts the servers into a ring, by the site that the operator states for each. One without a site is taken to stand alone.
type placement struct {
	at map[*endpoint]int
	// width is the size of the largest site, or half of the ring if that is less.
	width int
}

func (m *members) place() {
	siteOf := func(e *endpoint) string {
		if e.relay {
			return protocol.SiteOfRelay(m.sites, e.id)
		}
		return protocol.SiteOfKeeper(m.sites, e.id)
	}
	ring := slices.Clone(m.endpoints)
	slices.SortFunc(ring, func(a, b *endpoint) int {
		return cmp.Or(cmp.Compare(siteOf(a), siteOf(b)), cmp.Compare(a.address, b.address))
	})
	sizes := map[string]int{}
	m.placed = placement{at: map[*endpoint]int{}}
	for at, e := range ring {
		m.placed.at[e] = at
		if site := siteOf(e); site != "" {
			sizes[site]++
			m.placed.width = min(max(m.placed.width, sizes[site]), len(ring)/2)
		}
	}
}

// isNear reports whether two servers are close enough in the ring to share a site. Each is near
// equally many. So loads stay even, and a small site is not overrun by a large one's hosts.
func (p placement) isNear(a, b *endpoint) bool { return p.apart(a, b) < p.width }

// mayBeNear is isNear for the choice of a host's paths. If no site is stated, the ring goes
// by address and is taken for three equal sites. Where that is wrong, the paths are no worse.
func (p placement) mayBeNear(a, b *endpoint) bool {
	return p.apart(a, b) < cmp.Or(p.width, (len(p.at)+usualSites-1)/usualSites)
}

func (p placement) apart(a, b *endpoint) int {
	steps := max(p.at[a]-p.at[b], p.at[b]-p.at[a])
	return min(steps, len(p.at)-steps)
}

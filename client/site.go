package client

import (
	"cmp"
	"slices"

	"kestrelgrid.example/assay/protocol"
)

// placement has the site that the operator states for each server. One that it lacks is taken to stand alone.
type placement map[*endpoint]string

func (m *members) place() {
	m.placed = placement{}
	for _, e := range m.endpoints {
		site := protocol.SiteOfKeeper(m.sites, e.id)
		if e.relay {
			site = protocol.SiteOfRelay(m.sites, e.id)
		}
		if site != "" {
			m.placed[e] = site
		}
	}
}

// distantFrom returns an order for the others in which those come first that are too far from home to share its site. Sorted
// by site into a ring, each server is distant from equally many. So loads stay even, and a small site is not overrun by a large one's hosts.
func (p placement) distantFrom(home *endpoint, others []*endpoint) func(a, b *endpoint) int {
	ring := append(slices.Clone(others), home)
	slices.SortFunc(ring, func(a, b *endpoint) int { return cmp.Or(cmp.Compare(p[a], p[b]), cmp.Compare(a.id, b.id)) })
	sizes, largest := map[string]int{}, 0
	for _, site := range p {
		sizes[site]++
		largest = max(largest, sizes[site])
	}
	near, at := map[*endpoint]int{}, slices.Index(ring, home)+len(ring)
	for step := 1; step < min(largest, len(ring)/2); step++ {
		near[ring[(at+step)%len(ring)]], near[ring[(at-step)%len(ring)]] = 1, 1
	}
	return func(a, b *endpoint) int { return near[a] - near[b] }
}

// oneOfEachSite returns the first of some endpoints in each site, in their order.
func (p placement) oneOfEachSite(endpoints []*endpoint) (first []*endpoint) {
	seen := map[string]bool{}
	for _, e := range endpoints {
		if site, stated := p[e]; !stated || !seen[site] {
			seen[site], first = true, append(first, e)
		}
	}
	return first
}

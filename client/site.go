package client

import (
	"cmp"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// Addresses are routed over the internet in blocks no smaller than these, so two sites seldom share one.
const siteBits4, siteBits6 = 24, 48

// siteOf returns what the addresses of one site have in common: their block, or their name without its first label.
func siteOf(address string) string {
	name, _, _ := net.SplitHostPort(address) // a bad address fails when it is dialled
	ip, err := netip.ParseAddr(name)
	switch {
	case err != nil:
		_, domain, _ := strings.Cut(name, ".")
		return domain
	case ip.Is4():
		return netip.PrefixFrom(ip, siteBits4).Masked().String()
	}
	return netip.PrefixFrom(ip, siteBits6).Masked().String()
}

// leastSites is how many sites a network needs to outlive the loss of one.
const leastSites = 3

// distantFrom returns an order for the others in which those come first that are too far from home to share its site.
// Sorted by address into a ring, a site's servers are neighbours. Each is distant from equally many, so loads stay even.
func distantFrom(home *endpoint, others []*endpoint) func(a, b *endpoint) int {
	ring, sites, sizes := append(slices.Clone(others), home), map[*endpoint]string{}, map[string]int{}
	for _, e := range ring {
		sites[e] = siteOf(e.address)
		sizes[sites[e]]++
	}
	slices.SortFunc(ring, func(a, b *endpoint) int {
		return cmp.Or(cmp.Compare(sites[a], sites[b]), cmp.Compare(a.address, b.address))
	})
	largest := (len(ring) + leastSites - 1) / leastSites
	if len(sizes) > 1 {
		largest = min(slices.Max(slices.Collect(maps.Values(sizes))), len(ring)/2)
	}
	near, at := map[*endpoint]int{}, slices.Index(ring, home)+len(ring)
	for step := 1; step < largest; step++ {
		near[ring[(at+step)%len(ring)]], near[ring[(at-step)%len(ring)]] = 1, 1
	}
	return func(a, b *endpoint) int { return near[a] - near[b] }
}

// oneOfEachSite returns the first of some endpoints in each site, in their order.
func oneOfEachSite(endpoints []*endpoint) (first []*endpoint) {
	seen := map[string]bool{}
	for _, e := range endpoints {
		if site := siteOf(e.address); !seen[site] {
			seen[site], first = true, append(first, e)
		}
	}
	return first
}

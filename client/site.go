package client

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"

	"kestrelgrid.example/assay/internal/wire/hedge"
)

// Addresses are routed over the internet in blocks no smaller than these, so two sites seldom share one.
const siteBits4, siteBits6 = 24, 48

// siteOf returns what the addresses of one site have in common: their block, or their name without its first label.
func siteOf(address string) string {
	name, _, _ := net.SplitHostPort(address) // a bad address fails when it is dialled
	ip, err := netip.ParseAddr(name)
	if err != nil {
		_, domain, _ := strings.Cut(name, ".")
		return domain
	}
	return blockOf(ip).String()
}

func blockOf(ip netip.Addr) netip.Prefix {
	if ip.Unmap().Is4() {
		return netip.PrefixFrom(ip.Unmap(), siteBits4).Masked()
	}
	return netip.PrefixFrom(ip, siteBits6).Masked()
}

// locate looks a named server's block up, once and in the background.
func (e *endpoint) locate() {
	if e.cluster.lookUp == nil || e.located.Swap(true) {
		return
	}
	name, _, _ := net.SplitHostPort(e.address)
	if net.ParseIP(name) != nil {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), hedge.Limit)
		defer cancel()
		if ips, _ := e.cluster.lookUp(ctx, "ip", name); len(ips) > 0 { // with none, its name alone places it
			e.block.Store(new(blockOf(slices.MinFunc(ips, netip.Addr.Compare))))
		}
	}()
}

// neighbours returns the lowest address in each server's block, or its own, and the size of the largest block that lacks some server.
func neighbours(servers []*endpoint) (lowest map[*endpoint]string, largest int) {
	lowest, blocks := map[*endpoint]string{}, map[netip.Prefix][]*endpoint{}
	for _, e := range servers {
		lowest[e] = e.address
		if block := e.block.Load(); block != nil {
			blocks[*block] = append(blocks[*block], e)
		}
	}
	for _, block := range blocks {
		first := slices.MinFunc(block, func(a, b *endpoint) int { return cmp.Compare(a.address, b.address) })
		for _, e := range block {
			lowest[e] = first.address
		}
		if len(block) < len(servers) {
			largest = max(largest, len(block))
		}
	}
	return lowest, largest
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
	lowest, largestBlock := neighbours(ring)
	slices.SortFunc(ring, func(a, b *endpoint) int {
		return cmp.Or(cmp.Compare(sites[a], sites[b]), cmp.Compare(lowest[a], lowest[b]), cmp.Compare(a.address, b.address))
	})
	largest := max((len(ring)+leastSites-1)/leastSites, min(largestBlock, len(ring)/2))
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

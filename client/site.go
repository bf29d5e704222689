package client

import (
	"net"
	"net/netip"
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

package listen

import (
	"context"
	"net"
	"net/netip"
	"slices"
)

// ownName is what Debian's /etc/hosts makes of the machine's own name.
var ownName = netip.AddrFrom4([4]byte{127, 0, 1, 1})

// At listens at the given address or, if that is empty, at the one under which others know this node.
func At(ctx context.Context, given, listed string) (net.Listener, error) {
	if given == "" {
		given = reachable(listed, func(host string) ([]netip.Addr, error) { return net.DefaultResolver.LookupNetIP(ctx, "ip4", host) })
	}
	return net.Listen("tcp", given)
}

// reachable returns the port on all interfaces for a name that this machine resolves to ownName,
// as that is never where others find it. A name that cannot be resolved is left for the listener to report.
func reachable(listed string, lookUp func(host string) ([]netip.Addr, error)) string {
	host, port, err := net.SplitHostPort(listed)
	if err != nil || net.ParseIP(host) != nil {
		return listed
	}
	found, _ := lookUp(host)
	if slices.ContainsFunc(found, func(a netip.Addr) bool { return a.Unmap() == ownName }) {
		return net.JoinHostPort("", port)
	}
	return listed
}

package listen

import (
	"errors"
	"net/netip"
	"testing"
)

func TestOnlyTheMachinesOwnNameIsServedOnAllInterfaces(t *testing.T) {
	hosts := map[string]string{"k1.example": "::ffff:127.0.1.1", "k2.example": "192.0.2.2", "localhost": "127.0.0.1", "127.0.1.1": "127.0.1.1"}
	lookUp := func(host string) ([]netip.Addr, error) {
		if hosts[host] == "" {
			return nil, errors.New("no such host")
		}
		return []netip.Addr{netip.MustParseAddr(hosts[host])}, nil
	}
	if got := reachable("k1.example:7400", lookUp); got != ":7400" {
		t.Errorf("the machine's own name gives %q", got)
	}
	for _, listed := range []string{"k2.example:7400", "localhost:7400", "127.0.1.1:7400", "unknown.example:7400", ""} {
		if got := reachable(listed, lookUp); got != listed {
			t.Errorf("%q gives %q", listed, got)
		}
	}
}

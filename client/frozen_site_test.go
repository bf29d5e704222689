package client

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

// With 10 of 30 relays frozen, about six of 100,000 hosts have seven of those first in their order.
func TestKnownIssueFrozenServersInARow(t *testing.T) {
	const servers, frozen, hosts, shortWindow = 9, 7, 30_000, 20 * time.Second
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, servers)
		c, preferred := newClient(t, network, mocks, Options{Patience: 10 * time.Minute})
		if err := claim(t, c); err != nil {
			t.Fatal(err)
		}
		c.cluster.seeker.hosts.Store(hosts)
		for _, m := range preferred[:frozen] {
			m.paused.Store(true)
		}
		began := time.Now()
		if err := claim(t, c); err != nil {
			t.Fatal(err)
		}
		knownbug.Want(t, time.Since(began) < shortWindow, "the post took %v", time.Since(began))
	})
}

package admit

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

// After a restart each host is a stranger until its last call, which shows its presence. The relay has one core, and nothing else to do.
func TestKnownIssueARestartedRelayThrottlesItsHostsOnAnIdleCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const addresses, hosts, calls, work = 50, 500, 4, 2500 * time.Microsecond
		m, start := NewMemory(capacity), time.Now()
		m.cores = coreShare
		var returning sync.WaitGroup
		for i := range hosts {
			returning.Go(func() {
				c := m.Connect(fmt.Sprint(i%addresses), nil)
				for range calls {
					c.Charge(work)
					if err := c.Wait(t.Context()); err != nil {
						t.Error(err)
					}
				}
			})
		}
		returning.Wait()
		took, needed := time.Since(start), hosts*calls*work
		knownbug.Want(t, took < 2*needed, "its hosts were back after %v, for %v of work", took, needed)
	})
}

func TestKnownIssueOneHostTakesAllKnownHostsRoom(t *testing.T) {
	m := NewMemory(capacity)
	for range capacity / keyRoom {
		c := m.Connect("one address", nil)
		c.Recognize(Key{1})
		fill(c)
	}
	knownbug.Want(t, m.used[KnownHosts] <= keyRoom, "one key holds %d of the %d bytes for known hosts", m.used[KnownHosts], m.size[KnownHosts])
}

package admit

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAKeyHasOneRoomOnAnyNumberOfConnections(t *testing.T) {
	for _, closes := range []bool{false, true} {
		m := NewMemory(capacity)
		for range capacity / keyRoom {
			c := m.Connect("one address", nil)
			c.Recognize(Key{1})
			fill(c)
			if closes {
				c.Close() // its calls have yet to end
			}
		}
		if m.used[KnownHosts] != keyRoom {
			t.Errorf("one key holds %d of the %d bytes for known hosts", m.used[KnownHosts], m.size[KnownHosts])
		}
	}
}

func TestARelayHasOneRoomOnAnyNumberOfConnections(t *testing.T) {
	const large = relayKeys * keyRoom
	m := NewMemory(100 * large)
	for range 20 {
		c := m.Connect("relay", nil)
		c.RecognizeRelay(Key{1})
		c.NewHold().Grow(large)
	}
	if m.used[KnownHosts] != relayConnections*large {
		t.Errorf("one relay holds %d of the %d bytes for known hosts", m.used[KnownHosts], m.size[KnownHosts])
	}
}

func TestOneCallMayTakeTheRoomOfAllKeysOfItsConnection(t *testing.T) {
	m := NewMemory(capacity)
	c := m.Connect("proxy", nil)
	for key := range byte(3) {
		c.Recognize(Key{key})
	}
	for range 2 {
		h := c.NewHold()
		if h.Grow(3 * keyRoom); m.used[KnownHosts] != 3*keyRoom {
			t.Errorf("three keys hold %d bytes", m.used[KnownHosts])
		}
		h.Release()
	}
}

func TestAKeyKeepsItsDebtOnANewConnection(t *testing.T) {
	for _, closes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const work, calls = 400 * time.Millisecond, 50
			m, start := NewMemory(capacity), time.Now()
			m.cores = 1
			var c *Client
			for range calls {
				if closes && c != nil {
					c.Close()
				}
				c = m.Connect("one address", nil)
				c.Recognize(Key{1})
				c.Charge(work)
			}
			_ = c.Wait(t.Context())
			if took := time.Since(start); took != calls*work-burstTime {
				t.Errorf("a key with one core got %v of work in %v", calls*work, took)
			}
			c.Close()
			time.Sleep(2 * burstTime)
			if m.KnownKeys() != 0 || len(m.byKey) != 0 {
				t.Errorf("%d keys are connected, and %d remembered", m.KnownKeys(), len(m.byKey))
			}
		})
	}
}

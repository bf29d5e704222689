package admit

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	capacity = 256 << 20
	call     = 32 << 10
)

// fill takes calls until one is refused.
func fill(c *Client) (holds []*Hold) {
	for {
		h := c.NewHold()
		if !h.Grow(call) {
			return holds
		}
		holds = append(holds, h)
	}
}

func TestGreedyAddressesLeaveRoomForOthersAndNoneIsEvicted(t *testing.T) {
	m := NewMemory(capacity)
	for i := range 30 {
		for range 300 {
			fill(m.Connect(fmt.Sprint("greedy-", i), func() { t.Error("a client that had not stalled was evicted") }))
		}
	}
	m.EvictStalled()
	if got := len(fill(m.Connect("honest", nil))); got < 4 {
		t.Errorf("another address got only %d calls", got)
	}
	if full := m.Fullness(Shared); full > 0.98 {
		t.Errorf("30 addresses filled %.3f of the shared pool", full)
	}
}

func TestOneLargeCallLeavesRoomForTheOtherConnectionsOfItsAddress(t *testing.T) {
	const shared, large, scrape = capacity / 4, capacity / 8, 1 << 20
	m := NewMemory(capacity)
	uploader := m.Connect("a", nil)
	if !uploader.NewHold().Grow(large) {
		t.Fatal("an empty pool refused a call of half its size")
	}
	if uploader.NewHold().Grow(scrape) || m.Connect("a", nil).NewHold().Grow(large*3/4) {
		t.Error("an address that is over its share got more for the same connection, or a second large call")
	}
	if !m.Connect("a", nil).NewHold().Grow(scrape) {
		t.Error("another connection of the address got no room")
	}
	for range 100 {
		fill(m.Connect("a", nil))
	}
	// That is what it could take if the large call came last.
	if held := m.used[Shared]; held > large+shared*38/100 {
		t.Errorf("one address holds %d of %d bytes", held, shared)
	}
}

func TestNoNumberOfStrangersTakesAKnownKeysRoom(t *testing.T) {
	m := NewMemory(capacity)
	first, second := m.Connect("a", nil), m.Connect("a", nil)
	for i := range 3000 {
		fill(m.Connect(fmt.Sprint(i), nil))
	}
	if got := len(fill(first)); got != 0 || m.Used() > capacity {
		t.Fatalf("strangers hold %d bytes, and left %d calls", m.Used(), got)
	}
	first.Recognize(Key{1})
	holds := fill(first)
	if len(holds) != keyRoom/call {
		t.Errorf("a known key got %d calls", len(holds))
	}
	second.Recognize(Key{1})
	if got := len(fill(second)); got != 0 {
		t.Errorf("a key whose room is taken got %d more calls on another connection", got)
	}
	for _, h := range holds {
		h.Release()
	}
	if first.known.Load() != 0 || len(fill(second)) != keyRoom/call {
		t.Error("a key's room did not move to its latest connection")
	}
}

func TestOnlyAStalledClientIsEvictedAndOnlyForWantOfRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, evicted := NewMemory(capacity), ""
		connect := func(name string) *Client { return m.Connect(name, func() { evicted += name }) }
		for _, h := range fill(connect("stalled")) {
			h.AwaitClient()
		}
		time.Sleep(2 * StallTime)
		m.EvictStalled()
		if evicted != "" {
			t.Fatalf("with room to spare, %s was evicted", evicted)
		}
		for _, h := range fill(connect("slow")) {
			h.AwaitClient()
		}
		fill(connect("waiting"))
		time.Sleep(StallTime / 2)
		m.EvictStalled()
		if evicted != "stalled" {
			t.Errorf("it evicted %q", evicted)
		}
	})
}

func TestMemoryForgetsEverythingInAnyOrder(t *testing.T) {
	m, random := NewMemory(capacity), rand.New(rand.NewPCG(1, 2))
	var ends []func()
	for range 300 {
		c := m.Connect(fmt.Sprint(random.IntN(20)), nil)
		c.Recognize(Key{byte(random.IntN(100))})
		ends = append(ends, c.Close, c.Close)
		for range random.IntN(30) {
			h := c.NewHold()
			h.Grow(random.Int64N(keyRoom / 2))
			h.GrowToRefuse(call)
			ends = append(ends, h.Release)
		}
		if m.Used() > capacity {
			t.Fatalf("%d bytes are held", m.Used())
		}
	}
	random.Shuffle(len(ends), func(i, j int) { ends[i], ends[j] = ends[j], ends[i] })
	for _, end := range ends {
		end()
	}
	if m.Used() != 0 || len(m.addresses)+len(m.byKey)+m.holds.Len() != 0 {
		t.Errorf("%d bytes, %d addresses, %d keys and %d holds are left", m.Used(), len(m.addresses), len(m.byKey), m.holds.Len())
	}
}

// Each upload comes from an address of its own, and takes 4 s.
func TestSlowUploadsStillFinishAtFourTimesTheLoad(t *testing.T) {
	finished := func(offered int) (rate int64) {
		synctest.Test(t, func(*testing.T) {
			const seconds, uploadTime = 16, 4 * time.Second
			m := NewMemory(capacity)
			var done atomic.Int64
			var uploads sync.WaitGroup
			for i := range offered * seconds {
				time.Sleep(time.Second / time.Duration(offered))
				var evicted atomic.Bool
				h := m.Connect(fmt.Sprint(i), func() { evicted.Store(true) }).NewHold()
				m.EvictStalled()
				if h.Grow(8 * call) {
					h.AwaitClient()
					uploads.Go(func() {
						time.Sleep(uploadTime)
						h.Release()
						if !evicted.Load() {
							done.Add(1)
						}
					})
				}
			}
			uploads.Wait()
			rate = done.Load() / seconds
		})
		return rate
	}
	peak := finished(64)
	for _, offered := range []int{128, 256} {
		if got := finished(offered); got < peak*9/10 || peak < 60 {
			t.Errorf("offered %d a second, %d finish, of a peak of %d", offered, got, peak)
		}
	}
}

func TestAnAddressGetsItsShareOfTheCoresHoweverManyConnectionsItOpens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const work, span = time.Millisecond, 10 * time.Second
		m, end := NewMemory(capacity), time.Now().Add(span)
		m.cores = 0.5
		m.idle.exist = func() bool { return false }
		var calls atomic.Int64
		var flood sync.WaitGroup
		for range 100 {
			flood.Go(func() {
				for time.Now().Before(end) {
					c := m.Connect("noisy", nil)
					_ = c.Wait(t.Context())
					c.Charge(work)
					c.Close()
					calls.Add(1)
				}
			})
		}
		time.Sleep(span / 2)
		known, other := m.Connect("noisy", nil), m.Connect("other", nil)
		known.Recognize(Key{1})
		before := time.Now()
		if known.Wait(t.Context()) != nil || other.Wait(t.Context()) != nil || time.Since(before) > 0 {
			t.Error("a known host or another address waited for the flood")
		}
		flood.Wait()
		if cores := float64(calls.Load()) * float64(work) / float64(span); cores < 0.45 || cores > 0.55 {
			t.Errorf("the flood took %.2f cores", cores)
		}
	})
}

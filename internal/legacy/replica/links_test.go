package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
)

// uplinks limits what each keeper sends. Its busy connections share that equally, and urgent messages are free.
type uplinks struct {
	*cluster
	bytesAMs int
	queues   map[[2]uint64][]sending // by sender and receiver
}

type sending struct {
	Message
	left int
}

func (u *uplinks) take(m Message) bool {
	if !m.Urgent() {
		pair := [2]uint64{m.From, m.To}
		u.queues[pair] = append(u.queues[pair], sending{m, len(must(m.Encode()))})
	}
	return !m.Urgent()
}

// send does one millisecond's sending.
func (u *uplinks) send(from uint64) {
	const packetBytes = 1000
	for budget, busy := u.bytesAMs, true; budget > 0 && busy; {
		busy = false
		for _, to := range u.ids {
			pair := [2]uint64{from, to}
			queue := u.queues[pair]
			if len(queue) == 0 || u.keepers[to].Node == nil {
				continue
			}
			size := min(queue[0].left, packetBytes)
			queue[0].left -= size
			budget, busy = budget-size, true
			if queue[0].left == 0 {
				u.flying = append(u.flying, flight{queue[0].Message, u.nowMs + u.delayMs})
				queue[0], u.queues[pair] = sending{}, queue[1:]
			}
		}
	}
}

// burst is a Machine's view of BenchmarkLinks. It proposes as a real keeper does.
type burst struct {
	*cluster
	left      map[uint64]int // large proposals that each keeper has yet to make
	offers    []*offer
	smallMs   []int64
	loggedMB  float64
	lastStamp int64
	gapMs     int64
}

type offer struct {
	via, sentTo       uint64
	data              []byte
	offeredMs, sentMs int64
	done              bool
}

const (
	burstEntryBytes = 256 << 10
	burstEntries    = 250_000_000 / burstEntryBytes
	burstUnderWay   = 128 // entries of one keeper
	burstPatienceMs = 4000
)

func (b *burst) offer(via uint64, size int) {
	o := &offer{via: via, data: make([]byte, size), offeredMs: b.nowMs}
	binary.BigEndian.PutUint64(o.data, uint64(len(b.offers)))
	b.offers = append(b.offers, o)
}

// step makes a keeper's proposals, and reports whether it still has large ones to see applied.
func (b *burst) step(via uint64) bool {
	k, underWay := b.keepers[via], 0
	for _, o := range b.offers {
		if o.via != via || o.done {
			continue
		}
		underWay += len(o.data) / burstEntryBytes
		if (o.sentTo != k.leader || b.nowMs-o.sentMs > burstPatienceMs) && k.Propose(o.data) == nil {
			o.sentTo, o.sentMs = k.leader, b.nowMs
		}
	}
	for ; underWay < burstUnderWay && b.left[via] > 0; underWay++ {
		b.left[via]--
		b.offer(via, burstEntryBytes)
	}
	if b.nowMs%20 == 0 {
		b.offer(via, 200)
	}
	return underWay > 0
}

func (b *burst) applied(id uint64, e consensus.Entry) {
	if o := b.offers[binary.BigEndian.Uint64(e.Data)]; o.via == id && !o.done {
		o.done = true
		if len(o.data) < burstEntryBytes {
			b.smallMs = append(b.smallMs, b.nowMs-o.offeredMs)
		}
		o.data = nil
	}
	if id == 2 {
		b.loggedMB += float64(len(e.Data)) / 1e6
		b.gapMs, b.lastStamp = max(b.gapMs, e.Stamp-b.lastStamp), e.Stamp
	}
}

// BenchmarkLinks logs 250 MB among five keepers that are 80 ms apart, in virtual
// time. Only the links take time, so it shows what the protocol itself allows.
func BenchmarkLinks(bench *testing.B) {
	for _, s := range []struct {
		name      string
		mbit      int
		proposers []uint64
		killed    uint64 // after a second
	}{
		{"all", 1000, idsUpTo(5), 0},
		{"followers", 1000, idsUpTo(5)[1:], 0},
		{"leader-dies", 1000, idsUpTo(5)[1:], 1},
		{"follower-dies", 1000, idsUpTo(5), 5},
		{"all", 200, idsUpTo(5), 0},
	} {
		bench.Run(fmt.Sprintf("%s/%dMbit", s.name, s.mbit), func(bench *testing.B) {
			for bench.Loop() {
				playBurst(bench, s.mbit, s.proposers, s.killed)
			}
		})
	}
}

func playBurst(bench *testing.B, mbit int, proposers []uint64, killed uint64) {
	c := running(bench, 5)
	c.delayMs = 40
	c.run(5 * time.Second)
	links := &uplinks{c, mbit * 1000 / 8, map[[2]uint64][]sending{}}
	b := &burst{cluster: c, left: map[uint64]int{}, lastStamp: epochMs + c.nowMs}
	c.divert = links.take
	for _, id := range proposers {
		b.left[id] = burstEntries / len(proposers)
	}
	for id, k := range c.keepers {
		k.applyMs = func(e consensus.Entry) int64 {
			b.applied(id, e)
			return 0
		}
	}
	began := c.nowMs
	for busy := true; busy && c.nowMs-began < 120_000; c.run(time.Millisecond) {
		if c.nowMs-began == 1000 && killed != 0 {
			c.stop(killed)
		}
		busy = false
		for _, id := range c.ids {
			if c.keepers[id].Node != nil {
				links.send(id)
				busy = slices.Contains(proposers, id) && b.step(id) || busy
			}
		}
	}
	slices.Sort(b.smallMs)
	bench.ReportMetric(0, "ns/op")
	bench.ReportMetric(float64(c.nowMs-began), "burst-ms")
	bench.ReportMetric(float64(b.smallMs[len(b.smallMs)*99/100]), "small-p99-ms")
	bench.ReportMetric(float64(b.gapMs), "gap-ms")
	bench.ReportMetric(b.loggedMB, "logged-MB")
}

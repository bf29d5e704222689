package replica

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/support/testmode"
)

// throttle lets a keeper's bulk lanes to another carry so many bytes a second, in order, and counts the snapshots among them.
type throttle struct {
	c           *cluster
	to          uint64
	bytesSecond int64
	freeMs      int64
	snapshots   int
}

func (l *throttle) divert(m Message) bool {
	if m.To != l.to || m.From != l.c.keepers[m.From].leader || m.Urgent() {
		return false
	}
	if m.raft.GetType() == pb.MsgSnap {
		l.snapshots++
	}
	l.freeMs = max(l.freeMs, l.c.nowMs) + int64(len(must(m.Encode())))*1000/l.bytesSecond
	l.c.flying = append(l.c.flying, flight{m, l.freeMs})
	return true
}

// needingASnapshot returns keepers of which the third has lost its disk, and a snapshot of the given size.
func needingASnapshot(t *testing.T, size int) *cluster {
	c := running(t, 3)
	c.commit(1)
	c.run(time.Second)
	index, state := c.keepers[1].journal.snapshot()
	c.compact(index, append(state, make([]byte, size)...))
	c.run(time.Second)
	c.wipe(3)
	return c
}

func TestARefillOverASlowLinkSendsItsSnapshotOnce(t *testing.T) {
	c := needingASnapshot(t, 1<<20)
	link := &throttle{c: c, to: 3, bytesSecond: 50 << 10}
	c.divert = link.divert
	for range 4 * 40 {
		c.keepers[3].Arriving(1)
		c.propose(1, "y")
		c.run(230 * time.Millisecond)
	}
	if s := c.keepers[3].Status(); s.Recovering || link.snapshots != 1 {
		t.Errorf("after twice the time that one takes, %d snapshots were sent, and the keeper has %+v", link.snapshots, s)
	}
}

func TestASnapshotThatIsLostIsSentAgain(t *testing.T) {
	c := needingASnapshot(t, 1)
	lost := 0
	c.divert = func(m Message) bool {
		lose := m.raft.GetType() == pb.MsgSnap && lost < 3
		if lose {
			lost++
		}
		return lose
	}
	if c.settle(); lost != 3 {
		t.Errorf("%d snapshots were lost", lost)
	}
}

func TestKeepersWithVerySlowDisksElectOnceAndKeepTheirLeader(t *testing.T) {
	testmode.Full(t)
	slowed := map[string]func(c *cluster) []uint64{
		"the leader dies":          func(c *cluster) []uint64 { c.stop(1); return c.ids },
		"all restart":              func(c *cluster) []uint64 { c.start(c.ids...); return c.ids },
		"all stay up":              func(c *cluster) []uint64 { return c.ids },
		"only a candidate is slow": func(c *cluster) []uint64 { c.stop(1); return c.ids[:len(c.ids)-1] },
		"only voters are slow":     func(c *cluster) []uint64 { c.stop(1); return c.ids[2:] },
	}
	for name, strike := range slowed {
		for _, keepers := range []int{3, 5} {
			for _, write := range []time.Duration{5 * time.Second, 10100 * time.Millisecond, 30 * time.Second} {
				t.Run(fmt.Sprint(name, ", ", keepers, " keepers, ", write), func(t *testing.T) {
					c := running(t, keepers)
					before := c.keepers[2].Status()
					for _, id := range strike(c) {
						c.keepers[id].writeMs = write.Milliseconds()
					}
					for range 12 * write / time.Second {
						c.propose(2, "x")
						c.run(time.Second)
					}
					if after := c.keepers[2].Status(); after.Term > before.Term+2 || !c.keepers[2].journal.has("x") {
						t.Errorf("in the time of 12 writes, %+v became %+v", before, after)
					}
				})
			}
		}
	}
}

func TestALeaderWhoseDiskHangsResignsThoughTheOthersAreSlow(t *testing.T) {
	c := running(t, 3)
	c.keepers[1].stalled, c.keepers[2].writeMs, c.keepers[3].writeMs = true, 3000, 3000
	for range 60 {
		c.propose(2, "x")
		c.run(time.Second)
	}
	if !c.leads(2) && !c.leads(3) {
		t.Errorf("keeper 2 has %+v", c.keepers[2].Status())
	}
}

func TestNoKeeperLagsForADiskThatIsAsQuickAsMost(t *testing.T) {
	c := running(t, 5)
	for _, id := range []uint64{3, 4, 5} { // their writes end at different times
		c.keepers[id].writeMs = 6000
		c.load(2500 * time.Millisecond)
	}
	c.load(20 * time.Second)
	if lagged, _ := c.load(time.Minute); len(lagged) > 0 {
		t.Errorf("these lagged: %v", lagged)
	}
}

package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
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
	if lagged := c.load(time.Minute); len(lagged) > 0 {
		t.Errorf("these lagged: %v", lagged)
	}
}

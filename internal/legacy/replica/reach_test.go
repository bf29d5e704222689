package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// delay holds back the messages that match, and is a cluster's divert.
func (c *cluster) delay(ms int64, matches func(Message) bool) func(Message) bool {
	return func(m Message) bool {
		if matches(m) {
			c.flying = append(c.flying, flight{m, c.nowMs + ms})
		}
		return matches(m)
	}
}

// slowDown lets the delay of the messages that match grow so gently that no timeout notices.
func (c *cluster) slowDown(toMs int64, matches func(Message) bool) {
	for ms := int64(0); ms <= toMs; ms += 50 {
		c.divert = c.delay(ms, matches)
		c.run(250 * time.Millisecond)
	}
}

func TestAFollowerThatCannotCallTheLeaderLags(t *testing.T) {
	c := running(t, 5)
	c.divert = func(m Message) bool { return m.From == 2 && m.To == 1 }
	first := c.load(10 * time.Second)
	if s := c.keepers[2].Status(); len(first) != 1 || !s.Lagging || s.Waiting != lagLeaderLink || !c.leads(1) {
		t.Errorf("these lagged: %v; keeper 2 has %+v", first, s)
	}
}

func TestFollowersThatReachOnlyTheLeaderSendTheirHostsThere(t *testing.T) {
	c := running(t, 5)
	c.divert = func(m Message) bool { return m.From != 1 && m.To != 1 }
	c.run(10 * time.Second)
	if c.commit(1); !slices.Equal(c.lagging(), []uint64{2, 3, 4, 5}) || c.keepers[1].Status().Waiting != "" {
		t.Errorf("keepers %v lag, and the leader has %+v", c.lagging(), c.keepers[1].Status())
	}
}

func TestALongMessageThatIsStillArrivingIsNoJam(t *testing.T) {
	c := running(t, 3)
	c.divert = func(m Message) bool { return m.From == 2 && !m.Urgent() }
	for range 20 {
		c.keepers[1].Arriving(2)
		c.keepers[3].Arriving(2)
		if first := c.load(time.Second); len(first) > 0 {
			t.Fatalf("these lagged: %v", first)
		}
	}
}

func TestSlowLinksEverywhereTakeNobodyOut(t *testing.T) {
	c := running(t, 5)
	term := c.keepers[1].Status().Term
	c.slowDown(700, func(Message) bool { return true })
	if first := c.load(15 * time.Second); len(first) > 0 || c.keepers[1].Status().Term != term {
		t.Errorf("these lagged: %v; keeper 1 has %+v", first, c.keepers[1].Status())
	}
}

func isAppend(m Message) bool { return m.raft.GetType() == pb.MsgApp }

func TestALeaderThatCommitsNothingResignsThoughItsLinksSeemSound(t *testing.T) {
	c := running(t, 5)
	c.divert = func(m Message) bool { return m.From == 1 && isAppend(m) }
	if c.commit(2); c.leads(1) {
		t.Error("keeper 1 still leads")
	}
}

func TestALeaderWhoseEntriesOnlyTrickleResigns(t *testing.T) {
	const appendMs = 2000
	c := running(t, 3)
	dueMs := map[uint64]int64{}
	c.divert = func(m Message) bool {
		slow := m.From == 1 && isAppend(m)
		if slow {
			dueMs[m.To] = max(dueMs[m.To], c.nowMs) + appendMs*int64(len(m.raft.GetEntries()))
			c.flying = append(c.flying, flight{m, dueMs[m.To]})
		}
		return slow
	}
	if c.load(15 * time.Second); c.leads(1) {
		t.Error("keeper 1 still leads")
	}
}

func TestALeaderWaitsForTheSnapshotThatItsQuorumNeeds(t *testing.T) {
	c := running(t, 3)
	c.partition([]uint64{3})
	c.load(2 * time.Second)
	c.commit(1)
	c.compact(c.keepers[1].journal.snapshot())
	c.run(time.Second)
	term := c.keepers[1].Status().Term
	c.stop(2)
	c.partition()
	c.divert = func(m Message) bool { return m.raft.GetType() == pb.MsgSnap }
	c.keepers[3].snapshots.installing++
	if c.load(20 * time.Second); c.keepers[1].Status().Term != term || c.keepers[1].lagMs() < stalledMs {
		t.Errorf("keeper 1 has %+v, after term %d", c.keepers[1].Status(), term)
	}
}

func TestLeadersStopResigningWhenEveryCommitIsSlow(t *testing.T) {
	testmode.Full(t)
	c := running(t, 3)
	c.divert = c.delay(7000, func(m Message) bool { return m.raft.GetType() == pb.MsgAppResp })
	statusAfter := func(d time.Duration) consensus.Status {
		for range d / time.Second {
			c.propose(1, "x")
			c.run(time.Second)
		}
		return c.keepers[1].Status()
	}
	before := statusAfter(30 * time.Second)
	if after := statusAfter(20 * time.Second); after.Term != before.Term || after.Commit == before.Commit {
		t.Errorf("%+v became %+v", before, after)
	}
}

func TestFollowersAreNotReadyUnderALeaderThatCommitsNothing(t *testing.T) {
	c := running(t, 3)
	c.keepers[1].tenure.doublings, c.keepers[1].tenure.resignedTick = maxDoublings, c.keepers[1].ticks
	c.divert = func(m Message) bool { return isAppend(m) || m.kind == kindPlea } // with a plea, it would be deposed by then
	c.load(8 * time.Second)
	if waiting := c.keepers[2].Status().Waiting; !strings.Contains(waiting, "keeper 1, commits nothing") {
		t.Errorf("keeper 2 says %q", waiting)
	}
}

func TestAFollowersSlowCopiesDoNotHoldUpTheLog(t *testing.T) {
	testmode.Full(t)
	c := naming(t, 5)
	var longestMs int64
	for delayMs := int64(0); delayMs <= 1500; delayMs += 50 {
		c.divert = c.delay(delayMs, func(m Message) bool { return m.kind == kindCopy && m.To != 1 })
		c.propose(2, large(time.Duration(delayMs).String()))
		start := c.nowMs
		c.commit(1)
		longestMs = max(longestMs, c.nowMs-start)
	}
	if longestMs > maxLagMs {
		t.Errorf("a small proposal waited for %d ms of virtual time", longestMs)
	}
}

func TestLastingSlowPathsBetweenFollowersDoNotHoldUpTheLog(t *testing.T) {
	testmode.Full(t)
	const lengthMs, gap = 35_000, 500 * time.Millisecond
	c := naming(t, 5)
	c.slowDown(1500, func(m Message) bool { return m.From == 2 && m.To != 1 || m.To == 2 && m.From != 1 })
	var names []string
	for endMs := c.nowMs + lengthMs; c.nowMs < endMs; c.run(gap) {
		start := c.nowMs
		names = append(names, fmt.Sprint(start))
		c.propose(2, large(fmt.Sprint(start)))
		c.run(10 * time.Millisecond) // so that the leader has the large one first
		c.commit(1)
		if waitedMs := c.nowMs - start; waitedMs > maxLagMs {
			t.Fatalf("a small proposal waited for %d ms of virtual time", waitedMs)
		}
	}
	c.expectEverywhere(names...)
}

func TestADeafFollowerDoesNotKeepTheLeaderFromDiscardingItsLog(t *testing.T) {
	c := running(t, 3)
	c.divert = func(m Message) bool { return m.To == 2 }
	c.load(5 * time.Second)
	leader := c.keepers[1]
	leader.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State != tracker.StateReplicate {
			t.Fatalf("Raft has given keeper %d up by itself", id)
		}
	})
	if index := c.commit(3).Index; leader.neededBy(index) != index {
		t.Errorf("the leader keeps the entries from %d to %d", leader.neededBy(index), index)
	}
	index, state := leader.journal.snapshot()
	c.compact(index, state)
	c.run(time.Second)
	if first := must(leader.cfg.Log.FirstIndex()); first <= index || !c.leads(1) {
		t.Errorf("after a snapshot at %d, keeper 1's log begins at %d, and it has %+v", index, first, leader.Status())
	}
}

func TestKeepersThatRestartAmongWrongClocksLearnRecordTime(t *testing.T) {
	for _, skewMs := range []int64{2000, -2000, 3_600_000} {
		c := running(t, 5)
		c.run(time.Second)
		c.stop(3)
		c.keepers[4].skewMs, c.keepers[5].skewMs = skewMs, skewMs
		for _, id := range []uint64{1, 5, 2, 4, 1} {
			k := c.keepers[id]
			c.start(id)
			c.until("the keeper to serve", func() bool { return k.Status().Waiting == "" })
			if offMs := k.Now() - epochMs - c.nowMs; max(offMs, -offMs) > 5 {
				t.Errorf("keeper %d serves a time that is off by %d ms", id, offMs)
			}
			c.campaign(id)
			c.expectTrueStamp(id)
		}
	}
}

func TestAKeeperThatCannotKnowTheTimeNeverServesIt(t *testing.T) {
	c := running(t, 5)
	c.run(time.Second)
	// Keeper 5 hears no clock but the leader's and its own.
	c.keepers[5].skewMs = 3_600_000
	c.divert = func(m Message) bool { return m.To == 5 && m.From != 1 }
	c.start(5)
	c.until("keeper 5 to catch up", func() bool { return !c.keepers[5].Status().Recovering })
	if s := c.keepers[5].Status(); !s.Lagging || s.Waiting != lagNoTime {
		t.Errorf("keeper 5 has %+v", s)
	}
}

func TestKeepersThatAllLackTheTimeServeNone(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.keepers[2].skewMs = 3_600_000
	if c.settle(); !slices.Equal(c.lagging(), c.ids) {
		t.Errorf("only keepers %v lag", c.lagging())
	}
}

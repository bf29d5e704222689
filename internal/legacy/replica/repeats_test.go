package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
)

// delayBulk has the messages on the bulk lanes take that long, and shows them to see.
func (c *cluster) delayBulk(delayMs int64, see func(Message)) {
	c.divert = func(m Message) bool {
		if !m.Urgent() {
			see(m)
			c.flying = append(c.flying, flight{m, c.nowMs + delayMs})
		}
		return !m.Urgent()
	}
}

func TestAFollowersProposalThatIsOnlySlowIsLoggedOnce(t *testing.T) {
	c := naming(t, 3)
	before := c.keepers[1].chain.last()
	c.delayBulk(1500, func(Message) {})
	for range 5 {
		c.propose(2, "a follower's")
		c.run(200 * time.Millisecond)
	}
	if logged := c.keepers[1].chain.last() - before; logged != 1 {
		t.Errorf("it took %d entries", logged)
	}
}

func TestANewLeaderDoesNotRepeatItsEntriesAtEachHeartbeat(t *testing.T) {
	c := naming(t, 3)
	sent := 0
	c.delayBulk(1000, func(m Message) {
		if m.To == 3 {
			sent += len(m.raft.GetEntries())
		}
	})
	c.campaign(2)
	c.propose(2, "x")
	c.until("a commit", func() bool { return c.keepers[3].journal.has("x") })
	if sent > 3 { // Raft sends the second again once it has the answer to the first
		t.Errorf("for its empty entry and one more, it sent a follower %d", sent)
	}
}

func TestReadsAddNoAppendsToASlowLink(t *testing.T) {
	c := naming(t, 3)
	appends := 0
	c.delayBulk(2000, func(m Message) {
		if m.To == 3 && m.raft.GetType() == pb.MsgApp {
			appends++
		}
	})
	c.propose(1, "x")
	for range 100 {
		must(c.keepers[2].Read())
		c.run(10 * time.Millisecond)
	}
	if most := 1 + int(ticksASecond)/heartbeatTicks; appends > most {
		t.Errorf("a follower was sent %d appends in a second, want at most %d", appends, most)
	}
}

func TestASlowLeaderIsNotAskedForCopiesThatAreAsSlow(t *testing.T) {
	c := naming(t, 5)
	c.delayMs = 200
	c.run(time.Second)
	sent := c.countSent(func(m Message) bool {
		slow := m.kind == kindCopy && m.To != 1
		if slow {
			c.flying = append(c.flying, flight{m, c.nowMs + 1500})
		}
		return slow
	})
	c.propose(2, large("a"))
	c.expectEverywhere("a")
	if sent[1] > largeBytes/2 {
		t.Errorf("the leader sent %d bytes", sent[1])
	}
}

func TestReadsAskOnlyAMajorityAndOutlastItsLoss(t *testing.T) {
	c := naming(t, 5)
	heartbeats := 0
	c.divert = func(m Message) bool {
		if m.raft.GetType() == pb.MsgHeartbeat {
			heartbeats++
		}
		return false
	}
	read := func() (tookMs int64) {
		startMs, number := c.nowMs, must(c.keepers[1].Read())
		c.until("the read", func() bool { return c.keepers[1].out.ReadsDone >= number })
		return c.nowMs - startMs
	}
	const reads = 200
	for range reads {
		read()
	}
	if heartbeats > reads*5/2 {
		t.Errorf("%d reads took %d heartbeats", reads, heartbeats)
	}
	for _, pair := range [][]uint64{{2, 3}, {4, 5}} {
		c.partition(pair)
		var lostMs int64
		for range reads {
			lostMs += max(read()-4, 0)
		}
		if lostMs > 3*consensus.TickInterval.Milliseconds() {
			t.Errorf("without keepers %v, reads lost %d ms", pair, lostMs)
		}
		c.partition()
		c.run(2 * time.Second)
	}
}

package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/support/testmode"
)

// No ordinary fault accuses a sound leader.

// keepProposing has keepers propose a new item every 250 ms, and each again every second for 15 s, as their cores do.
func (c *cluster) keepProposing(length time.Duration, ids ...uint64) {
	const step, stepsASecond, lifeSteps = 250 * time.Millisecond, 4, 60
	for now := range int(length / step) {
		for _, id := range ids {
			for made := max(now-lifeSteps, now%stepsASecond); made <= now; made += stepsASecond {
				if item := fmt.Sprint(id, " makes ", made); !c.keepers[id].journal.has(item) {
					_ = c.keepers[id].Propose([]byte(item)) // it fails while there is no leader
				}
			}
		}
		c.run(step)
	}
}

func (c *cluster) expectNoAccusation() {
	c.Helper()
	for id, k := range c.keepers {
		if k.Node != nil && (k.accusesLeader() || len(k.deposed()) > 0) {
			c.Errorf("keeper %d accuses its leader, or has deposed %v", id, k.deposed())
		}
	}
}

func TestAShortOneWayCutAccusesNoLeader(t *testing.T) {
	testmode.Full(t)
	for _, cutMs := range []int64{1300, 2100, 2600, 4100, 8100, 8600, 17_100} {
		t.Run(fmt.Sprint(cutMs, " ms"), func(t *testing.T) {
			c := running(t, 5)
			from := c.nowMs + 3000
			c.divert = func(m Message) bool { return m.From == 5 && m.To == 1 && c.nowMs >= from && c.nowMs < from+cutMs }
			c.keepProposing(30*time.Second, 5)
			c.expectNoAccusation()
		})
	}
}

func TestKeepersThatReachNoMajorityAccuseNoLeader(t *testing.T) {
	testmode.Full(t)
	c := running(t, 5)
	c.divert = func(m Message) bool { return m.From >= 4 && m.To < 4 }
	c.insist(3*time.Minute, small, 4, 5)
	c.expectNoAccusation()
	c.divert = nil
	c.commit(4)
	c.expectNoAccusation()
}

func TestAKeeperFollowsAgainOnceItsComplaintIsAlone(t *testing.T) {
	c, pair := running(t, 5), []uint64{4, 5}
	c.divert = func(m Message) bool { return slices.Contains(pair, m.From) && !slices.Contains(pair, m.To) }
	for _, id := range pair {
		c.keepers[id].following.conduct.offers.accusesUntilTick = accuseTicks
	}
	c.until("keeper 4 to leave", func() bool { return c.keepers[4].following.conduct.deposed })
	c.start(5)
	c.divert = nil
	c.commit(4)
}

// missedWrongClocks leaves a leader with two followers that were cut off while the other clocks ran ahead.
func missedWrongClocks(t *testing.T) *cluster {
	c := running(t, 5)
	c.partition([]uint64{4, 5})
	for _, skewMs := range []int64{3_600_000, 0} {
		for _, id := range c.ids[:3] {
			c.keepers[id].skewMs = skewMs
		}
		c.run(5 * time.Second)
		c.commit(1)
	}
	c.sides = nil
	c.stop(2, 3)
	c.keepProposing(20*time.Second, 1, 4, 5)
	return c
}

func TestFollowersThatMissedWrongClocksAccuseNoLeader(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := missedWrongClocks(t)
	c.expectNoAccusation()
	if waiting := c.keepers[4].Status().Waiting; !strings.Contains(waiting, "stamps are ahead") {
		t.Errorf("keeper 4 waits for: %s", waiting)
	}
	c.start(2)
	c.commit(4)
	c.expectNoAccusation()
}

func TestLateAppendsOfALeaderThatHasResignedAccuseNobody(t *testing.T) {
	c := running(t, 3)
	var late []Message
	c.divert = func(m Message) bool {
		if m.raft.GetType() == pb.MsgApp {
			late = append(late, m)
		}
		return m.raft.GetType() == pb.MsgApp
	}
	c.keepProposing(time.Second, 1)
	c.keepers[1].input(c.keepers[1].resign)
	c.divert = nil
	for i, m := range late {
		c.flying = append(c.flying, flight{m, c.nowMs + int64(4000*i/len(late))})
	}
	c.keepProposing(4*time.Second, 2, 3)
	c.expectNoAccusation()
}

// Keeper 3 has restarted, so no quorum is left without those two.
func TestALeaderStaysWhileNeededKeepersTakeASnapshot(t *testing.T) {
	t.Parallel()
	c := running(t, 5)
	c.divert = func(m Message) bool { return m.To >= 4 && m.raft.GetType() == pb.MsgApp }
	c.start(3)
	for _, id := range c.ids[3:] {
		c.keepers[id].snapshots.installing++
	}
	term := c.keepers[1].hard.GetTerm()
	c.keepProposing(20*time.Second, 2, 3)
	if c.expectNoAccusation(); c.keepers[2].hard.GetTerm() != term {
		t.Error("an election has made them start again")
	}
}

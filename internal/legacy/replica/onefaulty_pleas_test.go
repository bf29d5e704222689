package replica

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/support/testmode"
)

const spareOfASafePost = 1500 * time.Millisecond

// censorWord has keeper 1 drop each proposal that holds a word, whoever makes it.
func censorWord(word string) func(Message) bool {
	return func(m Message) bool {
		return m.To == 1 && isProposed(m) && bytes.Contains(must(m.Encode()), []byte(word))
	}
}

func isProposed(m Message) bool { return m.kind == kindCopy || m.raft.GetType() == pb.MsgProp }

func (c *cluster) holdsHeartbeats(id uint64) bool { return c.keepers[id].Status().PleadedAt != 0 }

func TestOneFaultyLeaderCannotHoldALatePostOfTwoFollowers(t *testing.T) {
	c := naming(t, 5)
	c.divert = func(m Message) bool { return m.kind != kindPlea && censor(2, 3)(m) }
	if took := c.insist(time.Minute, small, 2, 3); took > spareOfASafePost {
		t.Errorf("a post through two followers was held for %v", took)
	}
}

func TestOneFaultyLeaderThatLeavesOutOnePostIsWaitedOutByAllFollowers(t *testing.T) {
	testmode.Full(t)
	for _, itemOf := range []func(string) string{small, large} {
		// The post comes at each point between two probes.
		for wait := time.Duration(0); wait < time.Second; wait += 2 * consensus.TickInterval {
			c := naming(t, 5)
			c.run(wait)
			c.divert = censorWord("victim")
			post := itemOf("victim")
			_ = c.keepers[2].Propose([]byte(post))
			c.run(spareOfASafePost)
			for took := spareOfASafePost; !c.keepers[2].journal.has(post[:min(len(post), 32)]); took += consensus.TickInterval {
				if !c.holdsHeartbeats(3) || !c.holdsHeartbeats(4) || !c.holdsHeartbeats(5) || took > 8*time.Second {
					t.Fatalf("after %v a post of %d bytes is not in the log, and keeper 3 has %+v", took, len(post), c.keepers[3].Status())
				}
				c.run(consensus.TickInterval)
			}
			c.run(consensus.TickInterval)
			if c.leads(1) || c.holdsHeartbeats(3) {
				t.Errorf("once the post is in the log, keeper 3 has %+v", c.keepers[3].Status())
			}
		}
	}
}

// Others' large proposals excuse a leader, but not for one that it has passed by.
func TestOneFaultyLeaderCannotHideALargePostAmongOthers(t *testing.T) {
	c := naming(t, 5)
	c.divert = censorWord("victim")
	c.propose(2, large("victim"))
	for i := range 10 {
		c.propose(2, large(fmt.Sprint("other ", i)))
		c.run(2 * consensus.TickInterval)
	}
	if !c.holdsHeartbeats(3) {
		t.Errorf("keeper 3 has %+v", c.keepers[3].Status())
	}
}

func (c *cluster) pleadFalsely(from uint64, item string, to ...uint64) {
	for _, id := range to {
		c.keepers[from].send(id, Message{kind: kindPlea, plea: []byte(item)})
	}
}

func TestOneFaultyFollowersPleasHoldNoHeartbeatAndFillNoLog(t *testing.T) {
	testmode.Full(t)
	c := naming(t, 5)
	for i := range 100 {
		c.pleadFalsely(5, large(fmt.Sprint("junk ", i)), 2, 3, 4)
		c.run(consensus.TickInterval)
		if c.holdsHeartbeats(2) || !c.leads(1) {
			t.Fatalf("keeper 2 has %+v", c.keepers[2].Status())
		}
	}
	if logged, most := len(c.applied(2)), 3*maxPleaBytes/largeBytes; logged == 0 || logged > most {
		t.Errorf("three keepers have logged %d of its pleas, want 1 to %d", logged, most)
	}
}

// It pleads for what was stamped long ago, and is still on its way to two distant followers.
func TestOneFaultyFollowersPleasDeposeNoSoundLeader(t *testing.T) {
	c := naming(t, 5)
	c.divert = c.delay(2000, func(m Message) bool { return m.From == 1 && (m.To == 2 || m.To == 3) && !m.Urgent() })
	for i := range 5 {
		item := fmt.Sprint("old ", i)
		c.propose(5, item)
		c.run(1800 * time.Millisecond)
		c.pleadFalsely(5, item, 2, 3)
	}
	if !c.leads(1) || len(c.leaders) > 1 {
		t.Errorf("keeper 2 has %+v", c.keepers[2].Status())
	}
}

// Each plea is logged up to four times, which a log in trouble could ill afford.
func TestNoFollowerPleadsBecauseItsLeaderHasStopped(t *testing.T) {
	c := naming(t, 5)
	c.divert = func(m Message) bool {
		if m.kind == kindPlea {
			t.Fatalf("keeper %d pleads", m.From)
		}
		return false
	}
	c.stop(1)
	c.propose(2, large("a"))
	c.propose(2, "b")
	c.run(10 * time.Second)
}

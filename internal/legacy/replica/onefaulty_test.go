package replica

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus/recordtime"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// Each test has one faulty node among five, in virtual time. It fails if that does harm.

func withControl(t *testing.T, play func(t *testing.T, c *cluster, control bool)) {
	t.Run("control", func(t *testing.T) { play(t, naming(t, 5), true) })
	t.Run("fault", func(t *testing.T) { play(t, naming(t, 5), false) })
}

func TestOneFaultyFollowersCopiesForkNoLog(t *testing.T) {
	withControl(t, func(t *testing.T, c *cluster, control bool) {
		c.divert = func(m Message) bool {
			if control || m.kind != kindCopy || m.To < 4 {
				return false
			}
			m.encoded, m.copy.data = nil, frame(formatProposal, 0, []byte(large("b")))
			c.flying = append(c.flying, flight{m, c.nowMs})
			return true
		}
		c.propose(2, large("a"))
		c.run(10 * time.Second)
		if a, b := c.keepers[3].journal.last, c.keepers[4].journal.last; a.Index != b.Index || !slices.Equal(a.Data, b.Data) {
			t.Errorf("under a sound leader, keeper 3 applied %.1q at %d, and keeper 4 %.1q at %d", a.Data, a.Index, b.Data, b.Index)
		}
	})
}

func TestOneFaultyFollowerCannotLeadUnelected(t *testing.T) {
	testmode.Full(t)
	withControl(t, func(t *testing.T, c *cluster, control bool) {
		faulty, term := c.keepers[5], c.keepers[1].hard.GetTerm()+1
		for range 600 {
			for to := uint64(1); to <= 4 && !control; to++ {
				faulty.sendRaft(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(5)), To: &to, Term: &term})
				faulty.election.idle = 0
			}
			c.run(80 * time.Millisecond)
			c.propose(2, "x")
		}
		if !c.keepers[2].journal.has("x") {
			t.Errorf("nothing was committed in 60 s, and keeper 2 follows keeper %d, which had no vote", c.keepers[2].leader)
		}
	})
}

func TestOneFaultyLeaderCannotMoveRecordTime(t *testing.T) {
	withControl(t, func(t *testing.T, c *cluster, control bool) {
		if !control {
			c.commit(1)
			c.keepers[1].stamp += 1 << 35
		}
		c.commit(1)
		c.run(time.Second)
		c.stop(1)
		c.settle()
		if ahead := c.commit(2).Stamp - epochMs - c.nowMs; ahead > MaxClockErrorMs {
			t.Errorf("the next leader's stamps are %d days ahead", ahead/86_400_000)
		}
	})
}

func TestOneFaultyFollowerCannotMoveRecordTime(t *testing.T) {
	withControl(t, func(t *testing.T, c *cluster, control bool) {
		c.commit(1)
		c.divert = func(m Message) bool {
			if control || m.From != 5 || m.kind != kindBeat {
				return false
			}
			m.beat.count = recordtime.Count{Ms: epochMs + 1<<35 + c.nowMs, Term: 1000, Ahead: true}
			c.flying = append(c.flying, flight{m, c.nowMs})
			return true
		}
		c.run(time.Second)
		c.stop(5)
		c.run(10 * time.Second)
		if ahead := c.commit(2).Stamp - epochMs - c.nowMs; ahead > MaxClockErrorMs {
			t.Errorf("a sound leader's stamps are %d days ahead", ahead/86_400_000)
		}
	})
}

func TestOneFaultyLeaderCannotRemoveTheOthers(t *testing.T) {
	withControl(t, func(t *testing.T, c *cluster, control bool) {
		leader := c.keepers[1]
		for id := uint64(2); id <= 5 && !control; id++ {
			leader.input(func() { _ = leader.raft.ProposeConfChange(memberChange(pb.ConfChangeAddLearnerNode, id)) })
			c.run(200 * time.Millisecond)
		}
		if voters := c.keepers[3].voters(); len(voters) != 5 {
			t.Errorf("keeper 3 takes the voters to be %v", voters)
		}
	})
}

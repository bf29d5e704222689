package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueALeaderMakesLookUpsStale(t *testing.T) {
	c := running(t, 5)
	c.run(time.Second)
	victim := c.keepers[5]
	stale := victim.applied
	c.divert = func(m Message) bool {
		if m.To == 5 && m.raft.GetType() == pb.MsgReadIndexResp {
			m.raft.Index = &stale
			m.signed = repeatRead(m.raft)
			c.flying = append(c.flying, flight{m, c.nowMs})
			return true
		}
		return m.To == 5 && m.raft.GetType() == pb.MsgApp
	}
	c.propose(1, "x")
	if !c.keepers[2].journal.has("x") {
		t.Fatal("nothing was committed")
	}
	round := must(victim.Read())
	c.run(100 * time.Millisecond)
	knownbug.Want(t, victim.reads.done < round || victim.journal.has("x"), "a sound follower's read lacks an entry that was committed before it")
}

func TestKnownIssueAVouchedKeeperTakesAForgedOldSnapshot(t *testing.T) {
	c := fromBeforeTheChain(t, map[uint64]string{1: "forged\n", 2: "x\n"})
	c.start(1, 3)
	must(0, c.keepers[1].Vouch())
	must(0, c.keepers[3].Vouch())
	c.run(10 * time.Second)
	knownbug.Want(t, !c.keepers[3].journal.has("forged"), "keeper 3 took it while the keeper that knows better was down")
}

func TestKnownIssueTwoBadLinksDeposeASoundLeader(t *testing.T) {
	c := running(t, 5)
	c.divert = func(m Message) bool { return m.From >= 4 && m.To == 1 }
	c.insist(3*time.Minute, small, 4, 5)
	knownbug.Want(t, len(c.keepers[2].deposed()) == 0, "two followers could not reach the leader for three minutes, and deposed it")
}

package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// The guards against one faulty keeper must not stop a sound majority.

func (c *cluster) changeTo(voters []uint64) {
	c.Helper()
	c.until("the keepers to change", func() bool {
		return must(c.keepers[1].ChangeMembers(c.roster.order(consensus.Members{Voters: voters})))
	})
}

// fromBeforeTheChain returns three stopped keepers, of which some have "x" in a snapshot that nobody has signed.
func fromBeforeTheChain(t *testing.T, states map[uint64]string) *cluster {
	c := newCluster(t, 3, 1)
	c.stop(c.ids...)
	entry := &pb.Entry{Index: new(uint64(bootstrapIndex + 1)), Term: new(uint64(2)), Data: frame(formatProposal, epochMs-20, []byte("x"))}
	for id, state := range states {
		log := must(wal.Open(c.keepers[id].disk, wal.Options{}))
		must(0, log.Append(&pb.HardState{Term: entry.Term, Commit: entry.Index}, []*pb.Entry{entry}))
		snapshot := newSnapshot(entry.GetIndex(), 2, &pb.ConfState{Voters: c.ids}, frame(formatUnsignedSnapshot, epochMs, []byte(state)))
		must(0, log.Compact(snapshot, entry.GetIndex()))
		must(0, log.Sync())
	}
	return c
}

func TestAVouchedMajorityPassesOnASnapshotFromBeforeTheChain(t *testing.T) {
	c := fromBeforeTheChain(t, map[uint64]string{1: "x\n"})
	c.start(1, 3)
	c.wipe(2)
	must(0, c.keepers[1].Vouch())
	must(0, c.keepers[3].Vouch())
	c.expectSurvival()
}

func TestOneFaultyLeadersOldSnapshotIsRefusedWhileAThirdKeeperKnowsMore(t *testing.T) {
	c := fromBeforeTheChain(t, map[uint64]string{1: "forged\n", 2: "x\n"})
	c.divert = func(m Message) bool { return m.raft.GetType() == pb.MsgPreVote && m.From != 1 }
	c.start(c.ids...)
	for _, id := range c.ids {
		must(0, c.keepers[id].Vouch())
	}
	c.until("the snapshot to be refused", func() bool { return c.keepers[3].snapshots.unsigned != nil })
	c.run(20 * time.Second)
	if c.keepers[3].journal.has("forged") {
		t.Error("keeper 3 took the snapshot")
	}
}

func TestOneFaultyLeadersOldSnapshotIsRefusedWhileAThirdKeeperIsDown(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"forged\n", "x\n"} {
		c := fromBeforeTheChain(t, map[uint64]string{1: state, 2: "x\n"})
		c.start(c.ids...)
		trueHash := c.keepers[2].snapshots.signed.hash
		c.stop(2)
		k := c.keepers[3]
		must(0, c.keepers[1].Vouch())
		must(0, k.Vouch())
		c.run(10 * time.Second)
		advice := fmt.Sprintf("start keepers [2], or if they are lost, vouch with --snapshot %x", c.keepers[1].snapshots.signed.hash)
		c.until("the status to name the snapshot", func() bool { return strings.Contains(k.Status().Waiting, advice) })
		if k.VouchForSnapshot(trueHash[:]); state == "x\n" {
			c.expectSurvival()
		} else if c.run(10 * time.Second); k.journal.has("forged") {
			t.Error("keeper 3 took another snapshot than the operator named")
		}
	}
}

func TestAKeeperThatMissedARemovalFollowsTheLeaderThatItElects(t *testing.T) {
	c := running(t, 4)
	c.partition([]uint64{3})
	c.keepers[3].paused = true
	c.run(2 * time.Second)
	c.changeTo(idsUpTo(3))
	c.propose(1, "x")
	c.stop(1, 4)
	c.sides, c.keepers[3].paused = nil, false
	c.keepers[3].cfg.LaterVoters = func() []uint64 { return idsUpTo(3) }
	c.expectSurvival()
}

func TestOneFaultyKeeperGainsNoQuorumByARosterThatWasNeverLogged(t *testing.T) {
	c, pair := running(t, 5), []uint64{4, 5}
	k := c.keepers[4]
	k.cfg.LaterVoters = func() []uint64 { return pair }
	if k.isQuorum(5, func(id uint64) bool { return slices.Contains(pair, id) }) {
		t.Error("two keepers of five are a quorum")
	}
}

// withSuccessor returns keepers beside which one more is filled, and has no vote yet.
func withSuccessor(t *testing.T, count int) *cluster {
	c, successor := running(t, count), uint64(count+1)
	c.ids, c.keepers[successor] = idsUpTo(count+1), &member{}
	c.wipe(successor)
	joining := c.roster.order(consensus.Members{Voters: idsUpTo(count), Joining: []uint64{successor}})
	c.until("the successor to join", func() bool { return must(c.keepers[1].ChangeMembers(joining)) })
	c.settle()
	return c
}

func (c *cluster) showRoster(ordered []uint64, to ...uint64) {
	for _, id := range to {
		c.keepers[id].cfg.LaterVoters = func() []uint64 { return ordered }
	}
}

func TestKeepersThatMissedAReplacementFollowTheSuccessor(t *testing.T) {
	for count, missing := range map[int][]uint64{3: {3}, 5: {4, 5}} {
		c := withSuccessor(t, count)
		c.partition(missing)
		c.run(2 * time.Second)
		wanted := c.roster.order(consensus.Members{Voters: c.ids[1:]})
		c.until("keeper 1 to be replaced", func() bool {
			for _, id := range c.ids {
				must(c.keepers[id].ChangeMembers(wanted))
			}
			return wanted.ReachedIn(c.keepers[2].Status())
		})
		c.propose(2, "x")
		c.stop(idsUpTo(count - len(missing))...)
		c.run(5 * time.Second) // so that it needs a new election
		c.showRoster(wanted.Voters, missing...)
		c.expectSurvival()
	}
}

func TestOneFaultyLeaderGainsNoQuorumByASuccessorThatHasNoVote(t *testing.T) {
	c := withSuccessor(t, 5)
	c.halts = map[uint64]error{} // lets the liar apply its own entries
	c.showRoster([]uint64{1, 2, 3, 4, 6}, 2, 6)
	c.partition([]uint64{1, 2, 6})
	c.keepers[1].feignReplacement(5, 6)
	c.commit(3)
	c.propose(3, "x")
	if !c.leads(1) {
		t.Fatal("the liar does not lead")
	}
	c.expectStuck(2)
	c.stop(1)
	if c.expectSurvival(); len(c.halts) > 0 {
		t.Errorf("keepers halted: %v", c.halts)
	}
}

func (n *Node) feignReplacement(leaver, successor uint64) {
	n.raft.ApplyConfChange(memberChange(pb.ConfChangeAddNode, successor))
	n.addMembership(n.applied, n.raft.ApplyConfChange(memberChange(pb.ConfChangeRemoveNode, leaver)))
}

func TestAKeeperThatMissedSeveralRemovalsFollowsTheLeaderThatItElects(t *testing.T) {
	for count := 5; count <= 7; count++ {
		c := running(t, count)
		c.partition([]uint64{3})
		c.changeTo(idsUpTo(3))
		c.propose(1, "x")
		c.stop(append([]uint64{1}, c.ids[3:]...)...)
		c.run(2 * time.Second)
		c.keepers[3].cfg.LaterVoters = func() []uint64 { return idsUpTo(3) }
		c.expectSurvival()
	}
}

// An earlier release logs what this one drops.
func TestAKeeperThatDropsALoggedEntryCatchesUpByASnapshot(t *testing.T) {
	c := running(t, 3)
	c.divert = func(m Message) bool {
		return m.To == 3 && m.checkEachProposal(func(data []byte) error { return map[string]error{"heavy": consensus.ErrTooLarge}[string(data)] }) != nil
	}
	c.propose(1, "heavy")
	settled := c.commit(1).Index
	if c.run(time.Second); c.keepers[3].applied >= settled {
		t.Fatal("nothing was dropped")
	}
	c.compact(settled, []byte("heavy\n"))
	c.compact(c.commit(1).Index, []byte("heavy\n"))
	c.commit(3)
}

func TestOneWrongClockAtARestartMovesNothingAfterGrowth(t *testing.T) {
	c := running(t, 1)
	c.ids, c.keepers[2] = idsUpTo(2), &member{}
	c.wipe(2)
	c.changeTo(c.ids)
	c.commit(1)
	c.keepers[1].skewMs = time.Hour.Milliseconds()
	c.start(1)
	c.keepers[1].Now() // a Runner asks before anything is applied
	c.run(5 * time.Second)
	c.propose(1, "x")
	c.keepers[1].skewMs = 0
	c.settle()
	c.expectTrueStamp(1)
}

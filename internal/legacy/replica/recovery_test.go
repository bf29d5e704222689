package replica

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// Keeper 3 forgets that it elected keeper 4. Barring it from elections alone
// would leave it free to help the deposed leader commit.
func TestARestartedKeeperDoesNotHelpADeposedLeaderCommit(t *testing.T) {
	c := running(t, 5)
	c.backUp(3)
	c.partition([]uint64{1, 2})
	c.campaign(4)
	c.propose(4, "x")
	c.partition([]uint64{1, 2, 3})
	c.rollBack(3)
	c.run(100 * time.Millisecond)
	if !c.leads(1) {
		t.Fatal("the story needs keeper 1 to think that it still leads")
	}
	read := must(c.keepers[1].Read())
	c.expectStuck(1)
	if out := c.keepers[1].out; out.ReadsDone >= read || out.ReadsFailed < read {
		t.Errorf("the deposed leader's read ended as %+v", out)
	}
	c.expectSurvival()
}

// Candidate 4 holds a vote that keeper 3 has forgotten, and needs one more.
// By then keeper 3 has caught up under the old leader.
func TestAForgottenVoteCannotFinishAnElection(t *testing.T) {
	c := running(t, 5)
	c.backUp(3)
	var late []flight
	c.divert = func(m Message) bool {
		if m.raft.GetType() != pb.MsgVote || m.To != 5 {
			return false
		}
		late = append(late, flight{Message: m})
		return true
	}
	c.partition([]uint64{1, 2})
	c.campaign(4)
	if len(late) != 1 || !c.keepers[4].link(3).granted {
		t.Fatal("the story needs keeper 4 to be one vote short")
	}
	c.keepers[4].paused = true
	c.partition([]uint64{4})
	c.rollBack(3)
	c.until("keeper 3 to catch up", func() bool { return !c.keepers[3].Status().Recovering })

	c.partition([]uint64{4, 5})
	c.keepers[5].input(c.keepers[5].forgetLeader)
	c.keepers[4].paused = false
	c.flying = append(c.flying, late...)
	c.propose(1, "x")
	if !slices.Contains(c.applied(1), "x") || c.leads(4) {
		t.Errorf("keeper 1 applied %q, and keeper 4 has %+v", c.applied(1), c.keepers[4].Status())
	}
	c.expectSurvival()
}

// Keeper 2 wins a term, but its voters get none of its entries, so they would
// find its old log good enough a second time.
func TestARolledBackLeaderCannotLeadItsTermAgain(t *testing.T) {
	c := running(t, 5)
	c.backUp(2)
	c.divert = func(m Message) bool { return m.From == 2 && m.raft.GetType() == pb.MsgApp }
	c.campaign(2)
	term := c.keepers[2].Status().Term
	c.partition([]uint64{1})
	c.rollBack(2)
	c.until("keeper 2 to stand again", func() bool { return c.keepers[2].Status().Term == term })
	if c.run(100 * time.Millisecond); c.leads(2) {
		t.Errorf("keeper 2 leads term %d again", term)
	}
}

func TestMessagesForAnEarlierRunAreIgnored(t *testing.T) {
	c := running(t, 5)
	c.commit(1)
	var late []flight
	c.divert = func(m Message) bool {
		if m.To == 3 {
			late = append(late, flight{Message: m})
		}
		return false
	}
	c.propose(1, "x")
	c.run(time.Second)
	c.divert = nil
	c.wipe(3)
	c.flying = append(c.flying, late...)
	c.expectSurvival()
}

func TestColdStartNeedsAMajorityPlusOneAndSurvivesARollback(t *testing.T) {
	c := running(t, 5)
	c.backUp(3)
	c.partition([]uint64{1, 2, 3})
	c.propose(1, "x")
	c.stop(c.ids...)
	c.partition()
	c.rollBack(3)
	c.start(4, 5)
	c.expectStuck(4)
	waiting := c.keepers[4].Status().Waiting
	if !strings.Contains(waiting, "keepers [1 2] are not heard from") ||
		!strings.Contains(waiting, "3 with a disk are here") ||
		!strings.Contains(waiting, "too few of those disks are vouched for") {
		t.Errorf("the status says %q", waiting)
	}
	c.start(2)
	c.expectSurvival()
}

func TestKeepersThatRestartUnderALeaderCountOnlyAfterAnElection(t *testing.T) {
	c := running(t, 5)
	term := c.keepers[1].Status().Term
	c.start(3, 4, 5)
	if c.commit(1); c.keepers[1].Status().Term == term {
		t.Error("three restarted keepers made a quorum for the old term")
	}
}

// Keeper 4 helps to elect a leader, but can hold no entry until it is refilled.
// Keeper 5 could, but it starts too late to count in that leader's term.
func TestFourGoodDisksDoNotWaitForAnOldOneToBeRefilled(t *testing.T) {
	c := running(t, 5)
	c.backUp(4)
	c.propose(1, "x")
	for _, k := range c.keepers {
		k.Compact(k.journal.snapshot())
	}
	c.run(time.Second)
	c.stop(c.ids...)
	c.divert = func(m Message) bool { return m.raft.GetType() == pb.MsgSnap }
	c.start(1, 2, 3)
	c.rollBack(4)
	c.until("a leader", func() bool { return slices.ContainsFunc(c.ids, c.leads) })
	c.expectStuck(1)
	c.start(5)
	c.commit(5)
	if !c.keepers[4].Status().Recovering {
		t.Fatal("the story needs keeper 4 to be unfilled")
	}
	c.expectSurvival()
}

func TestVouchingForAMajorityEndsTheWait(t *testing.T) {
	c := running(t, 5)
	c.propose(1, "x")
	c.stop(c.ids...)
	c.start(3, 4, 5)
	must(0, errors.Join(c.keepers[3].Vouch(), c.keepers[4].Vouch()))
	c.expectStuck(4)
	must(0, c.keepers[5].Vouch())
	c.expectSurvival()
}

func TestWipedKeepersNeverFoundASecondRecord(t *testing.T) {
	c := running(t, 5)
	c.propose(1, "x")
	c.partition([]uint64{1})
	for _, id := range c.ids[1:] {
		c.wipe(id)
	}
	if err := c.keepers[2].Vouch(); !errors.Is(err, consensus.ErrEmptyDisk) {
		t.Errorf("vouching for an empty disk gave %v", err)
	}
	c.expectStuck(2)
	if err := Bootstrap(c.keepers[1].cfg.Log, c.ids); err == nil {
		t.Error("bootstrapped over a record")
	}
}

func TestAHalfFilledDiskStillCountsAsEmptyAfterARestart(t *testing.T) {
	c := running(t, 5)
	c.stop(4, 5)
	c.propose(1, "x")
	c.wipe(3)
	c.until("keeper 3 to be filled", func() bool { return c.keepers[3].journal.has("x") })
	c.stop(1, 2)
	c.start(2, 3, 4, 5)
	c.expectStuck(2)
	c.start(1)
	c.expectSurvival()
	c.stop(c.ids...)
	c.start(2, 3, 4, 5)
	c.expectSurvival()
}

func TestALoneKeeperRestartsByItself(t *testing.T) {
	c := running(t, 1)
	c.propose(1, "x")
	c.start(1)
	c.expectSurvival()
}

func TestADiskFromBeforeGrowthDoesNotRunAlone(t *testing.T) {
	c := running(t, 1)
	c.backUp(1)
	c.ids = idsUpTo(3)
	c.keepers[2], c.keepers[3] = &member{}, &member{}
	c.wipe(2)
	c.wipe(3)
	c.until("the new keepers to join", func() bool { return must(c.keepers[1].ChangeMembers(c.roster.order(consensus.Members{Voters: c.ids}))) })
	c.propose(1, "x")
	c.partition([]uint64{1})
	c.rollBack(1)
	c.expectStuck(1)
	c.expectSurvival()
}

func TestAFailedOrLostTransferIsTriedAgain(t *testing.T) {
	c := running(t, 3)
	c.propose(1, "x")
	c.compact(c.keepers[1].journal.snapshot())
	c.wipe(3)
	c.keepers[3].journal.refuse = errors.New("no room")
	c.until("two tries", func() bool { return c.keepers[3].journal.prepared == 2 })
	if waiting := c.keepers[3].Status().Waiting; !strings.Contains(waiting, "no room") {
		t.Errorf("the status says %q", waiting)
	}
	c.keepers[3].journal.refuse = nil
	c.divert = func(m Message) bool { return m.raft.GetType() == pb.MsgSnap }
	c.run(5 * time.Second)
	c.expectSurvival()
}

func TestAnUnknownEntryFormatHaltsTheKeeper(t *testing.T) {
	c := running(t, 1)
	k := c.keepers[1]
	k.input(func() { k.append([]*pb.Entry{{Data: frame(99, 0, []byte("from a newer version"))}}) })
	writes := must(k.Output()).Writes
	must(0, Persist(k.cfg.Log, writes))
	k.Written(writes)
	if _, err := k.Output(); err == nil || !strings.Contains(err.Error(), "unknown format") {
		t.Errorf("the node gave %v", err)
	}
}

func TestADamagedEntryHaltsTheKeeperAndNamesTheFile(t *testing.T) {
	c := running(t, 1)
	c.propose(1, "soon damaged")
	c.commit(1)
	c.start(1)
	k := c.keepers[1]
	for _, name := range must(k.disk.List()) {
		if at := bytes.Index(must(disk.ReadFile(k.disk, name)), []byte("soon damaged")); at >= 0 {
			must(must(k.disk.Edit(name)).WriteAt([]byte("now!"), int64(at)))
		}
	}
	k.Tick()
	if _, err := k.Output(); err == nil || !strings.Contains(err.Error(), ".segment is damaged") {
		t.Errorf("the node gave %v", err)
	}
}

func TestBootstrapRefusesBadMembers(t *testing.T) {
	for _, members := range [][]uint64{nil, {0}, {1, 1}, {phantom}} {
		if err := Bootstrap(must(wal.Open(memory(), wal.Options{})), members); err == nil {
			t.Errorf("accepted %v", members)
		}
	}
}

func TestEntriesKeptForASlowFollowerAreNotAppliedTwice(t *testing.T) {
	c := running(t, 3)
	c.partition([]uint64{3})
	c.propose(1, "x")
	k := c.keepers[1]
	index, state := k.journal.snapshot()
	c.compact(index, state)
	c.run(time.Millisecond)
	if first := must(k.cfg.Log.FirstIndex()); first > index {
		t.Fatalf("the leader kept entries from %d on, and keeper 3 needs %d", first, index)
	}
	c.start(1)
	c.expectSurvival()
}

// No entry follows the change here, so nothing else would write its commit index.
func TestAChangeOfKeepersOutlastsARestartWithoutThoseThatLeft(t *testing.T) {
	c := running(t, 5)
	stay := []uint64{1, 2, 3}
	c.until("the keepers to change", func() bool { return must(c.keepers[1].ChangeMembers(c.roster.order(consensus.Members{Voters: stay}))) })
	c.run(time.Second)
	c.stop(c.ids...)
	c.start(stay...)
	c.until("the record to run again", func() bool { return c.keepers[1].Status().Waiting == "" })
}

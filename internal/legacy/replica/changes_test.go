package replica

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
)

// withTwoJoining returns keepers beside which two more are filled, and have no votes yet.
func withTwoJoining(t *testing.T, count int) *cluster {
	c := running(t, count)
	c.ids = idsUpTo(count + 2)
	for _, id := range c.ids[count:] {
		c.keepers[id] = &member{}
		c.wipe(id)
	}
	for range 50 {
		c.steer(consensus.Members{Voters: idsUpTo(count), Joining: c.ids[count:]})
		c.run(100 * time.Millisecond)
	}
	return c
}

// hideCommits lets some keepers hear only each other and keeper 1, which tells them of no further commit.
func (c *cluster) hideCommits(from ...uint64) {
	known := c.keepers[1].hard.GetCommit()
	c.divert = func(m Message) bool {
		if !slices.Contains(from, m.To) || slices.Contains(from, m.From) {
			return false
		}
		if m.raft.GetCommit() > known {
			m.raft.Commit = &known
		}
		return m.From != 1
	}
}

// forksAfterTwoChanges gives keepers 4 and 5 votes, while 2 and 3 get the entries but no proof that those are committed.
// Those two are then cut off, and are a majority of the voters that they know. It reports whether the sides commit different entries.
func forksAfterTwoChanges(t *testing.T, faultyLeader bool) bool {
	c := withTwoJoining(t, 3)
	behind, known, leader := []uint64{2, 3}, c.keepers[2].hard.GetCommit(), c.keepers[1]
	c.divert = func(m Message) bool {
		if !slices.Contains(behind, m.To) {
			return false
		}
		if m.raft.GetCommit() > known {
			m.raft.Commit = &known
		}
		return m.From > 3 || m.kind == kindAttestation
	}
	for range 200 {
		if faultyLeader {
			leader.link(2).report.commit.index = leader.hard.GetCommit()
		}
		c.steer(consensus.Members{Voters: c.ids})
		leader.link(2).report.commit.index = known
		c.run(5 * time.Millisecond)
	}
	if len(leader.voters()) == 3 {
		t.Fatal("no change was made")
	}
	c.divert = nil
	c.partition(behind)
	c.propose(1, "new")
	c.run(100 * time.Millisecond)
	clear(c.committed) // or a fork would end the test
	c.run(20 * time.Second)
	index := min(c.keepers[2].hard.GetCommit(), c.keepers[4].hard.GetCommit())
	one, _ := c.keepers[2].chain.at(index)
	other, _ := c.keepers[4].chain.at(index)
	return one.hash != other.hash
}

func TestKeepersThatAreTwoChangesBehindMakeNoFork(t *testing.T) {
	t.Parallel()
	if forksAfterTwoChanges(t, false) {
		t.Error("the record has forked")
	}
}

func TestOneFaultyLeaderThatHidesTwoChangesMakesNoFork(t *testing.T) {
	t.Parallel()
	if forksAfterTwoChanges(t, true) {
		t.Error("the record has forked")
	}
}

// twoChangesBehind gives two more keepers votes beside five. Keepers 4 and 5 get every entry and no proof of a commit,
// and keeper 3 is cut off between the changes.
func twoChangesBehind(t *testing.T) *cluster {
	c := withTwoJoining(t, 5)
	c.hideCommits(4, 5)
	first := c.roster.order(consensus.Members{Voters: idsUpTo(6), Joining: []uint64{7}})
	c.until("the first change", func() bool { return must(c.keepers[1].ChangeMembers(first)) })
	c.run(time.Second)
	c.partition([]uint64{3})
	c.changeTo(c.ids)
	return c
}

// Keeper 3 knows of the first change, but its beats are lost. It would vote for a longer log.
func TestAKeeperThatMayBeTwoChangesBehindDoesNotStand(t *testing.T) {
	t.Parallel()
	c := twoChangesBehind(t)
	c.divert = func(m Message) bool { return m.From == 3 && m.kind == kindBeat }
	c.partition([]uint64{3, 4, 5})
	c.propose(1, "x")
	c.expectStuck(4)
	c.expectSurvival()
}

func TestKeepersThatAreTwoChangesBehindWithTheLongestLogsElectALeader(t *testing.T) {
	t.Parallel()
	for _, fault := range []func(*cluster){
		func(c *cluster) { c.stop(1, 6, 7) },
		func(c *cluster) { c.stop(1, 7); c.start(2, 3, 4, 5, 6) },
	} {
		c := twoChangesBehind(t)
		c.partition([]uint64{1, 4, 5})
		c.propose(1, "x")
		fault(c)
		c.expectSurvival()
	}
}

// sendJunkChanges has keeper 1 send two changes that no roster calls for, and stop.
func (c *cluster) sendJunkChanges() {
	liar := c.keepers[1]
	index, term := liar.chain.last(), liar.hard.GetTerm()
	var junk []*pb.Entry
	for i := range uint64(2) {
		change := must(proto.Marshal(memberChange(pb.ConfChangeAddNode, 8+i)))
		junk = append(junk, &pb.Entry{Index: new(index + 1 + i), Term: &term, Type: pb.EntryConfChangeV2.Enum(), Data: change})
	}
	liar.chainOwn(junk)
	for _, to := range c.ids[1:] {
		m := &pb.Message{Type: pb.MsgApp.Enum(), From: new(uint64(1)), To: &to, Term: &term, Index: &index, LogTerm: &term, Entries: junk}
		c.flying = append(c.flying, flight{liar.address(to, liar.withProof(m)), c.nowMs})
	}
	c.stop(1)
	if c.run(consensus.TickInterval); c.keepers[2].chain.last() == index {
		c.Fatal("no junk has arrived")
	}
}

func TestOneFaultyLeadersJunkChangesStopNoElection(t *testing.T) {
	t.Parallel()
	c := running(t, 3)
	c.sendJunkChanges()
	c.commit(2)
}

func TestOneFaultyNeededLeadersJunkChangesStopNoElection(t *testing.T) {
	t.Parallel()
	c := running(t, 3)
	c.partition([]uint64{3})
	c.run(5 * time.Second)
	c.sendJunkChanges()
	if !c.keepers[2].awaitsSecondWord() {
		t.Error("keeper 2 does not say why it waits")
	}
	c.sides = nil
	c.commit(2)
}

// forksAfterAHiddenPromotion makes the liar's side a majority of the roster. The rest have missed the promotion, and are a majority of the voters before it.
func (c *cluster) forksAfterAHiddenPromotion(restarts bool) bool {
	c.halts = map[uint64]error{} // lets the liar apply its own entries
	c.hideCommits(3, 4, 5)
	liar, wanted := c.keepers[1], c.roster.order(consensus.Members{Voters: []uint64{1, 2, 3, 4, 6}})
	c.until("the promotion", func() bool {
		must(liar.ChangeMembers(wanted))
		return c.keepers[2].isVoter(6)
	})
	c.divert = nil
	c.partition([]uint64{1, 2, 6})
	if restarts {
		c.start(2)
		c.keepers[2].cfg.Members = wanted.Voters
		must(0, c.keepers[2].Vouch())
	}
	liar.feignReplacement(5, 6)
	shared := c.keepers[3].chain.last()
	c.until("the rest to commit", func() bool { return c.keepers[3].hard.GetCommit() > shared })
	c.commit(1)
	c.run(time.Second)
	return c.keepers[2].hard.GetCommit() > shared
}

func TestOneFaultyLeaderThatHidesAPromotionMakesNoFork(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		if withSuccessor(t, 5).forksAfterAHiddenPromotion(restarts) {
			t.Errorf("keeper 2 has committed what the majority never saw; it had restarted: %v", restarts)
		}
	}
}

package replica

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/recordtime"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// sendAppend has keeper 1, as a faulty leader, sign and send an append of one proposal, after an entry of its own log.
func (c *cluster) sendAppend(after uint64, stamp int64, item string, commit uint64, acks []signed, to ...uint64) {
	from := uint64(1)
	k := c.keepers[from]
	previous, _ := k.chain.at(after)
	e := &pb.Entry{Index: new(after + 1), Term: k.hard.Term, Data: frame(formatProposal, uint64(stamp), []byte(item))}
	head := k.sign(topicHead, leadership{k.hard.GetTerm(), from}, after+1, previous.next(e, payloadHash(e.GetData())).hash)
	for _, id := range to {
		m := &pb.Message{
			Type: pb.MsgApp.Enum(), From: &from, To: &id, Term: e.Term, Index: &after, LogTerm: &previous.term, Entries: []*pb.Entry{e}, Commit: &commit,
		}
		c.flying = append(c.flying, flight{k.address(id, Message{kind: kindRaft, raft: m, signed: head, acks: acks}), c.nowMs})
	}
	c.run(2 * time.Millisecond)
}

func TestOneFaultyLeaderCommitsNothingWithoutAQuorum(t *testing.T) {
	c := naming(t, 5)
	last := c.commit(1)
	c.run(time.Second)
	var own []signed
	c.divert = func(m Message) bool {
		if m.raft.GetType() == pb.MsgAppResp {
			forged := m.signed
			forged.keeper = 3
			own = append(own, m.signed, forged)
		}
		return false
	}
	for range 2 { // the second time with keeper 2's own acknowledgement, also in another name
		c.sendAppend(last.Index, last.Stamp, "on one disk", last.Index+1, own, 2)
	}
	c.run(time.Second)
	if k := c.keepers[2]; k.Status().Disk.Index != last.Index+1 || k.journal.has("on one disk") {
		t.Errorf("keeper 2 has stored entry %d, and applied %q", k.Status().Disk.Index, c.applied(2))
	}
}

func TestOneFaultyLeadersFallingStampHaltsNobody(t *testing.T) {
	c := naming(t, 5)
	last := c.commit(1)
	leader := c.keepers[1]
	leader.applyMs = func(consensus.Entry) int64 { return time.Hour.Milliseconds() } // or it would halt itself
	leader.input(func() {
		leader.append([]*pb.Entry{{Data: frame(formatProposal, uint64(last.Stamp-1), []byte("early"))}})
	})
	if c.commit(2); c.keepers[2].journal.has("early") || c.leads(1) {
		t.Errorf("keeper 2 applied %q, and follows keeper %d", c.applied(2), c.keepers[2].leader)
	}
}

func TestOneFaultyLeaderCannotStampFromBeforeItsElection(t *testing.T) {
	c := naming(t, 5)
	last := c.commit(1)
	c.stop(4, 5)
	c.run(time.Minute)
	c.campaign(2)
	leader := c.keepers[2]
	leader.input(func() { leader.append([]*pb.Entry{{Data: frame(formatProposal, uint64(last.Stamp), []byte("late"))}}) })
	if c.run(2 * time.Second); !c.leads(2) || c.keepers[3].journal.has("late") {
		t.Errorf("keeper 3 applied %q, and follows keeper %d", c.applied(3), c.keepers[3].leader)
	}
}

func TestOneFaultyLeaderThatStampsAheadIsDeposedAndStaysOut(t *testing.T) {
	testmode.Full(t)
	for _, count := range []int{3, 5} {
		c := naming(t, count)
		faulty := c.keepers[1]
		for range 300 {
			faulty.stamp, faulty.tenure = epochMs+1<<35, tenure{fruitfulTick: faulty.ticks, acks: faulty.tenure.acks} // it never resigns by itself
			c.propose(2, "x")
			c.run(80 * time.Millisecond)
		}
		if term := c.keepers[2].hard.GetTerm(); term != 3 || !c.keepers[2].journal.has("x") {
			t.Errorf("%d keepers are in term %d, and have applied %q", count, term, c.applied(2))
		}
		c.expectTrueStamp(2)
	}
}

func TestOneFaultyLeaderCannotCreepAhead(t *testing.T) {
	c := naming(t, 5)
	for range 100 {
		c.keepers[1].stamp = c.commit(2).Stamp + recordtime.StampToleranceMs/2
	}
	if ahead := c.commit(2).Stamp - epochMs - c.nowMs; ahead > recordtime.StampToleranceMs {
		t.Errorf("record time is %d ms ahead", ahead)
	}
}

func TestOneFaultyLeaderCannotInventASnapshot(t *testing.T) {
	withControl(t, func(t *testing.T, c *cluster, control bool) {
		c.propose(1, "x")
		c.compact(c.keepers[1].journal.snapshot())
		c.divert = func(m Message) bool {
			if m.raft.GetType() == pb.MsgSnap && !control {
				s := proto.CloneOf(m.raft.GetSnapshot())
				body := bodyOf(s)
				body.state = bytes.ToUpper(body.state)
				body.signatures[0] = c.keepers[1].sign(topicSnapshot, leadership{}, s.GetMetadata().GetIndex(), snapshotHash(s.GetMetadata(), body))
				s.Data, m.raft.Snapshot = body.encode(), s
			}
			return false
		}
		c.wipe(5)
		c.run(20 * time.Second)
		if k := c.keepers[5]; k.journal.has("X") || k.journal.has("x") != control || strings.Contains(k.Status().Waiting, "second keeper") == control {
			t.Errorf("keeper 5 has %q, and says %q", c.applied(5), k.Status().Waiting)
		}
		c.divert = nil
		c.stop(1)
		c.expectSurvival()
	})
}

func TestASnapshotIsTakenAfterAllWhoSignedItButTheLeaderHaveStopped(t *testing.T) {
	c := running(t, 5)
	c.partition([]uint64{4, 5})
	c.run(5 * time.Second)
	c.propose(1, "x")
	index, state := c.keepers[1].journal.snapshot()
	for _, id := range []uint64{1, 2, 3} {
		c.keepers[id].Compact(index, state)
	}
	c.run(time.Second)
	c.stop(2, 3)
	if c.expectSurvival(); c.keepers[4].journal.prepared == 0 {
		t.Error("keeper 4 needed no snapshot")
	}
}

func TestOneFaultyLeaderThatSignsTwoHistoriesIsNamedAndOneIsKept(t *testing.T) {
	c := naming(t, 5)
	last := c.commit(1)
	c.run(time.Second)
	c.sendAppend(last.Index, last.Stamp, "x", 0, nil, 2, 3)
	c.sendAppend(last.Index, last.Stamp, "y", 0, nil, 4, 5)
	c.run(2 * time.Second)
	for _, id := range c.ids[1:] {
		c.commit(id)
		if k := c.keepers[id]; !slices.Equal(k.Status().Faulty, []uint64{1}) || k.leader == 1 || !k.journal.has("x") || k.journal.has("y") {
			t.Errorf("keeper %d has applied %q, and has %+v", id, c.applied(id), k.Status())
		}
	}
	c.start(c.ids...)
	c.expectSurvival()
}

func TestOneFaultyLeaderThatCommitsTwoHistoriesIsNamedAndTheOthersStop(t *testing.T) {
	for _, sides := range [][2][]uint64{{{2}, {3}}, {{2, 3}, {4, 5}}} {
		c := naming(t, 1+2*len(sides[0]))
		c.halts = map[uint64]error{}
		last := c.commit(1)
		c.run(time.Second)
		var acks []signed
		c.divert = func(m Message) bool {
			if m.raft.GetType() == pb.MsgAppResp {
				acks = append(acks, m.signed)
			}
			return true
		}
		for i, item := range []string{"x", "y"} {
			c.sendAppend(last.Index, last.Stamp, item, 0, nil, sides[i]...)
			c.sendAppend(last.Index, last.Stamp, item, last.Index+1, acks, sides[i]...)
		}
		c.divert = nil
		c.run(2 * time.Second)
		for _, id := range c.ids[1:] {
			if err := c.halts[id]; err == nil || !strings.HasSuffix(err.Error(), "signed both: [1]") {
				t.Errorf("keeper %d of %d ended with %v", id, len(c.ids), err)
			}
		}
	}
}

func TestOneFaultyLeadersReadIndexHoldsUpNoLaterRead(t *testing.T) {
	c := naming(t, 5)
	c.divert = func(m Message) bool {
		if m.raft.GetType() == pb.MsgReadIndexResp {
			m.raft.Index, c.divert = new(uint64(1<<40)), nil
			c.keepers[1].sendRaft(m.raft)
			return true
		}
		return false
	}
	var number uint64
	for range 2 {
		number = must(c.keepers[2].Read())
		c.run(100 * time.Millisecond)
	}
	if done := c.keepers[2].out.ReadsDone; done < number {
		t.Errorf("read %d waits, and %d is done", number, done)
	}
}

func TestOneFaultyLeaderCannotBlockItsOwnRemoval(t *testing.T) {
	c := naming(t, 5)
	wanted := c.roster.order(consensus.Members{Voters: []uint64{2, 3, 4, 5}})
	c.commit(2)
	for range 70 {
		for _, id := range wanted.Voters {
			must(c.keepers[id].ChangeMembers(wanted))
		}
		c.run(time.Second)
	}
	if s := c.keepers[2].Status(); !wanted.ReachedIn(s) {
		t.Errorf("keeper 1 takes no step to leave, and keeper 2 has %+v", s)
	}
}

func TestOneFaultyLeaderStaysNamedAfterARestart(t *testing.T) {
	c := naming(t, 5)
	last := c.commit(1)
	c.run(time.Second)
	var named []uint64
	k := c.keepers[2]
	k.cfg.OnFork = func(keeper uint64, _ string) { named = append(named, keeper) }
	c.sendAppend(last.Index, last.Stamp, "x", 0, nil, 2, 3)
	c.sendAppend(last.Index, last.Stamp, "y", 0, nil, 4, 5)
	c.run(2 * time.Second)
	again := k.cfg
	again.Forkers = named
	if faulty := must(NewNode(again)).Status().Faulty; !slices.Equal(faulty, []uint64{1}) {
		t.Errorf("it reported %v, and names %v after a restart", named, faulty)
	}
}

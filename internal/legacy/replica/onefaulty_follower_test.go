package replica

import (
	"cmp"
	"math"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestOneFaultyFollowerCausesNoEndlessElections(t *testing.T) {
	testmode.Full(t)
	for kind, mostElections := range map[pb.MessageType]int{
		pb.MsgVote: 0, pb.MsgTimeoutNow: 0, pb.MsgVoteResp: 0, pb.MsgPreVoteResp: 0, pb.MsgHeartbeatResp: 0, pb.MsgReadIndexResp: 0,
		pb.MsgAppResp: 4 * unseatBurst, // each of the others may lead, and allows it so many
	} {
		for _, step := range []uint64{0, 1, math.MaxUint64} {
			c := naming(t, 5)
			faulty, elections := c.keepers[5], len(c.leaders)
			for range 200 {
				for to := uint64(1); to <= 4; to++ {
					term := max(c.keepers[to].hard.GetTerm()+step, step)
					faulty.election.handover = faulty.sign(topicHandover, leadership{term, 5}, 0, digest{})
					faulty.election.handover.keeper = c.keepers[to].leader
					faulty.sendRaft(&pb.Message{
						Type: &kind, From: new(uint64(5)), To: &to, Term: &term, Reject: new(true), Context: []byte("transfer"),
						Entries: []*pb.Entry{{Data: make([]byte, readContextSize)}},
					})
				}
				c.run(80 * time.Millisecond)
				c.propose(2, "x")
			}
			if elections = len(c.leaders) - elections; elections > mostElections || len(c.applied(2)) < 200-15*mostElections {
				t.Errorf("%v, %d terms ahead: %d elections in 20 s, and %d of 200 proposals applied", kind, step, elections, len(c.applied(2)))
			}
			c.stop(5)
			c.campaign(3)
			c.commit(2)
		}
	}
}

func TestOneFaultyFollowersBadSignaturesHoldNothingUp(t *testing.T) {
	c := naming(t, 5)
	c.divert = func(m Message) bool { // it is also the quickest to answer
		if m.From == 5 {
			m.signed.signature[20] ^= 1
			c.flying = append(c.flying, flight{m, c.nowMs})
		}
		return m.From == 5 || m.kind == kindBeat && m.From != 2 && m.To != 2
	}
	c.delayMs = 2
	c.campaign(2)
	term := c.keepers[2].hard.GetTerm()
	for id := uint64(1); id <= 4; id++ {
		c.commit(id)
	}
	if !c.leads(2) || c.keepers[2].hard.GetTerm() != term || hasSigner(c.keepers[2].election.votes, 5) {
		t.Errorf("keeper 2 has %+v, and shows the votes %v", c.keepers[2].Status(), c.keepers[2].election.votes)
	}
}

func TestOneFaultyFollowerCannotAcknowledgeWhatItHasNotSeen(t *testing.T) {
	c := naming(t, 3)
	faulty, index := c.keepers[2], c.commit(1).Index+1000
	ack := faulty.withProof(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: faulty.hard.Term, Index: &index})
	ack.signed = faulty.sign(topicAck, faulty.following.leadership, index, digest{})
	faulty.send(1, ack)
	c.run(10 * time.Millisecond)
	c.partition([]uint64{1})
	c.expectStuck(1)
}

func TestOneFaultyKeeperCannotSetTheTimeOfOneThatStarts(t *testing.T) {
	const aheadMs = 1 << 35
	c := naming(t, 5)
	c.divert = func(m Message) bool {
		if m.From == 1 && m.kind == kindBeat {
			m.beat.wallMs, m.beat.recordMs = m.beat.wallMs+aheadMs, m.beat.recordMs+aheadMs
			c.flying = append(c.flying, flight{m, c.nowMs})
			return true
		}
		return m.To == 5 && m.From > 2
	}
	c.start(5)
	if c.run(2 * time.Second); c.keepers[5].time.CeilingMs() > epochMs+c.nowMs+MaxClockErrorMs {
		t.Errorf("keeper 5 would take stamps that are %d ms ahead", c.keepers[5].time.CeilingMs()-epochMs-c.nowMs)
	}
}

func TestOneFaultyCandidatesGarbledRequestElectsNobody(t *testing.T) {
	c := naming(t, 5)
	c.partition([]uint64{5})
	c.propose(1, "x")
	c.stop(1)
	c.partition()
	c.divert = func(m Message) bool {
		if kind := m.raft.GetType(); m.From == 5 && (kind == pb.MsgVote || kind == pb.MsgPreVote) {
			m.raft.Index = new(m.raft.GetIndex() | 1<<20)
		}
		return false
	}
	if c.campaign(5); c.leads(5) {
		t.Error("keeper 5 leads, and lacks a committed entry")
	}
	c.expectSurvival()
}

// The cluster fails the test if a keeper halts.
func TestOneFaultyKeepersMalformedMessagesHaltNobody(t *testing.T) {
	change := func(changes ...*pb.ConfChangeSingle) *pb.Entry {
		return &pb.Entry{Type: pb.EntryConfChangeV2.Enum(), Data: must(proto.Marshal(&pb.ConfChangeV2{Changes: changes}))}
	}
	for name, m := range map[string]*pb.Message{
		"a poll with no term":    {Type: pb.MsgPreVote.Enum(), Term: new(uint64(0))},
		"a request with no term": {Type: pb.MsgVote.Enum(), Term: new(uint64(0))},
		"a commit past the log":  {Type: pb.MsgHeartbeat.Enum()},
		"an unknown format":      {Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{{Data: frame(99, 0, nil)}}},
		"an empty change":        {Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{change()}},
		"an unknown change":      {Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{change(memberChange(99, 2).GetChanges()...)}},
		"an unreadable change":   {Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{{Type: pb.EntryConfChangeV2.Enum(), Data: []byte{0xff}}}},
		"a gap":                  {Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{{Index: new(uint64(1000))}, {}}},
		"no snapshot":            {Type: pb.MsgSnap.Enum()},
		"one of Raft's own":      {Type: pb.MsgStorageApplyResp.Enum(), Entries: []*pb.Entry{{}}},
	} {
		t.Run(name, func(t *testing.T) {
			c := naming(t, 3)
			leader := c.keepers[1]
			m.From, m.To, m.Term = new(uint64(1)), new(uint64(2)), cmp.Or(m.Term, leader.hard.Term)
			m.Index, m.LogTerm, m.Commit = new(leader.chain.last()), leader.hard.Term, new(leader.chain.last()+1)
			for i, e := range m.GetEntries() {
				e.Index, e.Term = cmp.Or(e.Index, new(m.GetCommit()+uint64(i))), m.Term
				leader.chain.extend(e, payloadHash(e.GetData()))
			}
			if decoded, err := DecodeMessage(1, 2, must(leader.address(2, leader.withProof(m)).Encode())); err == nil {
				c.keepers[2].Step(decoded)
			}
			c.stop(1)
			c.commit(2)
		})
	}
}

package replica

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Each story here is played on plain etcd/raft, which breaks, and on Nodes.

// stage is five keepers that a story can be played on.
type stage interface {
	partition(groups ...[]uint64)
	backUp(id uint64)
	rollBack(id uint64)
	campaign(id uint64)
	propose(id uint64, item string)
}

// forgetAnAck commits x on keepers 1 to 3, rolls 3 back, and offers 3 to 5 y.
func forgetAnAck(s stage) {
	s.campaign(1)
	s.backUp(3)
	s.partition([]uint64{1, 2, 3})
	s.propose(1, "x")
	s.partition([]uint64{1, 2})
	s.rollBack(3)
	s.campaign(4)
	s.propose(4, "y")
}

// forgetAVote has keeper 3 vote for 2, roll back, and be asked by 4 in the
// same term.
func forgetAVote(s stage) {
	s.campaign(1)
	s.backUp(3)
	s.partition([]uint64{1, 2, 3})
	s.campaign(2)
	s.partition([]uint64{1, 2})
	s.rollBack(3)
	s.campaign(4)
}

// shrinkAFollower rolls keeper 3 back under a leader that stays.
func shrinkAFollower(s stage) {
	s.campaign(1)
	s.backUp(3)
	s.propose(1, "x")
	s.rollBack(3)
	s.propose(1, "y")
}

func TestPlainRaftLosesACommittedEntry(t *testing.T) {
	p := newPlain()
	forgetAnAck(p)
	if !slices.Equal(p.applied[1], []string{"x"}) || !slices.Equal(p.applied[4], []string{"y"}) {
		t.Errorf("keeper 1 applied %q and keeper 4 %q", p.applied[1], p.applied[4])
	}
}

func TestNodeKeepsTheCommittedEntry(t *testing.T) {
	c := running(t, 5)
	forgetAnAck(c)
	if !slices.Equal(c.applied(1), []string{"x"}) || len(c.applied(4)) != 0 {
		t.Errorf("keeper 1 applied %q and keeper 4 %q", c.applied(1), c.applied(4))
	}
	c.expectStuck(4)
	c.expectSurvival()
}

func TestPlainRaftHasTwoLeadersInOneTerm(t *testing.T) {
	p := newPlain()
	forgetAVote(p)
	a, b := p.nodes[2].BasicStatus(), p.nodes[4].BasicStatus()
	if a.Lead != 2 || b.Lead != 4 || a.GetTerm() != b.GetTerm() {
		t.Errorf("keeper 2 has %v and keeper 4 %v", a, b)
	}
}

func TestNodeHasOneLeaderInATerm(t *testing.T) {
	c := running(t, 5)
	forgetAVote(c)
	if !c.leads(2) || c.leads(4) {
		t.Errorf("keeper 2 has %+v and keeper 4 %+v", c.keepers[2].Status(), c.keepers[4].Status())
	}
	c.expectStuck(4)
}

func TestPlainRaftPanicsOnAShrunkenLog(t *testing.T) {
	defer func() {
		if r := fmt.Sprint(recover()); !strings.Contains(r, "tocommit") {
			t.Errorf("recovered %q", r)
		}
	}()
	p := newPlain()
	shrinkAFollower(p)
	p.heartbeat(1)
}

func TestPlainRaftNeverRefillsAShrunkenLogIfThePanicIsHidden(t *testing.T) {
	p := newPlain()
	p.hidePanic = true
	shrinkAFollower(p)
	for range 100 {
		p.heartbeat(1)
	}
	if len(p.applied[3]) != 0 || len(p.applied[1]) != 2 {
		t.Errorf("keeper 3 applied %q and the leader %q", p.applied[3], p.applied[1])
	}
}

func TestNodeRefillsAShrunkenLogWithoutAnElection(t *testing.T) {
	c := running(t, 5)
	shrinkAFollower(c)
	term := c.keepers[1].Status().Term
	c.run(time.Second)
	if s := c.keepers[3].Status(); !slices.Equal(c.applied(3), []string{"x", "y"}) || s.Recovering || s.Term != term {
		t.Errorf("keeper 3 applied %q and has %+v", c.applied(3), s)
	}
}

// plain is etcd/raft as its manual describes it.
type plain struct {
	nodes     map[uint64]*raft.RawNode
	disks     map[uint64]*raft.MemoryStorage
	backup    *raft.MemoryStorage
	applied   map[uint64][]string
	sides     sides
	hidePanic bool
}

func newPlain() *plain {
	p := &plain{nodes: map[uint64]*raft.RawNode{}, disks: map[uint64]*raft.MemoryStorage{}, applied: map[uint64][]string{}}
	for _, id := range idsUpTo(5) {
		p.start(id, foundingStorage())
	}
	return p
}

func foundingStorage() *raft.MemoryStorage {
	s := raft.NewMemoryStorage()
	must(0, s.ApplySnapshot(newSnapshot(1, 1, &pb.ConfState{Voters: idsUpTo(5)}, nil)))
	return s
}

func (p *plain) start(id uint64, disk *raft.MemoryStorage) {
	p.disks[id], p.applied[id] = disk, nil
	p.nodes[id] = must(raft.NewRawNode(&raft.Config{
		ID: id, Storage: disk, Logger: raftLogger{}, PreVote: true,
		HeartbeatTick: 1, ElectionTick: 10, MaxInflightMsgs: 16, MaxSizePerMsg: 1 << 20,
	}))
}

func (p *plain) partition(groups ...[]uint64) { p.sides = split(groups...) }

func (p *plain) backUp(id uint64) {
	disk := p.disks[id]
	hard, _, _ := disk.InitialState()
	p.backup = foundingStorage()
	must(0, p.backup.SetHardState(hard))
	must(0, p.backup.Append(must(disk.Entries(2, must(disk.LastIndex())+1, math.MaxUint64))))
}

func (p *plain) rollBack(id uint64) { p.start(id, p.backup) }

func (p *plain) campaign(id uint64) {
	must(0, p.nodes[id].Campaign())
	p.run()
}

func (p *plain) propose(id uint64, item string) {
	must(0, p.nodes[id].Propose([]byte(item)))
	p.run()
}

func (p *plain) heartbeat(id uint64) {
	p.nodes[id].Tick()
	p.run()
}

// run lets each keeper take 20 turns, far more than any story needs.
func (p *plain) run() {
	for turn := range uint64(100) {
		id := turn%5 + 1
		ready := p.nodes[id].Ready()
		if ready.HardState != nil {
			must(0, p.disks[id].SetHardState(ready.HardState))
		}
		must(0, p.disks[id].Append(ready.Entries))
		for _, e := range ready.CommittedEntries {
			if len(e.GetData()) > 0 {
				p.applied[id] = append(p.applied[id], string(e.GetData()))
			}
		}
		p.nodes[id].Advance(ready)
		for _, m := range ready.Messages {
			p.deliver(m)
		}
	}
}

func (p *plain) deliver(m *pb.Message) {
	if p.hidePanic && m.GetType() == pb.MsgHeartbeat {
		m.Commit = new(min(m.GetCommit(), must(p.disks[m.GetTo()].LastIndex())))
	}
	if p.sides[m.GetFrom()] == p.sides[m.GetTo()] {
		must(0, p.nodes[m.GetTo()].Step(m))
	}
}

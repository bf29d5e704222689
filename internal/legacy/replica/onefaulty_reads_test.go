package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// readsStale has keeper 1 commit with a bare majority, and give the rest old indexes for their reads.
// It reports whether the last keeper finishes a read without the entry. Messages for which isLost holds are lost.
func readsStale(t *testing.T, count int, isLost func(Message) bool) bool {
	c := running(t, count)
	c.run(time.Second)
	victim := c.keepers[uint64(count)]
	stale := victim.applied
	c.divert = func(m Message) bool {
		misled := m.To > uint64(victim.majority())
		if misled && m.raft.GetType() == pb.MsgReadIndexResp {
			m.raft.Index = &stale
			m.signed = repeatRead(m.raft)
			c.flying = append(c.flying, flight{m, c.nowMs})
			return true
		}
		return misled && m.raft.GetType() == pb.MsgApp || isLost(m)
	}
	c.propose(1, "x")
	if !c.keepers[2].journal.has("x") {
		t.Fatal("nothing was committed")
	}
	round := must(victim.Read())
	c.run(5 * time.Second)
	isStale := victim.reads.done >= round && !victim.journal.has("x")
	c.divert = nil
	c.until("the read to end", func() bool { return victim.reads.done >= round })
	return isStale
}

func TestOneFaultyLeaderMakesNoLookUpStale(t *testing.T) {
	for count := 3; count <= 7; count++ {
		answers := 0
		for name, isLost := range map[string]func(Message) bool{
			"nothing": func(Message) bool { return false },
			"the first answers": func(m Message) bool {
				if m.kind == kindExtent {
					answers++
				}
				return m.kind == kindExtent && answers <= count-2
			},
		} {
			if readsStale(t, count, isLost) {
				t.Errorf("among %d keepers, with %s lost, a read lacks an entry that was committed before it", count, name)
			}
		}
	}
}

func TestOneFaultyLeaderMakesNoLookUpStaleBesideOneBadLink(t *testing.T) {
	if readsStale(t, 5, func(m Message) bool { return m.From == 2 && m.To == 5 }) {
		t.Error("a read lacks an entry that was committed before it")
	}
}

// readMs returns how long a read at keeper 2 takes.
func (c *cluster) readMs() int64 {
	const id = 2
	c.Helper()
	start, round := c.nowMs, must(c.keepers[id].Read())
	c.until("the read to end", func() bool { return c.keepers[id].reads.done >= round })
	return c.nowMs - start
}

func TestOneFaultyFollowerHoldsUpOneReadAtMost(t *testing.T) {
	for name, lie := range map[string]func(*extent){
		"a false commit": func(e *extent) { e.commit += 1000 },
		"a false head":   func(e *extent) { e.commit, e.head.index = 1000, 1000 },
		"a later term":   func(e *extent) { e.term++ },
		"another round":  func(e *extent) { e.round = 0 },
	} {
		c := running(t, 3)
		c.divert = func(m Message) bool {
			if m.kind == kindExtent {
				lie(&m.extent)
				c.flying = append(c.flying, flight{m, c.nowMs})
			}
			return m.kind == kindExtent
		}
		c.run(time.Second)
		if first, second := c.readMs(), c.readMs(); first > 1100 || second > 10 {
			t.Errorf("with %s, reads took %d and %d ms of virtual time", name, first, second)
		}
	}
}

func TestReadsGoOnBesideFollowersThatAreDown(t *testing.T) {
	c := running(t, 5)
	c.run(time.Second)
	c.stop(5)
	one := c.readMs()
	c.stop(4)
	if first, second := c.readMs(), c.readMs(); one > 10 || first > 1100 || second > 10 {
		t.Errorf("in virtual time, a read took %d ms with one down, and then %d and %d ms with two", one, first, second)
	}
}

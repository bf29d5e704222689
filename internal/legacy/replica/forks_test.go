package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// The leader shows the commit of x to keeper 2 alone, and gives the keepers that lack x another entry.
// They commit that one while keeper 2 is cut off, so their commits lie beyond the end of its log.
func TestAKeeperThatAppliedALostCommitHalts(t *testing.T) {
	for _, given := range []struct{ x, y []uint64 }{
		{x: []uint64{2, 4}, y: []uint64{3, 5}},
		{x: []uint64{2, 4, 5}, y: []uint64{3, 6}},
	} {
		c := naming(t, 1+len(given.x)+len(given.y))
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
		c.sendAppend(last.Index, last.Stamp, "x", 0, nil, given.x...)
		c.sendAppend(last.Index, last.Stamp, "x", last.Index+1, acks, 2)
		c.sendAppend(last.Index, last.Stamp, "y", 0, nil, given.y...)
		c.stop(1)
		c.partition([]uint64{2})
		c.divert = nil
		c.run(5 * time.Second)
		c.commit(4)
		if !c.keepers[2].journal.has("x") || !c.keepers[4].journal.has("y") {
			t.Fatalf("the record did not fork: %q and %q", c.applied(2), c.applied(4))
		}

		c.sides = nil
		c.run(5 * time.Second)
		if len(c.halts) != 1 || c.halts[2] == nil {
			t.Errorf("of %d keepers only keeper 2 should have halted, and these have: %v", len(c.ids), c.halts)
		}
		c.commit(4)
	}
}

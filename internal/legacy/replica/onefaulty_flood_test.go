package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// leftBytes is what these tests leave of each ration, so that they need few entries.
const leftBytes = 2 * largeBytes

func (c *cluster) nearlyUseUpRations(ids ...uint64) {
	for _, id := range ids {
		k := c.keepers[id]
		for _, l := range k.links {
			spent := allowance(k.refilled + rationBytes - leftBytes)
			l.reputation.proposed, l.reputation.appended = spent, spent
		}
	}
}

func (c *cluster) junkBytesOn(id uint64) (size int) {
	log := c.keepers[id].cfg.Log
	for _, e := range must(log.Entries(must(log.FirstIndex()), must(log.LastIndex())+1, 1<<30)) {
		if p, _ := proposalOf(e); isJunk(p.Data) {
			size += len(p.Data)
		}
	}
	return size
}

func TestOneFaultyFollowerFillsNoDisk(t *testing.T) {
	for name, flood := range map[string]func(c *cluster, name string){
		"large proposals": func(c *cluster, name string) { _ = c.keepers[3].Propose([]byte(large(name))) },
		"pleas":           func(c *cluster, name string) { c.pleadFalsely(3, large(name), 2) },
		"small proposals": func(c *cluster, name string) {
			for i := range 64 {
				_ = c.keepers[3].Propose(fmt.Append(nil, name, " ", i, strings.Repeat(".", 4000)))
			}
		},
	} {
		c := naming(t, 3)
		c.nearlyUseUpRations(c.ids...)
		for i := range 20 {
			flood(c, fmt.Sprint("junk ", i))
			c.run(consensus.TickInterval)
		}
		c.commit(2)
		if size := c.junkBytesOn(2); size > leftBytes+largeBytes || !c.leads(1) {
			t.Errorf("keeper 2 has logged %d bytes of %s, and has %+v", size, name, c.keepers[2].Status())
		}
	}
}

func TestOneFaultyLeaderFillsNoDiskAndIsDeposed(t *testing.T) {
	testmode.Full(t)
	for _, commits := range []bool{true, false} {
		c := naming(t, 5)
		c.nearlyUseUpRations(c.ids...)
		c.divert = func(m Message) bool { return !commits && m.To == 1 && m.raft.GetType() == pb.MsgAppResp }
		for i := range 24 {
			c.propose(1, large(fmt.Sprint("junk ", i)))
		}
		c.commit(2)
		for _, id := range c.ids[1:] {
			if size := c.junkBytesOn(id); size > 6*leftBytes || c.leads(1) {
				t.Errorf("keeper %d has logged %d bytes, and has %+v", id, size, c.keepers[id].Status())
			}
		}
	}
}

func TestUsefulEntriesUseUpNoRation(t *testing.T) {
	c := naming(t, 3)
	c.nearlyUseUpRations(c.ids...)
	for i := range 30 {
		c.propose(2, large(fmt.Sprint("post ", i)))
	}
	if applied := len(c.applied(3)); applied != 30 {
		t.Errorf("keeper 3 has applied %d of 30", applied)
	}
}

// The backlog is of no use, so it refills no ration.
func TestABacklogUsesUpNoRation(t *testing.T) {
	testmode.Full(t)
	for name, fault := range map[string]func(*cluster){
		"all are up":               func(*cluster) {},
		"its holders are down":     func(c *cluster) { c.stop(2, 3) },
		"and the leader restarted": func(c *cluster) { c.stop(2, 3); c.start(1); _ = c.keepers[1].Vouch() },
	} {
		c := naming(t, 5)
		c.partition([]uint64{4, 5})
		for i := range 20 {
			c.propose(1, large(fmt.Sprint("junk ", i)))
		}
		fault(c)
		c.nearlyUseUpRations(4, 5)
		c.sides = nil
		if c.run(3 * time.Second); c.junkBytesOn(4) != 20*largeBytes {
			t.Errorf("%s: keeper 4 has %d bytes, and %+v", name, c.junkBytesOn(4), c.keepers[4].Status())
		}
		c.expectNoAccusation()
	}
}

// Its entries are no part of the record, and it alone has ever held them.
func TestOneFaultyLeaderThatIsNeededForgesNoBacklog(t *testing.T) {
	c := naming(t, 3)
	c.partition([]uint64{1})
	c.stop(3)
	for i := range 15 {
		c.propose(1, large(fmt.Sprint("junk ", i)))
	}
	c.run(3 * time.Second)
	c.nearlyUseUpRations(2)
	c.sides = nil
	c.run(5 * time.Second)
	if size := c.junkBytesOn(2); size > 4*leftBytes {
		t.Errorf("keeper 2 took %d bytes", size)
	}
}

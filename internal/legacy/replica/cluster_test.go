package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/consensustest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

const epochMs = 1_800_000_000_000 // true time when a cluster starts

// cluster runs Nodes in virtual time, with instant disks and scripted faults.
type cluster struct {
	testing.TB
	rand    *rand.Rand
	ids     []uint64
	keepers map[uint64]*member
	nowMs   int64
	delayMs int64
	sides   sides
	flying  []flight
	// divert, if set, takes messages out of the network.
	divert    func(Message) bool
	leaders   map[uint64]uint64 // by term
	committed map[uint64][]byte // by index
	// halts, if set, takes the reasons for which keepers halt. Otherwise a halt fails the test.
	halts  map[uint64]error
	roster roster
}

type member struct {
	*Node   // nil while stopped
	disk    *memdisk.Disk
	backup  *memdisk.Disk
	journal *journal
	skewMs  int64
	// driftPPM is how many parts in a million both its clocks run fast.
	driftPPM int64
	phaseMs  int64
	paused   bool
	stalled  bool   // its writes never finish
	out      Output // the latest
	// stored has its attestations.
	stored []byte
	// rosters, if set, is shared by all keepers, and has the roster under which each entry was first applied. Otherwise they replay under the latest.
	rosters map[uint64]consensus.Members

	// applyMs, if set, says how long an entry takes to apply. The first of unapplied has taken busyMs so far.
	applyMs   func(consensus.Entry) int64
	unapplied []Batch
	busyMs    int64
	// writeMs is how long a write takes. The one under way ends at writtenMs.
	writeMs, writtenMs int64
	queued, writing    []Write
}

type flight struct {
	Message
	dueMs int64
}

// sides is a partition. Keepers that it does not list share a side.
type sides map[uint64]int

func split(groups ...[]uint64) sides {
	s := sides{}
	for i, group := range groups {
		for _, id := range group {
			s[id] = i + 1
		}
	}
	return s
}

func newCluster(t testing.TB, count int, seed uint64) *cluster {
	c := &cluster{
		TB: t, rand: rand.New(rand.NewPCG(seed, 0)), ids: idsUpTo(count),
		keepers: map[uint64]*member{}, leaders: map[uint64]uint64{}, committed: map[uint64][]byte{},
	}
	for _, id := range c.ids {
		c.keepers[id] = &member{disk: memdisk.New()}
		bootstrap(t, c.keepers[id].disk, c.ids)
		c.start(id)
	}
	return c
}

// running returns a cluster in which keeper 1 leads and all have caught up.
func running(t testing.TB, count int) *cluster {
	c := newCluster(t, count, 1)
	c.settle()
	return c
}

func (c *cluster) start(ids ...uint64) {
	for _, id := range ids {
		k := c.keepers[id]
		k.disk.Crash(nil)
		k.unapplied = nil
		k.journal, k.phaseMs = &journal{roster: &c.roster}, c.rand.Int64N(consensus.TickInterval.Milliseconds())
		cfg := NodeConfig{ID: id, Members: c.ids, Keys: consensustest.Keys(id), Log: must(wal.Open(k.disk, wal.Options{})), Attestations: k.stored}
		cfg.Clock = func() (int64, int64) {
			mono := c.nowMs + c.nowMs*k.driftPPM/1e6
			return epochMs + mono + k.skewMs, mono
		}
		copy(cfg.Seed[:], appendWords(nil, c.rand.Uint64()))
		k.Node = must(NewNode(cfg))
	}
}

func (c *cluster) stop(ids ...uint64) {
	for _, id := range ids {
		c.keepers[id].Node = nil
	}
}

func (c *cluster) partition(groups ...[]uint64) { c.sides = split(groups...) }

func (c *cluster) backUp(id uint64) { c.keepers[id].backup = c.keepers[id].disk.Clone() }

func (c *cluster) rollBack(id uint64) {
	c.keepers[id].disk = c.keepers[id].backup
	c.start(id)
}

func (c *cluster) wipe(id uint64) {
	c.keepers[id].disk, c.keepers[id].stored = memdisk.New(), nil
	c.start(id)
}

// campaign makes a keeper stand now, as if every timer had run out.
func (c *cluster) campaign(id uint64) {
	c.run(250 * time.Millisecond)
	for _, other := range c.ids {
		if k := c.keepers[other]; k.Node != nil && c.sides[other] == c.sides[id] {
			k.input(k.resign)
			k.input(k.forgetLeader)
		}
	}
	k := c.keepers[id]
	k.input(func() {
		k.openPoll()
		_ = k.raft.Campaign()
	})
	c.run(20 * time.Millisecond)
}

func (c *cluster) propose(id uint64, item string) {
	_ = c.keepers[id].Propose([]byte(item))
	c.run(20 * time.Millisecond)
}

// compact has every running keeper compact its log at one entry, as each does after an epoch.
func (c *cluster) compact(index uint64, state []byte) {
	for _, id := range c.ids {
		if k := c.keepers[id]; k.Node != nil {
			k.Compact(index, state)
		}
	}
	c.run(2 * time.Millisecond)
}

func (c *cluster) applied(id uint64) []string { return c.keepers[id].journal.items }

func (c *cluster) leads(id uint64) bool {
	return c.keepers[id].Node != nil && c.keepers[id].role == raft.StateLeader
}

func (c *cluster) run(d time.Duration) {
	c.Helper()
	for range d.Milliseconds() {
		c.nowMs++
		flying := c.flying
		c.flying = flying[:0]
		for _, f := range flying {
			if k := c.keepers[f.To]; f.dueMs > c.nowMs || k.paused {
				c.flying = append(c.flying, f)
			} else if k.Node != nil {
				k.Step(must(DecodeMessage(f.From, f.To, must(f.Encode()))))
			}
		}
		for _, id := range c.ids {
			if k := c.keepers[id]; k.Node != nil && !k.paused {
				if c.nowMs%consensus.TickInterval.Milliseconds() == k.phaseMs {
					k.Tick()
				}
				c.work(id, k)
			}
		}
	}
}

// apply runs the batches whose time has come, and reports whether there were any.
func (k *member) apply() (applied bool) {
	for ; len(k.unapplied) > 0; k.unapplied = k.unapplied[1:] {
		b := k.unapplied[0]
		if entry, ok := proposalOf(b.entry); ok && k.applyMs != nil && k.busyMs < k.applyMs(entry) {
			break
		}
		must(0, b.Run(k.journal))
		if first, known := k.rosters[b.lastIndex()]; known {
			b.result.wanted = first
		} else if k.rosters != nil {
			k.rosters[b.lastIndex()] = b.result.wanted
		}
		k.Applied(b)
		k.busyMs, applied = 0, true
	}
	return applied
}

// writeSlowly queues the latest writes, and finishes those that are under way if their time has come.
func (k *member) writeSlowly(nowMs int64) {
	k.queued = append(k.queued, k.out.Writes...)
	if len(k.writing) > 0 && nowMs >= k.writtenMs {
		must(0, Persist(k.cfg.Log, k.writing))
		k.Written(k.writing)
		k.writing = nil
	}
	if len(k.writing) == 0 {
		k.writing, k.queued, k.writtenMs = k.queued, nil, nowMs+k.writeMs
	}
}

func (c *cluster) work(id uint64, k *member) {
	if len(k.unapplied) > 0 {
		k.busyMs++
	}
	for busy := true; busy; {
		var err error
		if k.out, err = k.Output(); err != nil {
			c.halt(id, err)
			return
		}
		if k.out.Attested {
			k.stored = k.Attestations()
		}
		c.compareBatches(id, k.out.Batches)
		for _, m := range k.out.Messages {
			if c.sides[m.From] == c.sides[m.To] && (c.divert == nil || !c.divert(m)) {
				c.flying = append(c.flying, flight{m, c.nowMs + c.delayMs})
			}
		}
		if k.writeMs > 0 {
			k.writeSlowly(c.nowMs)
		} else if len(k.out.Writes) > 0 && !k.stalled {
			must(0, Persist(k.cfg.Log, k.out.Writes))
			k.Written(k.out.Writes)
		}
		k.unapplied = append(k.unapplied, k.out.Batches...)
		applied := k.apply()
		if t := k.out.Transfer; t != nil {
			k.Transferred(t, t.Run(c.Context(), k.journal))
		}
		busy = len(k.out.Writes) > 0 || applied || k.out.Transfer != nil
	}
	if term := k.hard.GetTerm(); c.leads(id) {
		if other := c.leaders[term]; other != 0 && other != k.self.incarnation {
			c.Fatalf("term %d has two leaders", term)
		}
		c.leaders[term] = k.self.incarnation
	}
}

func (c *cluster) halt(id uint64, reason error) {
	if c.halts == nil {
		c.Fatalf("keeper %d halted: %v", id, reason)
	}
	c.halts[id] = reason
	c.stop(id)
}

// compareBatches fails if two keepers apply different entries, unless the test expects them to halt for that.
func (c *cluster) compareBatches(id uint64, batches []Batch) {
	for _, b := range batches {
		first, known := c.committed[b.entry.GetIndex()]
		if !known {
			c.committed[b.entry.GetIndex()] = b.entry.GetData()
		} else if !bytes.Equal(first, b.entry.GetData()) && c.halts == nil {
			c.Fatalf("keeper %d applies another entry %d than the first to do so", id, b.entry.GetIndex())
		}
	}
}

// until runs until a condition holds, for at most 30 seconds.
func (c *cluster) until(what string, done func() bool) {
	c.Helper()
	start := c.nowMs
	for ; !done(); c.run(time.Millisecond) {
		if c.nowMs-start > 30_000 {
			for _, id := range c.ids {
				if k := c.keepers[id]; k.Node != nil {
					c.Logf("%+v", k.Status())
				}
			}
			c.Fatalf("gave up waiting for %s", what)
		}
	}
}

// settle runs until every running keeper has caught up under a leader.
func (c *cluster) settle() {
	c.Helper()
	c.until("every keeper to catch up", func() bool {
		return !slices.ContainsFunc(c.ids, func(id uint64) bool {
			k := c.keepers[id]
			return k.Node != nil && (k.self.standing < current || k.leader == 0 || !c.leads(k.leader))
		})
	})
}

// commit proposes a new item, again at each change of leader, until it is
// applied, and returns its entry.
func (c *cluster) commit(via uint64) consensus.Entry {
	c.Helper()
	k, item := c.keepers[via], fmt.Sprint("at ", c.nowMs)
	var leader uint64
	var next int64
	c.until("a commit", func() bool {
		if k.leader != leader || c.nowMs >= next {
			leader, next = k.leader, c.nowMs+1000
			_ = k.Propose([]byte(item))
		}
		return k.journal.has(item)
	})
	return k.journal.last
}

// expectStuck checks that a keeper applies nothing new for ten seconds.
func (c *cluster) expectStuck(via uint64) {
	c.Helper()
	for range 20 {
		c.propose(via, "must wait")
		c.run(500 * time.Millisecond)
	}
	if c.keepers[via].journal.has("must wait") {
		c.Fatalf("keeper %d committed without a quorum", via)
	}
}

// expectSurvival heals the network and checks that every keeper has "x".
func (c *cluster) expectSurvival() {
	const item = "x"
	c.Helper()
	c.sides, c.divert = nil, nil
	c.settle()
	for _, id := range c.ids {
		if k := c.keepers[id]; k.Node != nil {
			if c.commit(id); !k.journal.has(item) {
				c.Errorf("keeper %d lacks %q: it has %q", id, item, c.applied(id))
			}
		}
	}
}

package engine

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

const (
	tickMs  = 50
	epochMs = 1_800_000_000_000
)

// keys are hashes that anyone could forge, and are quick.
type keys uint64

func (k keys) Sign(statement []byte) []byte {
	sum := sha512.Sum512(binary.BigEndian.AppendUint64(slices.Clone(statement), uint64(k)))
	return sum[:]
}

func (keys) Verify(keeper uint64, statement, signature []byte) bool {
	return bytes.Equal(keys(keeper).Sign(statement), signature)
}

// machine remembers its entries. One that reads "voters 1 2 3" changes the keepers that it wants.
type machine struct {
	entries []string
	stamps  []int64
	index   uint64
	founded []uint64
}

func (m *machine) Apply(e consensus.Entry) error {
	if e.Index <= m.index {
		return fmt.Errorf("entry %d follows entry %d", e.Index, m.index)
	}
	text := string(e.Data)
	if len(text) > 64 {
		text = fmt.Sprintf("%x", sha256.Sum256(e.Data))
	}
	m.entries, m.stamps, m.index = append(m.entries, text), append(m.stamps, e.Stamp), e.Index
	return nil
}

func (m *machine) state() []byte { return []byte(strings.Join(m.entries, "\n")) }

func (m *machine) Restore(index uint64, state []byte) error {
	m.entries, m.index = strings.Split(string(state), "\n"), index
	return nil
}

func (*machine) Prepare(context.Context, uint64, []byte) error { return nil }

func (m *machine) Members() consensus.Members {
	for _, e := range slices.Backward(m.entries) {
		if list, found := strings.CutPrefix(e, "voters "); found {
			var ids []uint64
			for _, digit := range strings.Fields(list) {
				ids = append(ids, uint64(digit[0]-'0'))
			}
			return consensus.Members{Voters: ids}
		}
	}
	return consensus.Members{Voters: m.founded}
}

func (*machine) Useful() int { return 0 }

// keeper is one process, which is down while it has no node.
type keeper struct {
	*Node
	id      uint64
	disk    *memdisk.Disk
	log     *wal.Log
	machine *machine
	// writing is the writes that the disk has been given, and waiting the next.
	writing, waiting []Write
	skewMs           int64
	done, failed     uint64
	halted           error
	convicted        []uint64
}

// cluster runs keepers in virtual time, a millisecond a step. Keepers 1 and 2 share a site, as do 3 and 4, and so on.
type cluster struct {
	t       testing.TB
	rand    *rand.Rand
	nowMs   int64
	events  map[int64][]func()
	keepers []*keeper
	founded []uint64
	// farMs is the time from site to site, and syncMs that of a write.
	farMs, syncMs int64
	// filter may change a message, or drop it by returning false.
	filter   func(*Message) bool
	mayHalt  bool
	proposed int
}

func newCluster(t testing.TB, size int) *cluster {
	c := &cluster{t: t, rand: rand.New(rand.NewPCG(1, uint64(size))), events: map[int64][]func(){}, farMs: 40, syncMs: 1}
	for id := range uint64(size) {
		c.founded = append(c.founded, id+1)
	}
	for range size {
		k := c.add()
		log, err := wal.Open(k.disk, wal.Options{})
		c.must(err)
		c.must(Bootstrap(log, c.founded))
		c.must(log.Close())
	}
	return c
}

// started returns a cluster in which all have rejoined.
func started(t testing.TB, size int) *cluster {
	c := newCluster(t, size)
	c.start(c.founded...)
	c.settle()
	return c
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) add() *keeper {
	k := &keeper{id: uint64(len(c.keepers) + 1), disk: memdisk.New()}
	c.keepers = append(c.keepers, k)
	return k
}

func (c *cluster) at(id uint64) *keeper { return c.keepers[id-1] }

func (c *cluster) up() []*keeper {
	return slices.DeleteFunc(slices.Clone(c.keepers), func(k *keeper) bool { return k.Node == nil })
}

// later runs an input for one run of a keeper.
func (c *cluster) later(ms int64, k *keeper, input func()) {
	node := k.Node
	c.events[c.nowMs+ms] = append(c.events[c.nowMs+ms], func() {
		if node != nil && k.Node == node {
			input()
			c.flush(k)
		}
	})
}

func (c *cluster) start(ids ...uint64) {
	for _, id := range ids {
		k := c.at(id)
		var err error
		k.log, err = wal.Open(k.disk, wal.Options{})
		c.must(err)
		cfg := NodeConfig{ID: id, Keys: keys(id), Log: k.log, OnFork: func(culprit uint64, _ string) { k.convicted = append(k.convicted, culprit) }}
		for _, named := range c.keepers {
			cfg.Members = append(cfg.Members, named.id)
		}
		cfg.Clock = func() (int64, int64) { return epochMs + c.nowMs + k.skewMs, c.nowMs }
		binary.BigEndian.PutUint64(cfg.Seed[:], c.rand.Uint64())
		k.Node, err = NewNode(cfg)
		c.must(err)
		k.machine, k.writing, k.waiting = &machine{founded: c.founded}, nil, nil
		var tick func()
		tick = func() {
			k.Tick()
			if wanted := k.machine.Members(); k.ticks%10 == 0 {
				_, err := k.ChangeMembers(wanted)
				c.must(err)
			}
			c.later(tickMs, k, tick)
		}
		c.later(1+c.rand.Int64N(tickMs), k, tick)
	}
}

func (c *cluster) crash(ids ...uint64) {
	for _, id := range ids {
		c.at(id).Node = nil
		c.at(id).disk.Crash(c.rand)
	}
}

func (c *cluster) flush(k *keeper) {
	out, err := k.Output()
	if err != nil {
		if !c.mayHalt {
			c.t.Fatalf("keeper %d halted: %v", k.id, err)
		}
		k.Node, k.halted = nil, err
		return
	}
	k.done, k.failed = out.ReadsDone, out.ReadsFailed
	for _, m := range out.Messages {
		if c.filter == nil || c.filter(&m) {
			c.send(m)
		}
	}
	k.waiting = append(k.waiting, out.Writes...)
	if len(k.writing) == 0 && len(k.waiting) > 0 {
		k.writing, k.waiting = k.waiting, nil
		c.later(c.syncMs, k, func() {
			c.must(Persist(k.log, k.writing))
			k.Written(k.writing)
			k.writing = nil
		})
	}
	for _, task := range out.Tasks {
		c.later(0, k, func() {
			c.must(task.Run(k.machine))
			k.Applied(task)
		})
	}
	if t := out.Transfer; t != nil {
		c.later(1, k, func() { k.Transferred(t, t.Run(c.t.Context(), k.machine)) })
	}
}

func (c *cluster) send(m Message) {
	if m.To > uint64(len(c.keepers)) {
		return
	}
	delayMs := c.farMs
	if (m.From+1)/2 == (m.To+1)/2 {
		delayMs = 0
	}
	decoded, err := DecodeMessage(m.From, m.To, m.Encode())
	c.must(err)
	c.later(delayMs, c.at(m.To), func() { c.at(m.To).Step(decoded) })
}

func (c *cluster) step() {
	for i := 0; i < len(c.events[c.nowMs]); i++ {
		c.events[c.nowMs][i]()
	}
	delete(c.events, c.nowMs)
	c.nowMs++
}

func (c *cluster) run(ms int64) {
	for range ms {
		c.step()
	}
}

func (c *cluster) await(what string, withinMs int64, holds func() bool) {
	c.t.Helper()
	for tookMs := int64(0); !holds(); tookMs++ {
		if tookMs > withinMs {
			for _, k := range c.up() {
				c.t.Logf("%+v", k.Status())
			}
			c.t.Fatalf("%s: not within %d ms", what, withinMs)
		}
		c.step()
	}
}

func (c *cluster) all(holds func(*keeper) bool) bool {
	return !slices.ContainsFunc(c.up(), func(k *keeper) bool { return !holds(k) })
}

// settle waits until all that are up have rejoined and follow one leader.
func (c *cluster) settle() {
	c.t.Helper()
	c.await("all settle", 15_000, func() bool {
		return c.all(func(k *keeper) bool {
			return !k.isRecovering() && k.state.IsSettled() && k.Leader() != 0 && k.term() == c.up()[0].term()
		})
	})
}

func (c *cluster) leader() *keeper { return c.at(c.up()[0].viewLeader()) }

// propose offers a text, or a new one if that is empty.
func (c *cluster) propose(k *keeper, text string) string {
	c.t.Helper()
	c.proposed++
	text = cmp.Or(text, fmt.Sprint("entry ", c.proposed))
	c.must(k.Propose([]byte(text)))
	c.flush(k)
	return text
}

func (k *keeper) has(text string) bool { return slices.Contains(k.machine.entries, text) }

// commit proposes a new entry, and waits until all that are up have applied it.
func (c *cluster) commit(at *keeper, withinMs int64) {
	c.t.Helper()
	c.awaitAll(c.propose(at, ""), withinMs)
}

func (c *cluster) awaitAll(text string, withinMs int64) {
	c.t.Helper()
	c.await("all apply "+text, withinMs, func() bool { return c.all(func(k *keeper) bool { return k.has(text) }) })
}

func (c *cluster) compact() {
	for _, k := range c.up() {
		k.Compact(k.machine.index, k.machine.state())
		c.flush(k)
	}
	c.run(500)
}

func (c *cluster) checkSame() {
	c.t.Helper()
	for _, k := range c.up() {
		if first := c.up()[0]; !slices.Equal(k.machine.entries, first.machine.entries) {
			c.t.Fatalf("keeper %d has %q, and keeper %d has %q", k.id, k.machine.entries, first.id, first.machine.entries)
		}
	}
}

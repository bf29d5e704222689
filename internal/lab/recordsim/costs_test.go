package recordsim

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/wal"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// docs/limits.md states these bounds on what one keeper can make another spend.
const (
	statedBytes, statedBytesASecond   = 64 << 20, 8 << 10
	statedBlocks, statedBlocksASecond = 2048, 2
	statedBlockBytes                  = 12 << 10
	statedOffersBytes                 = 64 << 20
	// statedLogBytes is a few lines a minute.
	statedLogBytes = 4 << 10
)

// costs is what a sound keeper holds in memory, has on its disk, and has written to its own log.
type costs struct{ held, stored, logged int64 }

// lineCounter counts the bytes of one keeper's lines in a trace.
type lineCounter struct {
	mark  []byte
	bytes int64
}

func (l *lineCounter) Write(line []byte) (int, error) {
	if bytes.Contains(line, l.mark) {
		l.bytes += int64(len(line))
	}
	return len(line), nil
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func (c *cluster) bytesOnDisk(k *keeper) (size int64) {
	names, err := k.disk.List()
	c.want(err == nil, "%v", err)
	for _, name := range names {
		content, err := disk.ReadFile(k.disk, name)
		c.want(err == nil, "%v", err)
		size += int64(len(bytes.TrimRight(content, "\x00")))
	}
	return size
}

// costsOf plays a flood of keeper 1's, and measures the last keeper, whose log has a real disk's pages. It returns how many seconds that took.
func costsOf(t *testing.T, keepers int, leader uint64, flood func(*cluster)) (_ costs, seconds int64) {
	usual := logOptions
	logOptions = wal.Options{SegmentBytes: 1 << 20, CacheBytes: usual.CacheBytes}
	defer func() { logOptions = usual }()
	c := newCluster(t, Setting{Keepers: keepers, Liar: true}, 1)
	k := c.at(uint64(keepers))
	lines := &lineCounter{mark: fmt.Appendf(nil, "  %v: ", k)}
	c.trace = lines
	c.start(k.id)
	c.ledByFirst().elect(leader)
	before, beganMs := costs{stored: c.bytesOnDisk(k), logged: lines.bytes}, c.nowMs
	flood(c)
	c.commit(k.id)
	spent := costs{held: liveHeap(), stored: c.bytesOnDisk(k) - before.stored, logged: lines.bytes - before.logged}
	k.Node = nil
	spent.held -= liveHeap()
	runtime.KeepAlive(c)
	return spent, (c.nowMs-beganMs)/second + 1
}

// serve has the liar answer every ask with the items that a function gives.
func (c *cluster) serve(items func() []engine.Item) {
	c.lie(withholdsOffers)
	c.lose(func(m engine.Message) bool {
		ask, isAsk := m.Body.(*engine.Ask)
		if isAsk && m.To == 1 {
			c.liar.tell(m.From, &engine.Answer{Number: ask.Number, Items: items()})
		}
		return isAsk && m.To == 1
	})
}

func (c *cluster) submitToAll(item engine.Item) {
	for _, id := range c.ids[1:] {
		c.liar.tell(id, &engine.Submit{Item: item})
	}
}

func tinyBatches(c *cluster) {
	for i := range 3 * statedBlocks {
		c.submitToAll(batch(fmt.Sprint("junk ", i)))
		c.run(8)
	}
}

func tinyBlocks(c *cluster) {
	c.lie(withholdsOffers)
	c.lose(to(1).and(is[*engine.Submit]))
	for i := 0; i < 2*len(c.ids)*statedBlocks && c.at(2).Leader() == 1; i++ {
		item := batch(fmt.Sprint("junk ", i))
		c.submitToAll(item)
		c.forge(c.ids[1:], c.trueMs(), item)
	}
}

func longRejoins(c *cluster) {
	var rejoin engine.Item
	c.serve(func() []engine.Item { return []engine.Item{rejoin} })
	for i := 0; i < 10 && c.at(2).Leader() == 1; i++ {
		rejoin = engine.NewItem(engine.Rejoin, fmt.Append(nil, i, strings.Repeat(".", 4<<20)))
		c.forge(c.ids[1:], c.history.latest().stamp, rejoin, closing(c.ids, 1))
		c.run(second)
	}
}

func offersFarAhead(c *cluster) {
	const places, rounds, links = 300, 6, 1024
	k := c.at(uint64(len(c.ids)))
	var offers []engine.Offer
	for place := range uint64(places) {
		o := engine.Offer{Parent: voting.Point{Index: 1<<40 + place*links}, Links: slices.Repeat([]engine.Link{batch("junk").Link(0, false)}, links)}
		about := voting.Statement{Kind: voting.Offer, View: k.State().View, After: o.Parent.Index, Block: o.Parent}
		for _, l := range o.Links {
			about.Block = l.After(about.Block)
		}
		o.Vote = signedBy(1, c.generationOf(k), about)
		offers = append(offers, o)
	}
	for i := range places * rounds {
		o := offers[i%places]
		o.Closing = fmt.Appendf(nil, "%08d", i)
		c.liar.tell(k.id, &o)
		c.run(1)
	}
}

// Each flood is of tiny entries, or of none that may be stored. So the bound on blocks must hold with no help from that on bytes.
func TestALiarCostsASoundKeeperNoMoreThanIsStated(t *testing.T) {
	testmode.Full(t)
	const keepers, entryBytes = 3, 256 + 16
	for _, try := range []struct {
		name   string
		flood  func(*cluster)
		leader uint64
		// It has so many rations, and tries to store so many entries.
		rations, entries int64
		offersBytes      int64
	}{
		{"tiny batches", tinyBatches, 2, 1, 3 * statedBlocks, 0},
		{"tiny blocks", tinyBlocks, 1, keepers, 2 * keepers * statedBlocks, 0},
		{"long rejoins", longRejoins, 1, 1, 0, 0},
		{"offers far ahead", offersFarAhead, 1, 1, 0, statedOffersBytes},
	} {
		t.Run(try.name, func(t *testing.T) {
			const idleBytes = 1 << 20 // what a node holds with no liar
			spent, seconds := costsOf(t, keepers, try.leader, try.flood)
			entries := min(try.entries*entryBytes, try.rations*(statedBytes+statedBytesASecond*seconds))
			padding := try.rations * (statedBlocks + statedBlocksASecond*seconds) * statedBlockBytes
			bound := costs{held: idleBytes + entries + try.offersBytes, stored: entries + padding, logged: statedLogBytes}
			t.Logf("%+v in %d s, of %+v", spent, seconds, bound)
			if spent.held > bound.held || spent.stored > bound.stored || spent.logged > bound.logged {
				t.Error("that is too much")
			}
			if try.entries > 0 && spent.stored < padding/2 || spent.held < try.offersBytes/2 {
				t.Error("the flood ended before it came near the bound")
			}
		})
	}
}

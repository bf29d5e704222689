package engine

import (
	"maps"
	"slices"

	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/support/canon"
)

// ItemKind is what an entry is for.
type ItemKind byte

// Only batches reach the Machine.
const (
	Batch   ItemKind = iota + 1 // a keeper's proposal
	Rejoin                      // a keeper's run, as 8 bytes
	Closing                     // the next roster and its first leader; see EncodeClosing
)

// Item is the content of an entry, which has yet to get its place and its stamp.
type Item struct {
	Kind   ItemKind
	Data   []byte
	digest voting.Digest
}

// NewItem hashes data, and keeps it.
func NewItem(kind ItemKind, data []byte) Item {
	return Item{kind, data, canon.New("record-item").Uint(uint64(kind)).SumAfter(data)}
}

// Link returns the link that puts the item into a chain.
func (i Item) Link(stamp int64, endsBlock bool) Link {
	return Link{Kind: i.Kind, Size: uint64(len(i.Data)), Item: i.digest, Stamp: stamp, EndsBlock: endsBlock}
}

// Link is an entry without its data.
type Link struct {
	Kind      ItemKind
	Size      uint64
	Item      voting.Digest
	Stamp     int64
	EndsBlock bool
}

// After returns the point of the link's entry, given the one before.
func (l Link) After(parent voting.Point) voting.Point {
	var ends uint64
	if l.EndsBlock {
		ends = 1
	}
	frame := canon.New("record-entry").Uint(parent.Index).Bytes(parent.Hash[:])
	frame = frame.Uint(uint64(l.Kind)).Uint(l.Size).Bytes(l.Item[:]).Uint(uint64(l.Stamp)).Uint(ends)
	return voting.Point{Index: parent.Index + 1, Hash: voting.Digest(frame.Sum())}
}

// fitsKind reports whether the item has a size that its kind may have. The decoder does not ask
// this, since a block that has a certificate must be taken even if its signers did not check.
func (l Link) fitsKind() bool {
	switch l.Kind {
	case Rejoin:
		return l.Size == rejoinBytes
	case Closing:
		return l.Size <= maxClosingBytes
	default:
		return true
	}
}

// step is a link in its place.
type step struct {
	Link
	point voting.Point
}

// stretch is some steps that follow a parent.
type stretch struct {
	parent voting.Point
	steps  []step
}

func newStretch(parent voting.Point, links []Link) stretch {
	s := stretch{parent, make([]step, 0, len(links))}
	for _, l := range links {
		s.steps = append(s.steps, step{l, l.After(s.end())})
	}
	return s
}

func (s stretch) end() voting.Point {
	if len(s.steps) == 0 {
		return s.parent
	}
	return s.steps[len(s.steps)-1].point
}

// skip returns the stretch without its first steps.
func (s stretch) skip(count int) stretch { return stretch{s.first(count).end(), s.steps[count:]} }

// first returns the stretch with only its first steps.
func (s stretch) first(count int) stretch { return stretch{s.parent, s.steps[:count]} }

func (s stretch) cost() (total int64) {
	for _, st := range s.steps {
		total += st.cost()
	}
	return total
}

// mark is what a node keeps in memory of one entry.
type mark struct {
	step
	// costs and blocks are running totals along the chain.
	costs, blocks int64
	// repeats is the index of the last earlier entry of the same item, or zero.
	repeats uint64
	// write is the number of the Write that stores it. Until that is durable, data is set.
	write uint64
	data  []byte
}

// chain has a mark for each entry of the log, durable or not. The first stands for a snapshot or a discarded entry, and has no data.
type chain struct {
	marks []mark
	// where has the index of the latest entry of each item.
	where map[voting.Digest]uint64
}

func newChain(base voting.Point, stamp int64) chain {
	return chain{[]mark{{step: step{Link{Stamp: stamp}, base}}}, map[voting.Digest]uint64{}}
}

func (c *chain) base() uint64 { return c.marks[0].point.Index }

func (c *chain) last() *mark { return &c.marks[len(c.marks)-1] }

// at returns nil for an index that the chain lacks.
func (c *chain) at(index uint64) *mark {
	if index < c.base() || index > c.last().point.Index {
		return nil
	}
	return &c.marks[index-c.base()]
}

func (c *chain) holds(p voting.Point) bool {
	m := c.at(p.Index)
	return m != nil && m.point == p
}

// trim returns a stretch without the first steps, as far as the chain holds them.
func (c *chain) trim(s stretch) stretch {
	held := 0
	for held < len(s.steps) && c.holds(s.steps[held].point) {
		held++
	}
	return s.skip(held)
}

// put makes an entry the last, in place of any at its index and after.
func (c *chain) put(s step, write uint64, data []byte) {
	kept := s.point.Index - c.base()
	for i := len(c.marks) - 1; i >= int(kept); i-- {
		c.forget(&c.marks[i])
	}
	parent := &c.marks[kept-1]
	m := mark{step: s, costs: parent.costs + s.cost(), blocks: parent.blocks, repeats: c.where[s.Item], write: write, data: data}
	if s.EndsBlock {
		m.blocks++
	}
	c.marks = append(c.marks[:kept], m)
	c.where[s.Item] = s.point.Index
}

// dropBefore makes an index the base.
func (c *chain) dropBefore(index uint64) {
	if index > c.base() {
		maps.DeleteFunc(c.where, func(_ voting.Digest, at uint64) bool { return at <= index })
		c.marks = slices.Clone(c.marks[index-c.base():])
	}
}

// forget takes the latest entry of an item. An earlier one may be committed, and others must still be able to fetch it.
func (c *chain) forget(m *mark) {
	if m.repeats > c.base() { // guard: earlier-copy-stays-known
		c.where[m.Item] = m.repeats
	} else {
		delete(c.where, m.Item)
	}
}

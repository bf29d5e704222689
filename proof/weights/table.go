package weights

import (
	"bytes"
	"errors"
	"slices"
	"sort"

	"golang.org/x/mod/sumdb/tlog"

	"kestrelgrid.example/assay/internal/support/parallel"
	"kestrelgrid.example/assay/internal/support/shallow"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// RowsAPage is how many rows each page of a table has, but the last.
	RowsAPage = 4096
	// rowsABlock is how many rows are read for one proof.
	rowsABlock  = 256
	blocksAPage = RowsAPage / rowsABlock
	keySize     = len(protocol.Key{})
	// blockSize is that of a block's entry in Blocks.
	blockSize = keySize + tlog.HashSize
)

// ErrMisfit means that a table's rows or blocks are not those of its head.
var ErrMisfit = errors.New("its weights are not those that it was settled with")

// Blocks is all that need be kept of a tree beside its rows: for each block of them, the first key and the subtree's hash.
type Blocks []byte

func (b Blocks) count() int { return len(b) / blockSize }

// firstKey takes the block after the last for the first.
func (b Blocks) firstKey(block int) []byte { return b[block%b.count()*blockSize:][:keySize] }

func (b Blocks) hashes() []tlog.Hash {
	hashes := make([]tlog.Hash, b.count())
	for i := range hashes {
		hashes[i] = tlog.Hash(b[i*blockSize+keySize:])
	}
	return hashes
}

// Table makes proofs of one epoch's weights. They lack the signature, and must not be modified otherwise.
type Table struct {
	Head   *pb.WeightsHead
	Blocks Blocks
	// Rows returns up to limit rows, from the first whose key is not below from.
	Rows func(from []byte, limit int) ([]*pb.WeightRow, error)
}

// NewTable returns the table of some rows, which are in order of key. It gives the head its size, its root and its classes' totals.
func NewTable(head *pb.WeightsHead, rows []*pb.WeightRow) *Table {
	count := (len(rows) + rowsABlock - 1) / rowsABlock
	blocks := make(Blocks, count*blockSize)
	parallel.Runs(count, 1, func(from, to int) {
		for block := from; block < to; block++ {
			first, end := block*rowsABlock, min((block+1)*rowsABlock, len(rows))
			hash := rootOf(leaves(rows[first:end], rows[end%len(rows)].GetKey()))
			copy(blocks[block*blockSize:], rows[first].GetKey())
			copy(blocks[block*blockSize+keySize:], hash[:])
		}
	})
	root := rootOf(blocks.hashes())
	head.Rows, head.Root = uint64(len(rows)), root[:]
	totals := map[string]uint64{}
	for _, row := range rows {
		totals[row.GetClass()] += row.GetWeight()
	}
	for _, class := range head.GetClasses() {
		class.TotalWeight = totals[class.GetName()]
	}
	return &Table{Head: head, Blocks: blocks, Rows: func(from []byte, limit int) ([]*pb.WeightRow, error) {
		first, _ := slices.BinarySearchFunc(rows, from, func(row *pb.WeightRow, key []byte) int { return bytes.Compare(row.GetKey(), key) })
		return slices.Clip(rows[first:min(first+limit, len(rows))]), nil
	}}
}

// Prove shows a key's row, or that it has none.
func (t *Table) Prove(key protocol.Key) (*pb.WeightProof, error) {
	p := &pb.WeightProof{Key: key[:]}
	if t.Head.GetRows() > 0 {
		block := lastNotAbove(key, t.Blocks.count(), t.Blocks.firstKey)
		run, err := t.read(block, 1)
		if err != nil {
			return nil, err
		}
		place := lastNotAbove(key, len(run.rows), func(i int) []byte { return run.rows[i].GetKey() })
		p.Row, p.NextKey, p.Index = run.rows[place], run.nextKey, uint64(block*rowsABlock+place)
		if place+1 < len(run.rows) {
			p.NextKey = run.rows[place+1].GetKey()
		}
		// Otherwise a change of the proof's key could turn it into a proof that a neighbour has no row.
		if bytes.Equal(p.GetRow().GetKey(), key[:]) {
			p.Row = withKey(p.GetRow(), nil)
		}
		p.Path = append(pathOf(run.leaves, place), run.path...)
	}
	classes := t.Head.GetClasses()
	at := slices.IndexFunc(classes, func(c *pb.ClassWeight) bool { return c.GetName() == p.GetRow().GetClass() })
	if at < 0 {
		return nil, ErrMisfit
	}
	p.Table = &pb.SignedWeights{Head: shallow.Copy(t.Head), ClassesBefore: classHashes(classes[:at]), ClassesAfter: classHashes(classes[at+1:])}
	p.Table.Head.Classes = classes[at : at+1]
	return p, nil
}

// lastNotAbove returns the place of the last of some rising keys that is not above a key, or of the very last if all are.
func lastNotAbove(key protocol.Key, count int, keyAt func(int) []byte) int {
	above := sort.Search(count, func(i int) bool { return bytes.Compare(keyAt(i), key[:]) > 0 })
	return (above + count - 1) % max(count, 1)
}

// Page shows the rows from a place on, up to the next multiple of RowsAPage.
func (t *Table) Page(index uint64) (*pb.WeightPage, error) {
	if err := checkPageStart(t.Head, index); err != nil {
		return nil, err
	}
	p := &pb.WeightPage{Table: &pb.SignedWeights{Head: t.Head}, Index: index}
	if t.Head.GetRows() == 0 {
		return p, nil
	}
	run, err := t.read(int(index/RowsAPage), blocksAPage)
	p.Rows, p.NextKey, p.Path = run.rows, run.nextKey, run.path
	return p, err
}

func checkPageStart(head *pb.WeightsHead, index uint64) error {
	if index%RowsAPage != 0 || index >= max(head.GetRows(), 1) {
		return pb.Refuse(pb.Reason_REASON_MALFORMED, "a page starts at a multiple of %d that is below the table's %d rows, not at %d", RowsAPage, head.GetRows(), index)
	}
	return nil
}

// subtree is a run of rows, and the audit path of the node above them.
type subtree struct {
	rows          []*pb.WeightRow
	leaves        []tlog.Hash
	nextKey, path []byte
}

// read returns one of the subtrees that have a given number of blocks, once it has checked that against the head.
func (t *Table) read(number, blocks int) (s subtree, err error) {
	var nodes []tlog.Hash
	for run := range slices.Chunk(t.Blocks.hashes(), blocks) {
		nodes = append(nodes, rootOf(run))
	}
	if root := rootOf(nodes); number >= len(nodes) || !bytes.Equal(root[:], t.Head.GetRoot()) {
		return s, ErrMisfit
	}
	if s.rows, err = t.Rows(t.Blocks.firstKey(number*blocks), blocks*rowsABlock); err != nil {
		return s, err
	}
	s.nextKey = t.Blocks.firstKey(min((number+1)*blocks, t.Blocks.count()))
	s.leaves, s.path = leaves(s.rows, s.nextKey), pathOf(nodes, number)
	if rootOf(s.leaves) != nodes[number] {
		return subtree{}, ErrMisfit
	}
	return s, nil
}

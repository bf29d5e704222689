package prover

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/proof"
)

// The tree's file holds its nodes from blockLevel up, in tlog's order. Each is
// followed by a checksum that also covers its place. Lower nodes are computed
// from their block of facts when they are needed.
const (
	// treeFile carries the format's version in its name.
	treeFile   = "tree-1"
	blockLevel = 8
	blockFacts = 1 << blockLevel
	nodeBytes  = tlog.HashSize + 4
)

// tree is the Merkle tree over a record's facts. Its file follows from the
// facts, so it is never synced: what a crash loses or damages is made again.
type tree struct {
	network []byte
	record  Record

	// mu is held to change the file or blocks. Proofs read both without it, so
	// that one which waits for its facts holds up no other.
	mu   sync.Mutex
	file disk.File
	// blocks is how many whole blocks the file covers. It is 0 until adopted is set.
	blocks  atomic.Int64
	adopted bool
}

func openTree(dir disk.FS, network []byte, record Record) (*tree, error) {
	file, err := editOrCreate(dir, treeFile)
	return &tree{network: network, record: record, file: file}, err
}

func editOrCreate(dir disk.FS, name string) (disk.File, error) {
	file, err := dir.Edit(name)
	if errors.Is(err, fs.ErrNotExist) {
		return dir.Create(name)
	}
	return file, err
}

// grow adds up to limit blocks of the first size facts, and reports whether the file then covers all.
func (t *tree) grow(size, limit int64) (covered bool, err error) {
	if t.covers(size) {
		return true, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.adopted {
		if err := t.adopt(int64(t.record.Count())); err != nil {
			return false, err
		}
	}
	for ; !t.covers(size) && limit > 0; limit-- {
		if err := t.addBlock(); err != nil {
			t.forgetDamage(err)
			return false, err
		}
	}
	return t.covers(size), nil
}

func (t *tree) covers(size int64) bool { return t.blocks.Load() >= size/blockFacts }

// adopt takes over as much of an earlier file as the record has facts for,
// unless its last block shows it to be of another history.
func (t *tree) adopt(facts int64) error {
	size, err := t.file.Size()
	if err != nil {
		return err
	}
	blocks := min(blocksWithin(size/nodeBytes), facts/blockFacts)
	for blocks > 0 {
		want, err := t.blockHash(blocks - 1)
		if err != nil {
			return err
		}
		stored, err := t.node(tlog.StoredHashIndex(0, blocks-1))
		if damage, ok := errors.AsType[damageError](err); ok {
			blocks = blocksWithin(damage.node)
			continue
		} else if err != nil {
			return err
		}
		if stored != want {
			blocks = 0
		}
		break
	}
	t.adopted = true
	t.blocks.Store(blocks)
	return t.file.Truncate(tlog.StoredHashCount(blocks) * nodeBytes)
}

// blocksWithin returns how many blocks the first nodes of the file cover.
func blocksWithin(nodes int64) int64 {
	return int64(sort.Search(int(nodes), func(n int) bool { return tlog.StoredHashCount(int64(n)+1) > nodes }))
}

func (t *tree) addBlock() error {
	block := t.blocks.Load()
	hash, err := t.blockHash(block)
	if err != nil {
		return err
	}
	nodes, err := tlog.StoredHashesForRecordHash(block, hash, hashReader(t.node))
	if err != nil {
		return err
	}
	first := tlog.StoredHashIndex(0, block)
	var data []byte
	for i, node := range nodes {
		data = append(data, encodeNode(first+int64(i), node)...)
	}
	if _, err := t.file.WriteAt(data, first*nodeBytes); err != nil {
		return err
	}
	t.blocks.Add(1)
	return nil
}

func encodeNode(index int64, hash tlog.Hash) []byte {
	checksum := disk.Checksum(binary.BigEndian.AppendUint64(hash[:], uint64(index)))
	return binary.BigEndian.AppendUint32(hash[:], checksum)
}

// damageError names a node of the file that fails its checksum.
type damageError struct{ node int64 }

func (damageError) Error() string {
	return "the file of tree hashes is damaged, and is being made again"
}

// forgetDamage gives up the file from the damaged node on, if err names one. The caller holds mu.
func (t *tree) forgetDamage(err error) {
	if damage, ok := errors.AsType[damageError](err); ok {
		t.blocks.Store(min(t.blocks.Load(), blocksWithin(damage.node)))
	}
}

func isDamage(err error) bool { return errors.As(err, new(damageError)) }

// node reads one node of the file.
func (t *tree) node(index int64) (tlog.Hash, error) {
	data := make([]byte, nodeBytes)
	if n, err := t.file.ReadAt(data, index*nodeBytes); n < nodeBytes && !errors.Is(err, io.EOF) {
		return tlog.Hash{}, err
	}
	hash := tlog.Hash(data)
	if !bytes.Equal(data, encodeNode(index, hash)) {
		return tlog.Hash{}, damageError{index}
	}
	return hash, nil
}

func (t *tree) blockHash(block int64) (tlog.Hash, error) {
	nodes, err := t.blockNodes(block, blockFacts)
	if err != nil {
		return tlog.Hash{}, err
	}
	return nodes[tlog.StoredHashIndex(blockLevel, 0)], nil
}

// blockNodes returns the nodes over the first count facts of a block, as a tree of their own.
func (t *tree) blockNodes(block, count int64) ([]tlog.Hash, error) {
	nodes := make([]tlog.Hash, 0, 2*count)
	below := hashReader(func(index int64) (tlog.Hash, error) { return nodes[index], nil })
	for n := int64(0); n < count; {
		next := uint64(block*blockFacts + n)
		facts, err := t.record.Facts(next, int(count-n))
		if err != nil {
			return nil, err
		}
		if len(facts) == 0 || facts[0].GetSeq() != next {
			return nil, fmt.Errorf("the record lacks fact %d", next)
		}
		for _, fact := range facts {
			added, err := tlog.StoredHashesForRecordHash(n, proof.Leaf(t.network, fact), below)
			if err != nil {
				return nil, err
			}
			nodes, n = append(nodes, added...), n+1
		}
	}
	return nodes, nil
}

// errBehind does not last: Run is making the file.
var errBehind = errors.New("the tree of facts is still being built")

// read calls use with the hashes of the tree of the first size facts.
func (t *tree) read(size int64, use func(tlog.HashReader) error) error {
	covered, err := t.grow(size, stride)
	if err != nil {
		return err
	}
	if !covered {
		return errBehind
	}
	err = use(t.hashes(size))
	if isDamage(err) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.forgetDamage(err)
	}
	return err
}

// hashes reads the tree of the first size facts, which the file must cover.
func (t *tree) hashes(size int64) hashReader {
	blocks := map[int64][]tlog.Hash{}
	return func(index int64) (_ tlog.Hash, err error) {
		level, n := tlog.SplitStoredHashIndex(index)
		if level >= blockLevel {
			return t.node(tlog.StoredHashIndex(level-blockLevel, n))
		}
		width := int64(blockFacts >> level)
		block := n / width
		if blocks[block] == nil {
			if blocks[block], err = t.blockNodes(block, min(blockFacts, size-block*blockFacts)); err != nil {
				return tlog.Hash{}, err
			}
		}
		return blocks[block][tlog.StoredHashIndex(level, n%width)], nil
	}
}

// hashReader is a tlog.HashReader that reads one hash at a time.
type hashReader func(index int64) (tlog.Hash, error)

func (read hashReader) ReadHashes(indexes []int64) (hashes []tlog.Hash, err error) {
	hashes = make([]tlog.Hash, len(indexes))
	for i := 0; i < len(indexes) && err == nil; i++ {
		hashes[i], err = read(indexes[i])
	}
	return hashes, err
}

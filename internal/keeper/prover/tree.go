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

	"golang.org/x/mod/sumdb/tlog"

	"kestrelgrid.example/assay/internal/disk"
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

	mu   sync.Mutex
	file disk.File
	// blocks is how many whole blocks the file covers. It counts once checked is set.
	blocks  int64
	checked bool
}

func openTree(dir disk.FS, network []byte, record Record) (*tree, error) {
	file, err := dir.Edit(treeFile)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = dir.Create(treeFile)
	}
	return &tree{network: network, record: record, file: file}, err
}

// grow adds up to limit blocks of the first size facts, and reports whether the file then covers all.
func (t *tree) grow(size, limit int64) (covered bool, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.checked && size >= blockFacts {
		if err := t.adopt(int64(t.record.Count())); err != nil {
			return false, err
		}
	}
	for ; t.blocks < size/blockFacts && limit > 0; limit-- {
		if err := t.addBlock(); err != nil {
			return false, err
		}
	}
	return t.blocks >= size/blockFacts, nil
}

// adopt takes over as much of an earlier file as the record has facts for,
// unless its last block shows it to be of another history.
func (t *tree) adopt(facts int64) error {
	size, err := t.file.Size()
	if err != nil {
		return err
	}
	t.blocks = min(blocksWithin(size/nodeBytes), facts/blockFacts)
	for t.blocks > 0 {
		want, err := t.blockHash(t.blocks - 1)
		if err != nil {
			return err
		}
		stored, err := t.node(tlog.StoredHashIndex(0, t.blocks-1))
		if errors.Is(err, errDamaged) {
			continue
		} else if err != nil {
			return err
		}
		if stored != want {
			t.blocks = 0
		}
		break
	}
	t.checked = true
	return t.file.Truncate(tlog.StoredHashCount(t.blocks) * nodeBytes)
}

// blocksWithin returns how many blocks the first nodes of the file cover.
func blocksWithin(nodes int64) int64 {
	return int64(sort.Search(int(nodes), func(n int) bool { return tlog.StoredHashCount(int64(n)+1) > nodes }))
}

func (t *tree) addBlock() error {
	hash, err := t.blockHash(t.blocks)
	if err != nil {
		return err
	}
	nodes, err := tlog.StoredHashesForRecordHash(t.blocks, hash, hashReader(t.node))
	if err != nil {
		return err
	}
	first := tlog.StoredHashIndex(0, t.blocks)
	var data []byte
	for i, node := range nodes {
		data = append(data, encodeNode(first+int64(i), node)...)
	}
	if _, err := t.file.WriteAt(data, first*nodeBytes); err != nil {
		return err
	}
	t.blocks++
	return nil
}

func encodeNode(index int64, hash tlog.Hash) []byte {
	checksum := disk.Checksum(binary.BigEndian.AppendUint64(hash[:], uint64(index)))
	return binary.BigEndian.AppendUint32(hash[:], checksum)
}

var errDamaged = errors.New("the file of tree hashes is damaged, and is being made again")

// node reads one node of the file. If that is damaged, it gives up the file from there on.
func (t *tree) node(index int64) (tlog.Hash, error) {
	data := make([]byte, nodeBytes)
	if n, err := t.file.ReadAt(data, index*nodeBytes); n < nodeBytes && !errors.Is(err, io.EOF) {
		return tlog.Hash{}, err
	}
	hash := tlog.Hash(data)
	if !bytes.Equal(data, encodeNode(index, hash)) {
		t.blocks = min(t.blocks, blocksWithin(index))
		return tlog.Hash{}, errDamaged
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
	if _, err := t.grow(size, stride); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if size >= blockFacts && t.blocks < size/blockFacts {
		return errBehind
	}
	blocks := map[int64][]tlog.Hash{}
	return use(hashReader(func(index int64) (_ tlog.Hash, err error) {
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
	}))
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

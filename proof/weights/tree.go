package weights

import (
	"crypto/sha256"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// leaves returns those of a run of rows, given the key that follows it.
func leaves(rows []*pb.WeightRow, nextKey []byte) []tlog.Hash {
	hashes := make([]tlog.Hash, len(rows))
	for i := len(rows) - 1; i >= 0; i-- {
		hashes[i] = leaf(rows[i], nextKey)
		nextKey = rows[i].GetKey()
	}
	return hashes
}

// rootOf returns the hash of the RFC 6962 tree over some leaves, or over subtrees that all but the last fill to the same height.
func rootOf(nodes []tlog.Hash) tlog.Hash {
	switch len(nodes) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return nodes[0]
	}
	left := leftSize(len(nodes))
	return tlog.NodeHash(rootOf(nodes[:left]), rootOf(nodes[left:]))
}

// pathOf returns the audit path of one of those nodes, with its hashes end to end.
func pathOf(nodes []tlog.Hash, index int) []byte {
	if len(nodes) <= 1 {
		return nil
	}
	left := leftSize(len(nodes))
	own, other := nodes[:left], nodes[left:]
	if index >= left {
		own, other, index = other, own, index-left
	}
	sibling := rootOf(other)
	return append(pathOf(own, index), sibling[:]...)
}

// leftSize returns the largest power of two below a size.
func leftSize(size int) int { return 1 << (bits.Len(uint(size-1)) - 1) }

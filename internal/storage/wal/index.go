package wal

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// entryOverhead is roughly the memory of a cached entry beyond its record.
const entryOverhead = 100

// place says where an entry's record is.
type place struct {
	segment      *segment
	offset, size int64
	term         uint64
	cached       *raftpb.Entry // nil unless among the newest
}

// index finds every entry after base, and caches the newest.
type index struct {
	base, baseTerm uint64 // the last entry discarded
	places         []place

	uncached               int // places before this have left the cache
	cacheBytes, cacheLimit int64
}

func (x *index) last() uint64 { return x.base + uint64(len(x.places)) }

// term requires base <= i <= last.
func (x *index) term(i uint64) uint64 {
	if i == x.base {
		return x.baseTerm
	}
	return x.places[i-x.base-1].term
}

// follows reports whether entry i may be written: it leaves no gap and does not
// reach into what was discarded.
func (x *index) follows(i uint64) bool { return i > x.base && i-1 <= x.last() }

// replace makes places the end of the log from entry first onwards.
func (x *index) replace(first uint64, places []place) {
	keep := int(first - x.base - 1)
	for i := keep; i < len(x.places); i++ {
		x.evict(i)
	}
	x.places, x.uncached = append(x.places[:keep], places...), min(x.uncached, keep)
	for _, p := range places {
		if p.cached != nil {
			x.cacheBytes += p.size + entryOverhead
		}
	}
	for ; x.cacheBytes > x.cacheLimit; x.uncached++ {
		x.evict(x.uncached)
	}
}

func (x *index) evict(i int) {
	if p := &x.places[i]; p.cached != nil {
		p.cached = nil
		x.cacheBytes -= p.size + entryOverhead
	}
}

// discard drops the first count places and sets the base that the rest follow.
func (x *index) discard(count int, base, baseTerm uint64) {
	for i := range count {
		x.evict(i)
	}
	x.places, x.uncached = slices.Clone(x.places[count:]), max(x.uncached-count, 0)
	x.base, x.baseTerm = base, baseTerm
}

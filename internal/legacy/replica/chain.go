package replica

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/storage/wal"
	"kestrelgrid.example/assay/internal/support/canon"
)

// Raft takes two entries with one index and term to be equal. Here each entry also has a hash that
// covers the whole log up to it, and keepers compare those. A snapshot stores the hash at its
// index, and the rest is worked out again at each start.
//
// The chain begins at the first entry of formatRejoin. Logs of earlier releases have none, so
// their hashes are all zero, wherever each keeper has compacted.

// mark is what a node keeps in memory of one entry.
type mark struct {
	term  uint64
	stamp int64 // that of the last proposal up to here, or zero if that is not known
	hash  digest
	// lastChange is the index of the last change of voters up to here, and changeBefore that of the one before. They are zero in a snapshot.
	lastChange, changeBefore uint64
	// The last change promotes its subject, or removes it.
	subject  uint64
	promotes bool
}

func (m mark) isChained() bool { return m.hash != digest{} }

// next returns the mark of the entry that follows. That may be a name, which stands for its proposal.
func (m mark) next(e *pb.Entry, payload digest) mark {
	m.term = e.GetTerm()
	prefix := e.GetData()[:min(len(e.GetData()), prefixSize)]
	if isStamped(e) {
		m.stamp = stampOfEntry(e)
		prefix = frame(formatProposal, uint64(m.stamp), nil)
	}
	if changesVoters(e) {
		m.lastChange, m.changeBefore = e.GetIndex(), m.lastChange
		change, _ := memberChangeOf(e)
		m.subject, m.promotes = change.GetNodeId(), change.GetType() == pb.ConfChangeAddNode
	}
	if _, begins := rejoinOf(e); begins || m.isChained() {
		place := canon.New("log-entry").Bytes(m.hash[:]).Uint(e.GetIndex()).Uint(e.GetTerm())
		m.hash = place.Uint(uint64(e.GetType())).Bytes(prefix).SumAfter(payload[:])
	}
	return m
}

// payloadHash covers what follows the prefix of an entry's data, so stamping does not change it.
func payloadHash(data []byte) digest { return sha256.Sum256(data[min(len(data), prefixSize):]) }

// chain has a mark for each entry that Raft holds, durable or not, from the snapshot or earlier.
type chain struct {
	base  uint64 // the index of the first mark
	marks []mark
}

func (c *chain) last() uint64 { return c.base + uint64(len(c.marks)) - 1 }

func (c *chain) at(index uint64) (m mark, held bool) {
	if index < c.base || index > c.last() {
		return mark{}, false
	}
	return c.marks[index-c.base], true
}

func (c *chain) extend(e *pb.Entry, payload digest) {
	c.marks = append(c.marks, c.marks[len(c.marks)-1].next(e, payload))
}

// replaceFrom puts marks in the place of all from an index onwards.
func (c *chain) replaceFrom(index uint64, marks []mark) {
	c.marks = append(c.marks[:index-c.base], marks...)
}

// dropBefore forgets the marks before an index.
func (c *chain) dropBefore(index uint64) {
	if index > c.base {
		c.base, c.marks = index, slices.Clone(c.marks[index-c.base:])
	}
}

// newChain begins at a snapshot.
func newChain(meta *pb.SnapshotMetadata, body snapshotBody) chain {
	first := mark{term: meta.GetTerm(), hash: body.hash}
	if first.isChained() { // earlier releases stored a stamp that later entries may precede
		first.stamp = body.stamp
	}
	return chain{base: meta.GetIndex(), marks: []mark{first}}
}

// readLog extends the chain to the end of a log, and shows visit each entry.
func (c *chain) readLog(log *wal.Log, last uint64, visit func(*pb.Entry)) error {
	for c.last() < last {
		page, err := log.Entries(c.last()+1, last+1, maxApplyingBytes)
		if err != nil {
			return fmt.Errorf("reading entry %d: %w", c.last()+1, err)
		}
		for _, e := range page {
			visit(e)
			c.extend(e, payloadHash(e.GetData()))
		}
	}
	return nil
}

// chainOwn marks the entries that this node has appended as leader. A follower's are marked before Raft sees them.
func (n *Node) chainOwn(entries []*pb.Entry) {
	for _, e := range entries {
		switch name := n.intake.stamping.name; {
		case e.GetIndex() <= n.chain.last():
		case name != copyName{}:
			n.chain.extend(e, name.hash)
		default:
			n.chain.extend(e, payloadHash(e.GetData()))
		}
	}
}

// chainedLog is the log as Raft reads it. It withholds entries from before the chain, since no head could be signed for them.
type chainedLog struct {
	*wal.Log
	chain *chain
}

func (l chainedLog) Entries(from, to, maxBytes uint64) ([]*pb.Entry, error) {
	if from <= l.chain.base {
		return nil, raft.ErrCompacted
	}
	return l.Log.Entries(from, to, maxBytes)
}

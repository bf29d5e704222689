package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/disk"
)

const (
	checkpointName  = "checkpoint"
	checkpointMagic = "assay/1/wal-checkpoint\n"
)

// checkpoint stands in for all that the segments hold before one offset.
type checkpoint struct {
	base, baseTerm uint64
	segment        uint64
	offset         int64
	state          state
	snapshot       *raftpb.Snapshot
}

// Install replaces every entry with a snapshot, atomically and durably. It is
// for a snapshot from the leader and for the first one, whose index may be zero.
// The term and vote of hard, unless it is empty, are stored in the same step,
// and the commit index becomes the snapshot's. A snapshot that is no newer than
// the one held is refused with raft.ErrSnapOutOfDate.
func (l *Log) Install(snapshot *raftpb.Snapshot, hard *raftpb.HardState) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.install(snapshot, l.state.with(hard))
}

func (l *Log) install(snapshot *raftpb.Snapshot, next state) error {
	at := snapshot.GetMetadata()
	if held := l.snapshot.GetMetadata().GetIndex(); held != 0 && at.GetIndex() <= held {
		return raft.ErrSnapOutOfDate
	}
	c := checkpoint{base: at.GetIndex(), baseTerm: at.GetTerm(), state: next, snapshot: snapshot}
	c.state.commit = at.GetIndex()
	return l.attempt(func() error { return l.writeCheckpoint(c, len(l.index.places)) })
}

// Compact durably stores a snapshot of this log's own entries, and discards the
// entries up to and including through, which must not be past the snapshot. A
// lower through keeps entries for slow followers. A snapshot that is older than
// the one held is refused with raft.ErrSnapOutOfDate.
func (l *Log) Compact(snapshot *raftpb.Snapshot, through uint64) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	at := snapshot.GetMetadata()
	switch {
	case at.GetIndex() < l.snapshot.GetMetadata().GetIndex():
		return raft.ErrSnapOutOfDate
	case at.GetIndex() > l.index.last() || at.GetTerm() != l.index.term(at.GetIndex()):
		return fmt.Errorf("the log has no entry %d of term %d to take a snapshot at", at.GetIndex(), at.GetTerm())
	case through > at.GetIndex():
		return fmt.Errorf("a snapshot at entry %d cannot replace the entries through %d", at.GetIndex(), through)
	}
	through = max(through, l.index.base)
	c := checkpoint{base: through, baseTerm: l.index.term(through), state: l.state, snapshot: snapshot}
	return l.attempt(func() error { return l.writeCheckpoint(c, int(through-l.index.base)) })
}

// writeCheckpoint completes c so that replay skips the first discarded entries,
// stores it, and removes the segments that it makes needless.
func (l *Log) writeCheckpoint(c checkpoint, discarded int) error {
	if err := l.sync(); err != nil {
		return err
	}
	c.segment, c.offset = l.tail().number, l.tail().size
	if kept := l.index.places[discarded:]; len(kept) > 0 {
		c.segment, c.offset = kept[0].segment.number, kept[0].offset
	}
	c.snapshot = raftpb.EnsureSnapshot(&raftpb.Snapshot{Metadata: proto.CloneOf(c.snapshot.GetMetadata()), Data: c.snapshot.GetData()})
	encoded, err := c.encode()
	if err != nil {
		return err
	}
	if err := disk.WriteFile(l.dir, checkpointName, encoded); err != nil {
		return err
	}

	l.mu.Lock()
	l.index.discard(discarded, c.base, c.baseTerm)
	l.adopt(c.snapshot, c.state)
	l.mu.Unlock()

	for l.segments[0].number < c.segment {
		old := l.segments[0]
		l.segments = l.segments[1:]
		if err := errors.Join(old.file.Close(), l.dir.Remove(segmentName(old.number))); err != nil {
			return err
		}
	}
	return nil
}

// adopt raises the commit index to the snapshot's. Only committed entries reach
// a snapshot, and Raft refuses to start from a commit index before its log.
func (l *Log) adopt(snapshot *raftpb.Snapshot, s state) {
	s.commit = max(s.commit, snapshot.GetMetadata().GetIndex())
	l.snapshot, l.state = snapshot, s
}

func (c checkpoint) encode() ([]byte, error) {
	snapshot, err := proto.Marshal(c.snapshot)
	if err != nil {
		return nil, err
	}
	if len(snapshot) > math.MaxInt32 {
		return nil, fmt.Errorf("the snapshot has %d bytes; the limit is %d", len(snapshot), math.MaxInt32)
	}
	out := []byte(checkpointMagic)
	out = record{kind: kindBase, ints: [3]uint64{c.base, c.baseTerm}}.appendTo(out)
	out = record{kind: kindResume, ints: [3]uint64{c.segment, uint64(c.offset)}}.appendTo(out)
	out = c.state.record().appendTo(out)
	return record{kind: kindSnapshot, body: snapshot}.appendTo(out), nil
}

// decodeCheckpoint parses what follows the magic.
func decodeCheckpoint(raw []byte) (checkpoint, error) {
	c := checkpoint{snapshot: &raftpb.Snapshot{}}
	records := recordReader{in: bytes.NewReader(raw), left: int64(len(raw))}
	for _, kind := range []byte{kindBase, kindResume, kindState, kindSnapshot} {
		r, err := records.next()
		if err != nil || r.kind != kind {
			return checkpoint{}, errBadRecord
		}
		switch kind {
		case kindBase:
			c.base, c.baseTerm = r.ints[0], r.ints[1]
		case kindResume:
			c.segment, c.offset = r.ints[0], int64(r.ints[1])
		case kindState:
			c.state = r.state()
		case kindSnapshot:
			if err := proto.Unmarshal(r.body, c.snapshot); err != nil {
				return checkpoint{}, err
			}
		}
	}
	c.snapshot = raftpb.EnsureSnapshot(c.snapshot)
	if records.left != 0 || c.offset < unpaged.head() || c.base > c.snapshot.GetMetadata().GetIndex() || c.base > math.MaxInt64 {
		return checkpoint{}, errors.New("its records contradict each other")
	}
	return c, nil
}

package wal

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// maxBuffer bounds the encoding buffer that is kept between writes.
const maxBuffer = 16 << 20

// Append writes consecutive entries, replacing any from the first one's index
// onwards, and the hard state unless it is empty. A crash keeps all of a call
// or none, and never a call without those before it. The result can be read at
// once, but is durable only after Sync.
func (l *Log) Append(hard *raftpb.HardState, entries []*raftpb.Entry) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.append(entries, l.state.with(hard))
}

func (l *Log) append(entries []*raftpb.Entry, next state) error {
	for len(entries) > 0 && entries[0].GetIndex() <= l.index.base {
		entries = entries[1:]
	}
	for i, e := range entries {
		if first := entries[0].GetIndex(); !l.index.follows(first) || e.GetIndex() != first+uint64(i) {
			return fmt.Errorf("entry %d would leave a gap in the log", e.GetIndex())
		}
		if len(e.GetData()) > MaxEntryBytes {
			return fmt.Errorf("entry %d has %d bytes; the limit is %d", e.GetIndex(), len(e.GetData()), MaxEntryBytes)
		}
	}
	return l.attempt(func() error { return l.writeBatch(entries, next) })
}

// SetMeta stores a small blob of the caller's. It is ordered with appends, and
// like them is durable only after Sync.
func (l *Log) SetMeta(meta []byte) error {
	if err := checkMeta(meta); err != nil {
		return err
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	next := l.state
	next.meta = string(meta)
	return l.attempt(func() error { return l.writeBatch(nil, next) })
}

func checkMeta(meta []byte) error {
	if len(meta) > MaxMetaBytes {
		return fmt.Errorf("the meta blob has %d bytes; the limit is %d", len(meta), MaxMetaBytes)
	}
	return nil
}

// Sync makes every earlier write durable. It is free if there was none.
func (l *Log) Sync() error { return l.makeDurable(l.sync) }

// Flush is Sync in half the time. But until the next call of either, damage to the writes
// that it made durable is taken for a torn tail, and they are cut off without an error.
func (l *Log) Flush() error { return l.makeDurable(l.flush) }

func (l *Log) makeDurable(sync func() error) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.attempt(sync) // guard: sync-segment
}

func (s state) with(hard *raftpb.HardState) state {
	if !raft.IsEmptyHardState(hard) {
		s.term, s.vote, s.commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
	}
	return s
}

// attempt runs disk work unless some has failed before.
func (l *Log) attempt(work func() error) error {
	if l.failure == nil {
		if err := work(); err != nil {
			l.failure = fmt.Errorf("write the log: %w", err)
		}
	}
	return l.failure
}

func (l *Log) tail() *segment { return l.segments[len(l.segments)-1] }

func (l *Log) sync() error {
	if tail := l.tail(); tail.synced < tail.size {
		return tail.sync()
	}
	return l.flush()
}

func (l *Log) flush() error {
	if tail := l.tail(); tail.synced < tail.size || tail.unmarked {
		return tail.flush()
	}
	return nil
}

func (l *Log) writeBatch(entries []*raftpb.Entry, next state) error {
	if len(entries) == 0 && next == l.state {
		return nil
	}
	if l.tail().size >= l.segmentBytes || l.tail().geometry == unpaged {
		if err := l.roll(); err != nil {
			return err
		}
	}
	tail, batch, places := l.tail(), l.buffer[:0], make([]place, len(entries))
	for i, e := range entries {
		r := entryRecord(e)
		places[i] = place{segment: tail, offset: tail.size + int64(len(batch)), size: r.size(), term: e.GetTerm(), cached: e}
		batch = r.appendTo(batch)
	}
	batch = next.record().appendTo(batch)
	if cap(batch) <= maxBuffer {
		l.buffer = batch
	}
	if _, err := tail.file.WriteAt(batch, tail.size); err != nil {
		return err
	}
	tail.size += int64(len(batch))

	l.mu.Lock()
	defer l.mu.Unlock()
	if len(entries) > 0 {
		l.index.replace(entries[0].GetIndex(), places)
	}
	l.state = next
	return nil
}

// roll starts a segment once the last is durable, so that only the newest can
// have a torn tail. Nothing is written to it until the last one says that it exists.
func (l *Log) roll() error {
	if err := l.sync(); err != nil {
		return err
	}
	last := l.tail()
	next, err := createSegment(l.dir, last.number+1, l.pageBytes)
	if err != nil {
		return err
	}
	l.segments = append(l.segments, next)
	return last.markContinued()
}

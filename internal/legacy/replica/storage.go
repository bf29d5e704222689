package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// bootstrapIndex is the index of the snapshot from which every record starts.
// It holds the founding members and no state.
const bootstrapIndex = 1

// metaWhole marks a log that has held the whole record at some time. One that
// is still being refilled after a wipe lacks it, however often it restarts.
const metaWhole = "whole/1"

// Bootstrap makes an empty log a founding member of a new record. It is for
// set-up only. A keeper never calls it when it starts, so one that has lost
// its disk cannot found a second record.
func Bootstrap(log *wal.Log, members []uint64) error {
	members = slices.Sorted(slices.Values(members))
	if err := checkMembers(members); err != nil {
		return err
	}
	if !log.Empty() {
		return errors.New("the data folder already holds a record")
	}
	first := newSnapshot(bootstrapIndex, 1, &pb.ConfState{Voters: members}, frame(formatUnsignedSnapshot, 0, nil))
	if err := log.Install(first, &pb.HardState{Term: new(uint64(1))}); err != nil {
		return err
	}
	if err := log.SetMeta([]byte(metaWhole)); err != nil {
		return err
	}
	return log.Sync()
}

func newSnapshot(index, term uint64, members *pb.ConfState, data []byte) *pb.Snapshot {
	return &pb.Snapshot{Data: data, Metadata: &pb.SnapshotMetadata{Index: &index, Term: &term, ConfState: members}}
}

func readDiskEnd(log *wal.Log, snapshot *pb.Snapshot) (end consensus.DiskEnd, err error) {
	if end.Index, err = log.LastIndex(); err != nil || end.Index == 0 {
		return end, err
	}
	if end.Term, err = log.Term(end.Index); err != nil {
		return end, err
	}
	end.Stamp, err = latestStamp(log, snapshot, end.Index)
	return end, err
}

// extend moves a disk's end by a write that is durable.
func (w Write) extend(end *consensus.DiskEnd) {
	if w.install != nil {
		meta := w.install.GetMetadata()
		*end = consensus.DiskEnd{Index: meta.GetIndex(), Term: meta.GetTerm(), Stamp: bodyOf(w.install).stamp}
	}
	for _, e := range w.entries {
		end.Index, end.Term = e.GetIndex(), e.GetTerm()
		if entry, ok := proposalOf(e); ok {
			end.Stamp = entry.Stamp
		}
	}
}

// latestStamp returns a stamp no earlier than any in the log.
func latestStamp(log *wal.Log, snapshot *pb.Snapshot, last uint64) (int64, error) {
	for i := last; i > snapshot.GetMetadata().GetIndex(); i-- {
		page, err := log.Entries(i, i+1, 0)
		if err != nil {
			return 0, err
		}
		if entry, ok := proposalOf(page[0]); ok {
			return entry.Stamp, nil
		}
	}
	body, err := decodeSnapshot(snapshot.GetData())
	return body.stamp, err
}

// Write is disk work, with the promises that may be made once it is durable.
type Write struct {
	hard    *pb.HardState // the latest, whether or not it changed
	promise bool          // the term, the vote or the members changed
	install *pb.Snapshot
	entries []*pb.Entry
	whole   bool
	compact *pb.Snapshot
	through uint64 // the last entry that compact discards

	replies []Message
	local   []*pb.Message
}

// Persist makes writes durable, with one fsync for all their entries. It
// must be given a Node's writes in order, and may run beside the Node.
func Persist(log *wal.Log, writes []Write) error {
	for _, w := range writes {
		if err := w.store(log); err != nil {
			return fmt.Errorf("writing the log: %w", err)
		}
	}
	if err := log.Sync(); err != nil { // guard: sync-log
		return fmt.Errorf("syncing the log: %w", err)
	}
	return nil
}

func (w Write) store(log *wal.Log) error {
	if w.install != nil {
		if err := log.Install(w.install, w.hard); err != nil {
			return err
		}
	}
	// A commit index can be learnt again, so alone it is not worth an fsync.
	if w.promise || len(w.entries) > 0 || w.compact != nil {
		if err := log.Append(w.hard, w.entries); err != nil {
			return err
		}
	}
	if w.compact != nil {
		if err := log.Compact(w.compact, w.through); err != nil && !errors.Is(err, raft.ErrSnapOutOfDate) {
			return err
		}
	}
	if w.whole {
		return log.SetMeta([]byte(metaWhole))
	}
	return nil
}

// Batch is work for the Machine: a snapshot or one committed entry.
type Batch struct {
	snapshot *pb.Snapshot
	entry    *pb.Entry
	local    []*pb.Message
	// read waits for the entry's Read. It is nil if the entry is not read ahead.
	read   func() any
	ended  func() bool
	result *result
}

// result is where Run leaves what the Machine said.
type result struct {
	wanted consensus.Members
	useful int
	// isLast is set for the entry that ends the log, and isVoid for all that follow it.
	isLast, isVoid bool
}

// Run gives the batch to the machine. Batches must run in order, and may run
// beside the Node.
func (b Batch) Run(machine consensus.Machine) error {
	if b.ended() { // guard: nothing-follows-the-end
		b.result.isVoid = true
		return nil
	}
	if index := b.snapshot.GetMetadata().GetIndex(); index > bootstrapIndex {
		body, err := decodeSnapshot(b.snapshot.GetData())
		if err == nil {
			err = machine.Restore(index, body.state)
		}
		if err == nil && b.ended() {
			err = errors.New("its rules run on signed votes, and this log is Raft's")
		}
		if err != nil {
			return fmt.Errorf("restoring the snapshot at entry %d: %w", index, err)
		}
	}
	if entry, ok := proposalOf(b.entry); ok {
		if b.read != nil {
			entry.Read = b.read()
		}
		if err := machine.Apply(entry); err != nil {
			return fmt.Errorf("applying entry %d: %w", entry.Index, err)
		}
		b.result.useful = machine.Useful()
	}
	b.result.wanted, b.result.isLast = machine.Members(), b.ended()
	return nil
}

func (b Batch) lastIndex() uint64 {
	return max(b.entry.GetIndex(), b.snapshot.GetMetadata().GetIndex())
}

package core

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Log is the part of the replica that archiving needs.
type Log interface {
	Entries(from, to uint64) iter.Seq2[consensus.Entry, error]
	Compact(index uint64, snapshot []byte) error
}

// Unarchived returns how many settled epochs wait in memory for Archive.
func (c *Core) Unarchived() int { return len(c.state.Load().settled) }

// NextToArchive returns the summary of the oldest of those, or nil.
func (c *Core) NextToArchive() *pb.Epoch {
	settled := c.state.Load().settled
	if len(settled) == 0 {
		return nil
	}
	return settled[0].Summary()
}

// LastArchived returns the checkpoint after the last epoch in the archive.
func (c *Core) LastArchived() *pb.Checkpoint {
	s := c.state.Load()
	if len(s.settled) > 0 {
		return s.settled[0].Before()
	}
	return s.view.Before()
}

// Archive stores the oldest settled epoch that is still in memory, prunes old
// openings, and only then compacts the log. It returns the epoch's number, or
// 0 if there was none. It must not run beside a Fill of the archive. After an
// error the keeper must halt.
func (c *Core) Archive(log Log) (uint64, error) {
	waiting := c.state.Load().settled
	if len(waiting) == 0 {
		return 0, nil
	}
	epoch := waiting[0]
	after := epoch.After()
	if err := c.store.Write(epoch, c.recordedEntries(log, epoch.Before().GetIndex()+1, after.GetIndex())); err != nil {
		return 0, err
	}
	if err := c.config.Archive.Prune(c.FirstOpenings(epoch.Number())); err != nil {
		return 0, err
	}
	snapshot, err := proto.Marshal(after)
	if err != nil {
		return 0, err
	}
	c.publish(func(s *state) {
		s.settled = slices.DeleteFunc(slices.Clone(s.settled), func(e ledger.Record) bool { return e.Number() == epoch.Number() })
		s.skipped = slices.DeleteFunc(slices.Clone(s.skipped), func(index uint64) bool { return index < after.GetIndex() })
	})
	return epoch.Number(), log.Compact(after.GetIndex(), snapshot)
}

// recordedEntries yields applied entries that are not archived yet, less those that were skipped.
func (c *Core) recordedEntries(log Log, from, to uint64) iter.Seq2[*pb.Entry, error] {
	skipped := c.state.Load().skipped
	return func(yield func(*pb.Entry, error) bool) {
		for committed, err := range log.Entries(from, to) {
			if err != nil {
				yield(nil, err)
				return
			}
			if _, isSkipped := slices.BinarySearch(skipped, committed.Index); !isSkipped && !yield(decodeEntry(committed), nil) {
				return
			}
		}
	}
}

// FirstOpenings returns the oldest epoch that keeps its openings once last is settled.
func (c *Core) FirstOpenings(last uint64) uint64 {
	return last + 1 - min(last, c.config.KeepOpenings)
}

package core

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Log is the part of the replica that archiving needs.
type Log interface {
	Entries(from, to uint64) iter.Seq2[replica.Entry, error]
	Compact(index uint64, snapshot []byte) error
}

// Unarchived returns how many settled epochs wait in memory for Archive.
func (c *Core) Unarchived() int { return len(c.state.Load().settled) }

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
	if err := c.store.Write(epoch, decodeEntries(log, epoch.Before().GetIndex()+1, after.GetIndex())); err != nil {
		return 0, err
	}
	if err := c.config.Archive.Prune(c.firstOpenings(epoch.Number())); err != nil {
		return 0, err
	}
	snapshot, err := proto.Marshal(after)
	if err != nil {
		return 0, err
	}
	c.publish(func(s *state) {
		s.settled = slices.DeleteFunc(slices.Clone(s.settled), func(e ledger.Record) bool { return e.Number() == epoch.Number() })
	})
	return epoch.Number(), log.Compact(after.GetIndex(), snapshot)
}

func decodeEntries(log Log, from, to uint64) iter.Seq2[*pb.Entry, error] {
	return func(yield func(*pb.Entry, error) bool) {
		for committed, err := range log.Entries(from, to) {
			var entry *pb.Entry
			if err == nil {
				entry, err = decodeEntry(committed)
			}
			if !yield(entry, err) {
				return
			}
		}
	}
}

// Needs says what the archive must hold before another keeper's snapshot is
// accepted: epochs 1 to last, with openings from firstOpenings on.
func (c *Core) Needs(snapshot []byte) (last, firstOpenings uint64, err error) {
	checkpoint, err := decodeSnapshot(snapshot)
	if err != nil {
		return 0, 0, err
	}
	last = checkpoint.GetEpoch() - 1
	return last, c.firstOpenings(last), nil
}

// firstOpenings returns the oldest epoch that keeps its openings once last is settled.
func (c *Core) firstOpenings(last uint64) uint64 {
	return last + 1 - min(last, c.config.KeepOpenings)
}

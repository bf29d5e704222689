package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Any feeder can write false files with the right checksums. So before a keeper says how far a backup reaches, it compares
// all that a new network would take from that with its own copy: the last epoch's ending, and every entry after it.

// reachAsOwn returns how far the log leads from a mark, up to any damage. It fails unless it has just the keeper's entries so far.
func (l *Log) reachAsOwn(ctx context.Context, from mark, log backups.Log) (mark, error) {
	if err := l.noteOwn(from, log); err != nil {
		return from, err
	}
	at, err := l.reachChecking(ctx, from, func(s span, held []mark) error {
		if !l.isOwn(held, log.End) { // guard: same-entries
			return l.ofAnotherHistory(s.name())
		}
		return nil
	})
	switch {
	case err != nil && !isDamage(err):
		return at, err
	case at.index > log.End:
		return at, errBackupAhead
	case at.index < log.Start.GetIndex():
		return at, errLacksEpochs
	}
	return at, nil
}

// noteOwn has the marks of the keeper's log run from a mark to that log's end.
func (l *Log) noteOwn(from mark, log backups.Log) error {
	if log.End < from.index {
		return errBackupAhead
	}
	if len(l.own) == 0 || l.own[len(l.own)-1].index < log.Start.GetIndex() {
		l.own = []mark{markAt(log.Start)}
	}
	for entry, err := range log.Entries(l.own[len(l.own)-1].index+1, log.End) {
		if err != nil {
			return err
		}
		l.own = append(l.own, markOf(entry))
	}
	through := l.ownThrough(from.index)
	if through == 0 {
		return errLacksEpochs
	}
	if !l.own[through-1].matches(from) {
		return l.ofAnotherHistory("")
	}
	l.own = l.own[through-1:]
	return nil
}

// ownThrough counts the keeper's marks up to an index.
func (l *Log) ownThrough(index uint64) int {
	count, _ := slices.BinarySearchFunc(l.own, index+1, func(m mark, index uint64) int { return cmp.Compare(m.index, index) })
	return count
}

// isOwn reports whether a run of marks is the keeper's, with none added or left out, as far as the keeper's log goes.
func (l *Log) isOwn(held []mark, end uint64) bool {
	own := l.own[:l.ownThrough(end)]
	if held[0].index > end {
		return true
	}
	own = own[l.ownThrough(held[0].index)-1:]
	common := min(len(held), len(own))
	return slices.EqualFunc(held[:common], own[:common], mark.matches) && (len(held) == common || held[common].index > end)
}

// endAsKeepers returns where the backup's last epoch ends. It fails if a keeper that has archived that epoch has another ending.
func (b *Backup) endAsKeepers(data string) (*pb.Checkpoint, error) {
	present, err := b.presentArchive()
	if err != nil {
		return nil, err
	}
	folder, err := setup.ReadArchive(data, b.Network, b.KeepersBucket)
	if err != nil {
		return nil, err
	}
	store := b.storeOf(present)
	held, err := store.CommonEnding(b.Epoch)
	if err != nil {
		return nil, err
	}
	switch own, err := b.storeOf(archive.View(folder)).CommonEnding(b.Epoch); {
	case errors.Is(err, fs.ErrNotExist) || isDamage(err):
		// The keeper has lost its copy, and the backup's may be the last.
	case err != nil:
		return nil, err
	case !bytes.Equal(held, own): // guard: same-ending
		path := present.Path(archive.File{Epoch: b.Epoch, Part: archive.Record})
		return nil, epochs.ForeignError{CorruptError: &disk.CorruptError{Path: path, Reason: "it ends otherwise than this keeper's"}}
	}
	end, err := store.End(b.Epoch)
	if err != nil {
		return nil, err
	}
	return end, store.CheckEnd(end)
}

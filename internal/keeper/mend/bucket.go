package mend

import (
	"context"
	"errors"
	"maps"
	"slices"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/shelf"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// ownBucket stands for the keeper's bucket among donors. It is no keeper, so its word counts for nothing.
	ownBucket = 0
	// LeastKept epochs stay on the disk, since archiving reads the one before.
	LeastKept = 2
	// mostReturned is how many moved epochs may be back on the disk after a repair, for each comeback. A bucket that is lost must not fill it.
	mostReturned = 64
)

var errCrowded = errors.New("its repair waits until the bucket has taken the epochs that were repaired before")

// FirstKept returns the oldest epoch that stays on the disk when the archive ends at a checkpoint.
// Under earlier rules all stay, since their releases read no bucket.
func (m *Mender) FirstKept(end *pb.Checkpoint) uint64 {
	if m.Shelf == nil || end.GetVersion() < protocol.Version5 {
		return 1
	}
	last := end.GetEpoch() - 1
	return min(last+1-min(last, max(m.KeepEpochs, LeastKept)), m.Core.FirstOpenings(last))
}

// MoveIfSound moves files of an archived epoch to the bucket, once it has read every byte and found that it leads to the next.
func (m *Mender) MoveIfSound(number uint64, files ...archive.File) error {
	isOnDisk := func(f archive.File) bool { return !m.Shelf.InBucket(f) }
	if !slices.ContainsFunc(files, isOnDisk) {
		return nil
	}
	if err := m.findFault(number); err != nil {
		return err
	}
	return m.move(number, files, m.Shelf.Move)
}

// KeepOnDisk brings a file back if it has been moved.
func (m *Mender) KeepOnDisk(ctx context.Context, f archive.File) error {
	if !m.Shelf.InBucket(f) {
		return nil
	}
	return m.Archive.Copy(ctx, m.Archive.Source(), f)
}

func (m *Mender) move(number uint64, files []archive.File, moveFile func(archive.File, shelf.Contents) error) error {
	for _, f := range files {
		if err := moveFile(f, m.Core.Store()); err != nil {
			return err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.returned, number)
	return nil
}

// donorsOf adds the keeper's bucket: first for an old epoch while it answers, and otherwise last.
func (m *Mender) donorsOf(from *donors, f archive.File) []uint64 {
	switch {
	case m.Shelf == nil || f.Part.Prunable():
		return from.list()
	case f.Epoch < from.firstKept && !from.hasFailed(ownBucket) && m.bucketKeepsUp():
		return slices.Insert(from.list(), 0, ownBucket)
	}
	return append(from.list(), ownBucket)
}

// comeback says how much of an old epoch a repair has brought back to the disk.
type comeback int

const (
	// indexAlone cannot leave again until its record is mended, so it takes none of the places that this needs.
	indexAlone comeback = iota + 1
	withRecord
)

func comebackOf(from *donors, f archive.File) comeback {
	if f.Part == archive.Index && from.end == nil {
		return indexAlone
	}
	return withRecord
}

// admitReturn fails if an epoch is in the bucket, and the disk has no room to take it back.
func (m *Mender) admitReturn(number uint64, comes comeback) error {
	moved := m.Shelf.Moved(number)
	m.mu.Lock()
	defer m.mu.Unlock()
	var alike int
	for _, came := range m.returned {
		if came == comes {
			alike++
		}
	}
	if moved && m.returned[number] < comes && alike >= mostReturned {
		return errCrowded
	}
	return nil
}

func (m *Mender) noteReplaced(f archive.File, comes comeback) {
	if m.Shelf == nil || f.Part.Prunable() {
		return
	}
	firstKept := m.FirstKept(m.Core.LastArchived())
	m.mu.Lock()
	defer m.mu.Unlock()
	m.replaced[f.Epoch] = true
	if f.Epoch < firstKept {
		m.returned[f.Epoch] = max(m.returned[f.Epoch], comes)
	}
}

// TakeReplaced returns the epochs of which an index or a record was replaced since the last call.
func (m *Mender) TakeReplaced() []uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer clear(m.replaced)
	return slices.Collect(maps.Keys(m.replaced))
}

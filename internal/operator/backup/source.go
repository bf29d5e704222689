package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// source is a keeper's data folder as it was at one moment.
type source struct {
	data    string
	archive *archive.Archive
	files   fileSet
	// settled is the last checkpoint in its log, or nil. If the log cannot be read, doubt says why.
	settled *pb.Checkpoint
	doubt   error
	// last is the last epoch that it has, or should have by its log.
	last uint64

	// both has the backup's files, and the keeper's where the backup has none. joined reads those.
	both   *archive.Archive
	joined *epochs.Store
}

func (b *Backup) openSource(data string) (*source, error) {
	folder, err := setup.ReadArchive(data, b.Network, b.KeepersBucket)
	if err != nil {
		return nil, err
	}
	s := &source{data: data, archive: archive.View(folder), both: archive.View(overlay{FS: folder, top: b.folder, rotten: b.rotten})}
	s.joined = b.storeOf(s.both)
	// The log is read first, since it never names an epoch before the archive has it.
	s.settled, err = setup.ReadSettled(data)
	if errors.Is(err, consensus.ErrNotFilled) {
		err = fmt.Errorf("%w: %w", ErrIncomplete, err)
	}
	if err != nil {
		s.settled, s.doubt = nil, fmt.Errorf("%s does not say how many epochs have settled: %w", data, err)
	}
	if s.files, err = listFiles(s.archive); err != nil {
		return nil, err
	}
	s.last = max(s.settled.GetEpoch(), 1) - 1
	for f := range s.files {
		if f.Part == archive.Index {
			s.last = max(s.last, f.Epoch)
		}
	}
	return s, nil
}

// openLog returns the keeper's log as it is now, up to the entry that end chooses.
func (u update) openLog(end func(*consensus.Peeked) uint64) (backups.Log, *consensus.Peeked, error) {
	folder, err := disk.OS(filepath.Join(u.from.data, setup.LogFolder))
	if err != nil {
		return backups.Log{}, nil, err
	}
	peeked, err := setup.PeekLog(folder)
	if err != nil {
		return backups.Log{}, nil, err
	}
	log := backups.Log{Start: u.Genesis, End: end(peeked), Entries: peeked.Entries}
	if len(peeked.State) > 0 {
		log.Start, err = core.DecodeSnapshot(peeked.State)
	}
	if err == nil && peeked.IsRafts {
		log.End, err = endOnRaft(u.Network, log)
	}
	if err != nil {
		return log, nil, errors.Join(err, peeked.Close())
	}
	return log, peeked, nil
}

// firstOpenings returns the epoch from which the keeper should have all openings, since it prunes the oldest first.
func (s *source) firstOpenings() uint64 {
	first := s.last
	for f := range s.files {
		if f.Part.Prunable() {
			first = min(first, f.Epoch)
		}
	}
	return first
}

type fileSet map[archive.File]bool

func listFiles(a *archive.Archive) (fileSet, error) {
	files, err := a.Files()
	set := make(fileSet, len(files))
	for _, f := range files {
		set[f] = true
	}
	return set, err
}

// overlay reads a file from the top folder if that has it, and it is not rotten.
type overlay struct {
	disk.FS
	top    disk.FS
	rotten fileSet
}

func (o overlay) openTop(name string) (disk.File, error) {
	if f, _ := archive.ParseName(name); o.rotten[f] {
		return nil, fs.ErrNotExist
	}
	return o.top.Open(name)
}

func (o overlay) Open(name string) (disk.File, error) {
	file, err := o.openTop(name)
	if errors.Is(err, fs.ErrNotExist) {
		return o.FS.Open(name)
	}
	return file, err
}

func (o overlay) Path(name string) string {
	file, err := o.openTop(name)
	if errors.Is(err, fs.ErrNotExist) {
		return o.FS.Path(name)
	}
	if err == nil {
		_ = file.Close() // it was not even read
	}
	return o.top.Path(name)
}

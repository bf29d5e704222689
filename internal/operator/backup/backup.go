// Package backup copies a keeper's settled epochs while it runs, and brings
// them back.
//
// A backup holds nothing of the open epoch and none of the replicated log. So
// a keeper that is restored from one has no vote to go back on, and cannot
// make the record differ from what anyone has seen.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Backup is an open backup folder, locked until Close.
type Backup struct {
	Manifest
	Network *pb.Network
	Genesis *pb.Checkpoint

	// LacksProofs holds the epochs whose proofs the keeper had not gathered by the end of Update. The next one copies them.
	LacksProofs []uint64

	dir     string
	archive *archive.Archive
	lock    io.Closer
}

// commit writes the manifest first, so that a new folder is known for a backup whenever it is cut short.
func (b *Backup) commit() error {
	b.Version = manifestVersion
	if err := keys.Replace(filepath.Join(b.dir, manifestFile), b.encode(b.Network)); err != nil {
		return err
	}
	return setup.Layout(b.dir).Publish(b.Network, b.Genesis)
}

// Update copies the epochs that the backup lacks from a data folder, which a
// keeper may be using, and checks each byte that it copies. It keeps the
// openings of the last keepOpenings epochs.
func (b *Backup) Update(ctx context.Context, data string, keepOpenings uint64) error {
	source, err := setup.ReadArchive(data, b.Network)
	if err != nil {
		return err
	}
	files, err := archive.List(source)
	if err != nil {
		return err
	}
	last := max(b.Epoch, lastWhole(files))
	firstOpenings := last + 1 - min(last, keepOpenings)
	if err := b.archive.Fill(ctx, archive.FolderSource(source), 1, last, firstOpenings); err != nil {
		return err
	}
	b.Epoch = last
	if err := b.commit(); err != nil {
		return err
	}
	if err := b.archive.Prune(firstOpenings); err != nil {
		return err
	}
	return b.awaitProofs(ctx, archive.FolderSource(source), firstOpenings)
}

// A keeper gathers an epoch's proofs just after it has archived the rest.
const (
	proofsPatience = 10 * time.Second
	proofsPoll     = 100 * time.Millisecond
)

// awaitProofs copies the proofs that the keeper gathers within proofsPatience, and notes the epochs that still lack theirs.
func (b *Backup) awaitProofs(ctx context.Context, source archive.Source, first uint64) error {
	store, end := epochs.NewStore(b.archive), time.Now().Add(proofsPatience)
	b.LacksProofs = nil
	for number := first; number <= b.Epoch; number++ {
		lacks, err := store.LacksProofs(number)
		for lacks && time.Now().Before(end) {
			time.Sleep(proofsPoll)
			if err := b.archive.Fill(ctx, source, number, number, number); err != nil {
				return err
			}
			lacks, err = store.LacksProofs(number)
		}
		if err != nil {
			return err
		}
		if lacks {
			b.LacksProofs = append(b.LacksProofs, number)
		}
	}
	return nil
}

// lastWhole returns the epoch before the first gap. A keeper that is being refilled has gaps.
func lastWhole(files []archive.File) (last uint64) {
	has := make(map[archive.File]bool, len(files))
	for _, f := range files {
		has[f] = true
	}
	for has[archive.File{Epoch: last + 1, Part: archive.Index}] && has[archive.File{Epoch: last + 1, Part: archive.Record}] {
		last++
	}
	return last
}

// Verify reads every byte of the backup, and names each damaged or missing file.
func (b *Backup) Verify() error {
	files, err := b.archive.Files()
	if err != nil {
		return err
	}
	var damage []error
	if whole := lastWhole(files); whole < b.Epoch {
		damage = append(damage, b.damaged("it lacks files of epoch %d", whole+1))
	}
	for _, f := range files {
		damage = append(damage, b.archive.Verify(f))
	}
	return errors.Join(damage...)
}

func (b *Backup) damaged(format string, args ...any) error {
	return &disk.CorruptError{Path: b.dir, Reason: fmt.Sprintf(format, args...)}
}

// Restore fills an empty data folder's archive, and may be run again after a
// failure. The keeper then gets the rest from the others, as after a lost disk.
func (b *Backup) Restore(ctx context.Context, data string, network *pb.Network) error {
	if err := b.isOf(network); err != nil {
		return err
	}
	// The first look spares the wait for a running keeper's lock. The second is the one that counts.
	if err := checkHasNoLog(data); err != nil {
		return err
	}
	lock, err := disk.LockContext(ctx, data)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := checkHasNoLog(data); err != nil {
		return err
	}
	target, err := openArchive(data)
	if err != nil {
		return err
	}
	return target.Fill(ctx, b.archive.Source(), 1, b.Epoch, 1)
}

func checkHasNoLog(data string) error {
	_, err := os.Stat(filepath.Join(data, setup.LogFolder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%s holds a keeper's log, which may be newer than the backup: restore into an empty folder", data)
}

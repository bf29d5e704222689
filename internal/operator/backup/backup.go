// Package backup keeps a copy of a network's settled epochs, and of the committed log that follows them.
//
// A keeper is restored from the epochs alone. So it has no vote to go back on, and cannot make the
// record differ from what anyone has seen. The log is replayed only to found a new network.
package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"time"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Backup is an open backup. One in a folder is locked until Close.
type Backup struct {
	Manifest
	Network *pb.Network
	Genesis *pb.Checkpoint

	// AtLeast is how many epochs the network is known to have settled. The caller may set it before Update.
	AtLeast uint64
	// Witness says how far the keepers have come, if the caller sets it. Update then copies every order that they have seen.
	Witness *pb.GetStatusResponse
	// KeepersBucket is the bucket of the keeper whose data folder is read. The caller sets it if that has one.
	KeepersBucket *bucket.Bucket
	// Shelving is set by the caller before Restore, if the keeper has a bucket.
	Shelving *Shelving

	// patience is how long Update waits for what the keeper lacks.
	patience time.Duration
	folder   disk.FS
	place    place
	archive  *archive.Archive
	log      *Log
	lock     io.Closer
	// tail is the best that Salvage has found, and survivors are the keepers whose logs it has read.
	tail      tail
	survivors []uint64
	// copying is the epoch that an update has got to, or 0. The files of all before it are whole.
	copying uint64
	// rotten has the archive's files that were found damaged. One that has been written again is false.
	rotten fileSet
	// gaps names the lost epochs that the last copy has passed over.
	gaps error
	// gapsEnd is the index from which it went on. The pieces before that are all that is left of those epochs, and stay.
	gapsEnd uint64
	// unlocked is set if another process has the lock. Files may then only be added.
	unlocked bool
}

// commit writes the manifest first, so that a new folder is known for a backup whenever it is cut short.
func (b *Backup) commit() error {
	// Another keeper may have named a file, and not yet synced the folder.
	if err := b.folder.Sync(); err != nil {
		return err
	}
	b.Version = manifestVersion
	if err := b.place.write(manifestFile, b.encode(b.Network), 0o600); err != nil {
		return err
	}
	return setup.Publish(b.Network, b.Genesis, b.place.write)
}

// Verify reads every byte of the backup, and names each damaged or missing file.
// If there is none, it checks that the epochs and the log form one history from the genesis on.
func (b *Backup) Verify(ctx context.Context) error {
	files, err := b.archive.Files()
	if err != nil {
		return err
	}
	_, _, err = b.retention()
	damage := []error{err}
	if _, err := readID(ctx, b.log.store); !errors.Is(err, fs.ErrNotExist) {
		damage = append(damage, err)
	}
	for _, f := range files {
		// A bucket has no lock, so keepers prune it meanwhile.
		if err := b.archive.Verify(f); !f.Part.Prunable() || !errors.Is(err, fs.ErrNotExist) {
			damage = append(damage, err)
		}
	}
	if err := errors.Join(damage...); err != nil {
		return err
	}
	if err := b.checkHistory(b.archive); err != nil {
		return err
	}
	return b.checkLog(ctx)
}

// checkLog checks the log after the last epoch or, if keepers have meanwhile replaced that by the next epoch, that one.
func (b *Backup) checkLog(ctx context.Context) error {
	last, err := b.Checkpoint()
	if err != nil {
		return err
	}
	_, err = b.log.reach(ctx, markAt(last))
	if err == nil || !errors.Is(b.checkNotOvertaken(), errOvertaken) {
		return err
	}
	present, err := b.presentArchive()
	if err == nil {
		_, err = b.storeOf(present).Follow(last, checkIn(present))
	}
	return err
}

// checkHistory checks that an archive holds the backup's epochs, each of which follows from the one before.
func (b *Backup) checkHistory(a *archive.Archive) (err error) {
	store, state := b.storeOf(a), b.Genesis
	for range b.Epoch {
		if state, err = store.Follow(state, checkIn(a)); err != nil {
			return err
		}
	}
	return nil
}

// checkIn checks the files of an archive. Only openings and proofs may be missing.
func checkIn(a *archive.Archive) epochs.Ensure {
	return func(f archive.File, check archive.Check) error {
		err := a.Check(f, check)
		switch {
		case !errors.Is(err, fs.ErrNotExist):
			return err
		case f.Part.Prunable():
			return nil
		}
		return &disk.CorruptError{Path: a.Path(f), Reason: "it is missing"}
	}
}

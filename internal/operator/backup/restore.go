package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"kestrelgrid.example/assay/internal/keeper/mend"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/bucket"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/shelf"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Shelving describes a keeper whose disk has room for its latest epochs only.
type Shelving struct {
	// Place is the keeper's own part of its bucket.
	Place                    *bucket.Bucket
	KeepEpochs, KeepOpenings uint64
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
	if err := setup.ClaimForRestore(data, network); err != nil {
		return err
	}
	folder, err := inFolder(data).sub(setup.ArchiveFolder)
	if err != nil {
		return err
	}
	shelves, err := b.mayShelve()
	if err != nil {
		return err
	}
	if !shelves {
		return b.fill(ctx, shelf.New(folder, nil), b.Epoch, b.Epoch, data)
	}
	place := b.Shelving.Place.Until(ctx)
	if err := Claim(place, b.Network, b.Genesis); err != nil {
		return err
	}
	kept := max(b.Shelving.KeepEpochs, b.Shelving.KeepOpenings, mend.LeastKept)
	return b.fill(ctx, shelf.New(folder, place.Within(setup.ArchiveFolder)), kept, b.Shelving.KeepOpenings, data)
}

// mayShelve is false under earlier rules, since their releases read no bucket.
func (b *Backup) mayShelve() (bool, error) {
	if b.Shelving == nil {
		return false, nil
	}
	end, err := b.Checkpoint()
	return end.GetVersion() >= protocol.Version5, err
}

// fill gives a data folder's archive the epochs that it lacks. So many of the latest stay on the disk, and so many get their openings.
func (b *Backup) fill(ctx context.Context, folder *shelf.Shelf, kept, withOpenings uint64, data string) error {
	target, err := archive.Open(folder)
	if err != nil {
		return err
	}
	store, state := b.storeOf(target), b.Genesis
	for number := uint64(1); number <= b.Epoch; number++ {
		if err := target.Fill(ctx, b.archive.Source(), number, number, b.Epoch+1-min(withOpenings, b.Epoch)); err != nil {
			return err
		}
		// This also covers the files that the folder had before.
		if state, err = store.Follow(state, checkIn(target)); err != nil {
			return fmt.Errorf("%w; empty %s before its keeper starts", err, data)
		}
		if number <= kept {
			continue
		}
		for _, f := range archive.KeptFilesOf(number - kept) {
			if err := folder.Move(f, store); err != nil {
				return err
			}
		}
	}
	return nil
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

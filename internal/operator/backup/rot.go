package backup

import (
	"context"
	"errors"
	"path"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// rottenIn returns the file of the backup's archive that an error calls damaged, if that fails its checksums and was not known to.
func (b *Backup) rottenIn(err error) (archive.File, bool) {
	damage, isCorrupt := errors.AsType[*disk.CorruptError](err)
	if !isCorrupt {
		return archive.File{}, false
	}
	f, isOfEpoch := archive.ParseName(path.Base(damage.Path))
	if !isOfEpoch || damage.Path != b.archive.Path(f) || b.rotten[f] {
		return f, false
	}
	exists, _ := b.archive.Exists(f) // after a failed look, the error stands
	return f, exists && isDamage(b.archive.Verify(f))
}

// copyAndMend is copyEpochs, but takes each rotten file that this meets for a missing one. So the keeper's copy is checked, and written over it.
func (u update) copyAndMend(ctx context.Context) (end *pb.Checkpoint, skipped, err error) {
	for {
		end, skipped, err = u.copyEpochs(ctx)
		f, found := u.rottenIn(err)
		if !found {
			return end, skipped, err
		}
		if _, wasMended := u.rotten[f]; wasMended {
			return nil, skipped, err
		}
		u.rotten[f] = true
	}
}

// mendLastRecord writes the keeper's copy over a last record that has rotted where no update reads. A founder may have to replay all of it.
func (u update) mendLastRecord(ctx context.Context) error {
	f := archive.File{Epoch: u.Epoch, Part: archive.Record}
	if canMend := isDamage(u.archive.Verify(f)) && u.from.archive.Verify(f) == nil; !canMend {
		return nil
	}
	u.rotten[f] = true
	_, err := u.addEpochs(ctx)
	return err
}

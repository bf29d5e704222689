package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// Compare names each record and index that says something else than a keeper's copy does. Any keeper
// that feeds a backup can write false files with the right checksums, and only another's copy shows that.
func (b *Backup) Compare(ctx context.Context, data string) error {
	folder, err := setup.ReadArchive(data, b.Network, b.KeepersBucket)
	if err != nil {
		return err
	}
	keepers := archive.View(folder)
	var differences []error
	for number := uint64(1); number <= b.Epoch && ctx.Err() == nil; number++ {
		for _, part := range []archive.Part{archive.Record, archive.Index} {
			differences = append(differences, b.compareFile(keepers, archive.File{Epoch: number, Part: part}))
		}
	}
	return errors.Join(ctx.Err(), errors.Join(differences...))
}

func (b *Backup) compareFile(keepers *archive.Archive, f archive.File) error {
	theirs, err := b.storeOf(keepers).FingerprintOfOwn(f)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	ours, err := b.storeOf(b.archive).FingerprintOfOwn(f)
	if err != nil {
		return err
	}
	if !bytes.Equal(ours, theirs) { // guard: same-as-keepers
		reason := fmt.Sprintf("it differs from %s; verify it on another keeper to see which is false", keepers.Path(f))
		return &disk.CorruptError{Path: b.archive.Path(f), Reason: reason}
	}
	return nil
}

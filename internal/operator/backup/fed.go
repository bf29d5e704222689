package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// The mount point of a volume that is away looks like a new folder. So a keeper notes in its data folder which backup it last fed, and where.
const (
	fedFile   = "fed-backup"
	fedFormat = "%d %q\n"
)

// noteFed durably notes that the folder holds the backup with an ID.
func (s *Stream) noteFed(id uint64) error {
	if id == s.noted {
		return nil
	}
	note := fmt.Appendf(nil, fedFormat, id, s.place().path(""))
	if err := disk.Replace(filepath.Join(s.Data, fedFile), note, 0o600); err != nil {
		return err
	}
	s.noted = id
	return nil
}

// checkNoneAwaited fails if the folder has held a backup that payments still wait for.
func (s *Stream) checkNoneAwaited(ctx context.Context, listed backups.Listed) error {
	path := filepath.Join(s.Data, fedFile)
	note, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var id uint64
	var folder string
	if _, err := fmt.Sscanf(string(note), fedFormat, &id, &folder); err != nil {
		return &disk.CorruptError{Path: path, Reason: "it names no backup; delete it to start a new one"}
	}
	if folder != s.place().path("") {
		return nil
	}
	if awaited, err := listed(ctx, id); err != nil || !awaited {
		return err
	}
	return fmt.Errorf("%s no longer holds backup %d: mount it again or, if it is gone for good, run `assay backups forget %[2]d`", folder, id)
}

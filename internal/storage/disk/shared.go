package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// NewDraftBeside starts a hidden draft in the folder of a path, making that if
// need be. Its label is its own, so the folder may be one that other processes write to.
func NewDraftBeside(path string) (*Draft, error) {
	folder, err := OS(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	return NewDraft(folder, "."+filepath.Base(path)+"."+rand.Text())
}

// WriteNew durably writes a file that only its owner can read, unless the path
// is taken: then the error matches fs.ErrExist. Of processes that race for one
// path, exactly one succeeds, and no reader sees part of its file.
func WriteNew(path string, data []byte) error {
	// The link below decides. Looking first spares a folder that may be read-only.
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	draft, err := NewDraftBeside(path)
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := draft.Write(data); err != nil {
		return err
	}
	if err := draft.Sync(); err != nil {
		return err
	}
	// Unlike a rename, a link fails if the name is taken.
	linkErr := os.Link(draft.dir.Path(draft.temp), path)
	draft.Discard()
	// The loser of a race syncs too, as it may go on to use the winner's file.
	if err := draft.dir.Sync(); err != nil {
		return err
	}
	if errors.Is(linkErr, fs.ErrExist) {
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	return linkErr
}

package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// entriesFolder is the part of a backup folder that is its store.
const entriesFolder = "entries"

// store holds files that never change. Several processes may use it at once, with no lock.
type store interface {
	// Put returns once the whole file is durable. No part of it shows under its name before. All who put one name put the same data.
	Put(ctx context.Context, name string, data []byte) error
	// Get fails with fs.ErrNotExist if there is no such file.
	Get(ctx context.Context, name string) ([]byte, error)
	// List returns the sorted names of durable files. It may add what a Put left that was cut short, under a name that starts with that Put's.
	List(ctx context.Context) ([]string, error)
	// Delete succeeds for a file that is missing. A power cut may undo it.
	Delete(ctx context.Context, name string) error
	// Path names a file for an error message.
	Path(name string) string
}

// folderStore is a store in a folder.
type folderStore struct{ disk.FS }

func (s folderStore) Put(_ context.Context, name string, data []byte) error {
	draft, err := disk.NewDraft(s.FS, name+"."+rand.Text())
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := draft.Write(data); err != nil {
		return err
	}
	return draft.Commit(name)
}

func (s folderStore) Get(_ context.Context, name string) ([]byte, error) {
	return disk.ReadFile(s.FS, name)
}

func (s folderStore) List(context.Context) ([]string, error) {
	names, err := s.FS.List()
	if err != nil {
		return nil, err
	}
	// Another writer may have named a file, and not yet synced the folder.
	return names, s.Sync()
}

func (s folderStore) Delete(_ context.Context, name string) error {
	if err := s.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

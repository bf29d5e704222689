package disk

import (
	"cmp"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
)

// Scratch returns a file with no name in a folder, or in the system's for "". It is gone once it is closed, and is never synced.
func Scratch(folder string) (File, error) {
	file, err := Nameless(folder)
	if err != nil {
		return nil, err
	}
	return scratchFile{osFile{file}}, nil
}

// Nameless is Scratch for a file that another process is to inherit.
func Nameless(folder string) (*os.File, error) {
	file, err := openFile(filepath.Join(cmp.Or(folder, os.TempDir()), ".scratch-"+rand.Text()), os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

type scratchFile struct{ osFile }

func (scratchFile) Sync() error { return nil }

package disk

import (
	"errors"
	"os"
)

// Scratch returns a file with no name in a folder, or in the system's for "". It is gone once it is closed, and is never synced.
func Scratch(folder string) (File, error) {
	file, err := os.CreateTemp(folder, ".scratch-*")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return scratchFile{osFile{file}}, nil
}

type scratchFile struct{ osFile }

func (scratchFile) Sync() error { return nil }

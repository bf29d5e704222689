package keys

import (
	"errors"
	"io/fs"
	"os"
	"slices"
)

// HasServed reports whether the folder holds a seed share or a handover, so that its keys belong to some network.
func (f Folder) HasServed() (bool, error) {
	entries, err := os.ReadDir(string(f))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return generationFile.MatchString(entry.Name()) }), nil
}

package disk

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
)

// IsEmpty reports whether a folder is missing or holds no data. It passes over
// what a new volume comes with (lost+found and hidden names) and the file of Lock, and any given names.
func IsEmpty(path string, apart ...string) (bool, error) {
	entries, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		name := entry.Name()
		return name != "lost+found" && name != lockFile && !strings.HasPrefix(name, ".") && !slices.Contains(apart, name)
	}), nil
}

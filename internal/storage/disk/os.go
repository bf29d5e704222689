package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// OS returns a folder of the operating system, creating it and its parents
// durably if they are missing.
func OS(path string) (FS, error) {
	path = filepath.Clean(path)
	// A drive that is missing has no parent.
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path {
		parent, err := OS(filepath.Dir(path))
		if err != nil {
			return nil, err
		}
		return parent.Sub(filepath.Base(path))
	} else if err != nil {
		return nil, err
	}
	return osFolder(path), nil
}

type osFolder string

func (d osFolder) Path(name string) string { return filepath.Join(string(d), name) }

func (d osFolder) Create(name string) (File, error) {
	folder := openIfHosted(string(d))
	if folder == nil {
		return d.open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	}
	defer folder.Close()
	file, err := folder.create(name)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", d, err)
	}
	return osFile{file}, nil
}

func (d osFolder) Open(name string) (File, error) { return d.open(name, os.O_RDONLY) }

func (d osFolder) Edit(name string) (File, error) { return d.open(name, os.O_RDWR) }

func (d osFolder) open(name string, flag int) (File, error) {
	file, err := openFile(d.Path(name), flag)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (d osFolder) Remove(name string) error {
	return onceUnshared(func() error { return os.Remove(d.Path(name)) })
}

func (d osFolder) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	if err != nil {
		return nil, err
	}
	return filesAmong(entries), nil
}

func filesAmong(entries []fs.DirEntry) []string {
	names := make([]string, 0, len(entries))
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names
}

func (d osFolder) Sync() error { return syncPath(string(d)) }

func (d osFolder) Sub(name string) (FS, error) {
	if folder := openIfHosted(string(d)); folder != nil {
		if err := errors.Join(folder.mkdir(name), folder.Close()); err != nil {
			return nil, fmt.Errorf("%s: %w", d, err)
		}
	}
	if err := makeFolder(d.Path(name)); err != nil {
		return nil, err
	}
	return osFolder(d.Path(name)), d.Sync()
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

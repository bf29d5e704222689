package backup

import (
	"bytes"
	"context"
	"io"
	"io/fs"

	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// inPinned is a folder that is held open. All that is written goes to the volume from which the ID was read, even if that is unmounted meanwhile.
type inPinned struct {
	inFolder
	held disk.Pinned
}

func (p inPinned) has(name string) error {
	file, err := p.held.Open(name)
	if err != nil {
		return err
	}
	return file.Close()
}

func (p inPinned) read(name string) ([]byte, error) { return disk.ReadFile(p.held, name) }

func (p inPinned) write(name string, data []byte, mode fs.FileMode) error {
	if stored, err := p.read(name); err == nil && bytes.Equal(stored, data) {
		return p.held.Sync()
	}
	if err := (folderStore{p.held}).Put(context.Background(), name, data); err != nil {
		return err
	}
	return p.held.Chmod(name, mode)
}

func (p inPinned) sub(name string) (disk.FS, error) { return p.held.Sub(name) }

func (p inPinned) archiveToExtend(uint64) (disk.FS, error) { return p.sub(setup.ArchiveFolder) }

func (p inPinned) lock() (io.Closer, error) { return p.awaitLock(context.Background()) }

func (p inPinned) awaitLock(ctx context.Context) (io.Closer, error) { return p.held.Lock(ctx) }

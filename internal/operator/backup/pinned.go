package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"strings"

	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// inPinned is a folder that is held open. All that is written goes to the volume from which the ID was read, even if that is unmounted meanwhile.
type inPinned struct {
	inFolder
	held disk.Pinned
	// linked has the subfolders that are links, such as to a larger volume.
	linked map[string]disk.Pinned
}

func pinFolder(folder string) (inPinned, error) {
	held, err := disk.Pin(folder)
	if err != nil {
		return inPinned{}, err
	}
	p := inPinned{inFolder(folder), held, map[string]disk.Pinned{}}
	for _, name := range []string{setup.ArchiveFolder, entriesFolder} {
		target, isLink, err := held.PinLink(name)
		if err != nil {
			return inPinned{}, errors.Join(err, p.close())
		}
		if isLink {
			p.linked[name] = target
		}
	}
	return p, nil
}

func (p inPinned) close() error {
	err := p.held.Close()
	for _, target := range p.linked {
		err = errors.Join(err, target.Close())
	}
	return err
}

// find returns the pinned folder that has a file, and the file's name in that.
func (p inPinned) find(name string) (disk.Pinned, string) {
	folder, within, _ := strings.Cut(name, "/")
	if target, isLink := p.linked[folder]; isLink {
		return target, cmp.Or(within, ".")
	}
	return p.held, name
}

func (p inPinned) has(name string) error {
	folder, within := p.find(name)
	file, err := folder.Open(within)
	if err != nil {
		return err
	}
	return file.Close()
}

func (p inPinned) read(name string) ([]byte, error) { return disk.ReadFile(p.find(name)) }

func (p inPinned) write(name string, data []byte, mode fs.FileMode) error {
	if stored, err := p.read(name); err == nil && bytes.Equal(stored, data) {
		return p.held.Sync()
	}
	if err := (folderStore{p.held}).Put(context.Background(), name, data); err != nil {
		return err
	}
	return p.held.Chmod(name, mode)
}

func (p inPinned) sub(name string) (disk.FS, error) {
	if target, isLink := p.linked[name]; isLink {
		return target, nil
	}
	return p.held.Sub(name)
}

func (p inPinned) archiveToExtend(uint64) (disk.FS, error) { return p.sub(setup.ArchiveFolder) }

func (p inPinned) lock() (io.Closer, error) { return p.awaitLock(context.Background()) }

func (p inPinned) awaitLock(ctx context.Context) (io.Closer, error) { return p.held.Lock(ctx) }

package backup

import (
	"errors"
	"io/fs"
	"slices"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk"
)

// hideUnproven reads the files of the epochs after the manifest's. A bucket lists a file before its writer has read it back, and
// also if that failed. The first epoch with a bad one, and all later, then count as missing, so they are written again.
func hideUnproven(folder disk.FS, proven uint64) (disk.FS, error) {
	files, err := archive.List(folder)
	if err != nil {
		return nil, err
	}
	shown := hiding{FS: folder, proven: proven, whole: map[string]bool{}}
	for _, f := range files {
		if f.Epoch <= proven {
			continue
		}
		err := archive.View(folder).Verify(f)
		if _, damaged := errors.AsType[*disk.CorruptError](err); damaged {
			delete(shown.whole, archive.File{Epoch: f.Epoch, Part: archive.Index}.Name())
			break
		} else if err != nil {
			return nil, err
		}
		shown.whole[f.Name()] = true
	}
	return shown, nil
}

// hiding is an archive's folder without the files of the epochs after proven, but for those that are known to be whole.
type hiding struct {
	disk.FS
	proven uint64
	whole  map[string]bool
}

func (h hiding) hides(name string) bool {
	f, isOfEpoch := archive.ParseName(name)
	return isOfEpoch && f.Epoch > h.proven && !h.whole[name]
}

func (h hiding) List() ([]string, error) {
	names, err := h.FS.List()
	return slices.DeleteFunc(names, h.hides), err
}

func (h hiding) Open(name string) (disk.File, error) {
	if h.hides(name) {
		return nil, &fs.PathError{Op: "open", Path: h.Path(name), Err: fs.ErrNotExist}
	}
	return h.FS.Open(name)
}

func (h hiding) Rename(from, to string) error {
	err := h.FS.Rename(from, to)
	h.whole[to] = err == nil
	return err
}

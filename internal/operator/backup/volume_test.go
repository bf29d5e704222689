package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// shakyVolume is a folder on which each call first asks whether it is to fail.
type shakyVolume struct {
	inFolder
	step step
}

type step func() error

func (s step) then(call func() error) error {
	if err := s(); err != nil {
		return err
	}
	return call()
}

func (v shakyVolume) has(name string) error {
	return v.step.then(func() error { return v.inFolder.has(name) })
}

func (v shakyVolume) read(name string) ([]byte, error) {
	if err := v.step(); err != nil {
		return nil, err
	}
	return v.inFolder.read(name)
}

func (v shakyVolume) write(name string, data []byte, mode fs.FileMode) error {
	return v.step.then(func() error { return v.inFolder.write(name, data, mode) })
}

func (v shakyVolume) sub(name string) (disk.FS, error) {
	if err := v.step(); err != nil {
		return nil, err
	}
	folder, err := v.inFolder.sub(name)
	return shakyFolder{folder, v.step}, err
}

func (v shakyVolume) archiveToExtend(uint64) (disk.FS, error) { return v.sub(setup.ArchiveFolder) }

func (v shakyVolume) stamper(string, string) (stamper, error) {
	return func(string) (stamp, error) { return missing, v.step() }, v.step()
}

type shakyFolder struct {
	disk.FS
	step step
}

func (f shakyFolder) file(open func(string) (disk.File, error), name string) (disk.File, error) {
	if err := f.step(); err != nil {
		return nil, err
	}
	file, err := open(name)
	return shakyFile{file, f.step}, err
}

func (f shakyFolder) Open(name string) (disk.File, error)   { return f.file(f.FS.Open, name) }
func (f shakyFolder) Create(name string) (disk.File, error) { return f.file(f.FS.Create, name) }
func (f shakyFolder) Sync() error                           { return f.step.then(f.FS.Sync) }

func (f shakyFolder) Rename(from, to string) error {
	return f.step.then(func() error { return f.FS.Rename(from, to) })
}

func (f shakyFolder) Remove(name string) error {
	return f.step.then(func() error { return f.FS.Remove(name) })
}

func (f shakyFolder) List() ([]string, error) {
	if err := f.step(); err != nil {
		return nil, err
	}
	return f.FS.List()
}

type shakyFile struct {
	disk.File
	step step
}

func (f shakyFile) Sync() error { return f.step() }

func (f shakyFile) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.step(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, offset)
}

func (f shakyFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.step(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}

// failEachCall runs a job on one copy of a backup after another, and fails a later call each time, or unmounts the volume there.
func failEachCall(t *testing.T, backup string, unmounts bool, job func(place) error, judge func(call int64, volume string, err error)) {
	root := t.TempDir()
	volume, bare, mount := filepath.Join(root, "volume"), filepath.Join(root, "bare"), filepath.Join(root, "mount")
	for failing := int64(1); ; failing++ {
		get(0, errors.Join(os.RemoveAll(root), os.CopyFS(volume, os.DirFS(backup)), os.Mkdir(bare, 0o700), os.Symlink(volume, mount)))
		var calls atomic.Int64
		err := job(shakyVolume{inFolder(mount), func() error {
			switch {
			case calls.Add(1) != failing:
			case unmounts:
				get(0, errors.Join(os.Symlink(bare, mount+"-next"), os.Rename(mount+"-next", mount)))
			default:
				return &fs.PathError{Op: "use", Path: mount, Err: syscall.EIO}
			}
			return nil
		}})
		judge(failing, volume, err)
		if calls.Load() < failing {
			get(0, err)
			return
		}
	}
}

func TestWhicheverCallToItsVolumeFailsABackupKeepsAndGivesAllThatWasConfirmed(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m, ctx, behind := newMarket(t), t.Context(), t.TempDir()
	early := m.debit("first")
	get(m.backUp(behind, early))
	get(0, m.streamTo(behind, early).CopyEpochs(ctx, listing()))
	m.settle(1)
	late, whole := m.debit("second"), copyOf(t, behind)
	get(m.backUp(whole, late))
	log, id := m.logOf(late), get(idAt(inFolder(whole)))
	refoundAndRestore := func(sound string) func(place) error {
		want := booksIn(t, sound)
		return func(at place) error {
			b, err := openLocked(at, (*Backup).read)
			if err != nil {
				return err
			}
			books, err := b.Books(ctx)
			if err == nil && len(books.GetOrders()) != len(want.GetOrders()) {
				t.Errorf("a new network has only the orders %v", books.GetOrders())
			}
			data := t.TempDir()
			failure := b.Restore(ctx, data, m.Network)
			if failure == nil && len(get(filepath.Glob(filepath.Join(data, "archive/*.index")))) != int(want.GetEpoch()-1) {
				t.Error("a restore lacks the epoch")
			}
			return errors.Join(err, failure, b.Close())
		}
	}
	for name, job := range map[string]struct {
		// last is the order that the backup has if the job succeeds.
		on, last string
		run      func(place) error
	}{
		"stream": {behind, `"second"`, func(at place) error {
			s := m.streamTo("", late)
			s.id = id
			_ = s.copyEpochsTo(ctx, at) // a feeder appends all the same
			_, err := s.appendTo(ctx, at.(shakyVolume), log)
			return err
		}},
		"verify": {behind, `"second"`, func(at place) error {
			b, err := openOrCreate(at, m.Network, m.Genesis, nameDamage)
			if err != nil {
				return err
			}
			b.patience = 0
			return errors.Join(b.Update(ctx, late, 1), b.Verify(ctx), b.Compare(ctx, late), b.Close())
		}},
		"refound in epoch 1":  {behind, `"first"`, refoundAndRestore(behind)},
		"refound and restore": {whole, `"second"`, refoundAndRestore(whole)},
	} {
		for _, unmounts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " unmounts=", unmounts), func(t *testing.T) {
				t.Parallel()
				failEachCall(t, job.on, unmounts, job.run, func(call int64, volume string, err error) {
					if has := fmt.Sprint(booksIn(t, volume).GetOrders()); !strings.Contains(has, `"first"`) || err == nil && !strings.Contains(has, job.last) {
						t.Errorf("call %d failed, and the backup lacks an order (%v)", call, err)
					}
				})
			})
		}
	}
}

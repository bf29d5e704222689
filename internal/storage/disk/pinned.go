package disk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Pinned is a folder that is held open. Every call reaches that very folder, even if its path has come to stand for
// another, as it does when a volume is unmounted. It follows no link out of the folder.
type Pinned struct {
	root *os.Root
	// hosted is set if what is made here must be given to the folder's owner.
	hosted *hosted
	// within is the subfolder that this stands for, or ".".
	within string
}

// Pin opens a folder that exists.
func Pin(path string) (Pinned, error) {
	return pinned(os.OpenRoot(path))
}

func pinned(root *os.Root, err error) (Pinned, error) {
	if err != nil {
		return Pinned{}, err
	}
	return Pinned{root: root, hosted: ifHosted(root), within: "."}, nil
}

// pinFolderOf is pinFolder for the folder of a path.
func pinFolderOf(path string, create bool) (Pinned, error) {
	return pinFolder(filepath.Dir(path), create)
}

// pinFolder opens a folder, and if asked makes it. Root opens each folder on the way within the one before.
// So a link that another user puts there after Target has looked leads nowhere that Target would have refused.
func pinFolder(folder string, create bool) (Pinned, error) {
	if os.Geteuid() == 0 {
		target, err := Target(folder)
		if err != nil {
			return Pinned{}, err
		}
		return pinStepwise(target, create)
	}
	if create {
		if _, err := OS(folder); err != nil {
			return Pinned{}, err
		}
	}
	return Pin(folder)
}

func pinStepwise(path string, create bool) (Pinned, error) {
	name := filepath.Base(path)
	if name == "." || !filepath.IsLocal(name) {
		return Pin(path)
	}
	parent, err := pinStepwise(filepath.Dir(path), create)
	if err != nil {
		return Pinned{}, err
	}
	defer parent.Close()
	if _, err := parent.root.Lstat(name); create && errors.Is(err, fs.ErrNotExist) {
		if _, err := parent.Sub(name); err != nil {
			return Pinned{}, err
		}
	}
	folder, err := pinned(parent.root.OpenRoot(name))
	return folder, parent.named(err)
}

// PinLink opens the folder that a link in this one leads to. It opens nothing if the name is missing, or is no link.
func (p Pinned) PinLink(name string) (_ Pinned, isLink bool, _ error) {
	info, err := p.root.Lstat(p.at(name))
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode()&fs.ModeSymlink == 0 {
		return Pinned{}, false, nil
	}
	if err != nil {
		return Pinned{}, false, p.named(err)
	}
	target, err := pinFolder(p.Path(name), false)
	if errors.Is(err, fs.ErrNotExist) {
		// The cause is not wrapped: what is missing may be a volume, and nothing must be made in its place.
		err = fmt.Errorf("%s is a link to a folder that is missing", p.Path(name))
	}
	return target, true, err
}

// Close lets go of the folder and its subfolders.
func (p Pinned) Close() error { return p.root.Close() }

func (p Pinned) at(name string) string { return filepath.Join(p.within, name) }

// named adds the folder to an error, which names a file only within it.
func (p Pinned) named(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", p.root.Name(), err)
}

// Path implements [FS].
func (p Pinned) Path(name string) string { return filepath.Join(p.root.Name(), p.at(name)) }

// Create implements [FS].
func (p Pinned) Create(name string) (File, error) {
	if p.hosted != nil {
		return p.opened(p.hosted.create(p.at(name)))
	}
	return p.opened(p.root.OpenFile(p.at(name), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600))
}

// Open implements [FS].
func (p Pinned) Open(name string) (File, error) { return p.opened(p.root.Open(p.at(name))) }

// Edit implements [FS].
func (p Pinned) Edit(name string) (File, error) {
	return p.opened(p.root.OpenFile(p.at(name), os.O_RDWR, 0))
}

func (p Pinned) opened(file *os.File, err error) (File, error) {
	if err != nil {
		return nil, p.named(err)
	}
	return osFile{file}, nil
}

// Rename implements [FS].
func (p Pinned) Rename(from, to string) error {
	return p.named(onceUnshared(func() error { return p.root.Rename(p.at(from), p.at(to)) }))
}

// Stat describes a file.
func (p Pinned) Stat(name string) (fs.FileInfo, error) {
	info, err := p.root.Stat(p.at(name))
	return info, p.named(err)
}

// Chmod changes a file's mode.
func (p Pinned) Chmod(name string, mode fs.FileMode) error {
	return p.named(p.root.Chmod(p.at(name), mode))
}

// List implements [FS].
func (p Pinned) List() ([]string, error) {
	entries, err := fs.ReadDir(p.root.FS(), filepath.ToSlash(p.within))
	if err != nil {
		return nil, p.named(err)
	}
	return filesAmong(entries), nil
}

// Sub implements [FS].
func (p Pinned) Sub(name string) (FS, error) {
	sub := p
	sub.within = p.at(name)
	if err := p.mkdir(sub.within); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, p.named(err)
	}
	return sub, p.Sync()
}

func (p Pinned) mkdir(path string) error {
	if p.hosted != nil {
		return p.hosted.mkdir(path)
	}
	return p.root.Mkdir(path, 0o700)
}

// Lock is [LockContext] for this folder.
func (p Pinned) Lock(ctx context.Context) (io.Closer, error) {
	return awaitLock(ctx, func() (io.Closer, error) { return p.tryLock(lockFile) })
}

// LockInside is [LockAs] that follows no link out of the folder. A process that inherits the file holds the lock too.
func LockInside(ctx context.Context, path, name string) (*os.File, error) {
	folder, err := pinFolder(path, true)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	lock, err := awaitLock(ctx, func() (io.Closer, error) { return folder.tryLock(name) })
	file, _ := lock.(*os.File)
	return file, err
}

func (p Pinned) tryLock(name string) (io.Closer, error) {
	if p.hosted != nil {
		p.hosted.touch(p.at(name))
	}
	file, err := p.root.OpenFile(p.at(name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, p.named(err)
	}
	err = hold(file)
	if err == nil {
		return file, nil
	}
	_ = file.Close() // nothing was written
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("%s is %w", p.Path(""), ErrLocked)
	}
	return nil, fmt.Errorf("lock %s: %w", p.Path(""), err)
}

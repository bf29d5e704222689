package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// NewDraftBeside starts a hidden draft in the folder of a path, making that if
// need be. Its label is its own, so the folder may be one that other processes write to.
func NewDraftBeside(path string) (*Draft, error) {
	folder, err := OS(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	return NewDraft(folder, "."+filepath.Base(path)+"."+rand.Text())
}

// WriteNew durably writes a file that only its owner can read, unless the path
// is taken: then the error matches fs.ErrExist. Of processes that race for one
// path, exactly one succeeds, and no reader sees part of its file.
func WriteNew(path string, data []byte) error {
	// The link below decides. Looking first spares a folder that may be read-only.
	if _, err := os.Lstat(path); err == nil {
		return taken(path)
	}
	draft, err := NewDraftBeside(path)
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := draft.Write(data); err != nil {
		return err
	}
	if err := draft.Sync(); err != nil {
		return err
	}
	// Unlike a rename, a link fails if the name is taken.
	linkErr := os.Link(draft.dir.Path(draft.temp), path)
	draft.Discard()
	if errors.Is(linkErr, fs.ErrExist) {
		return taken(path)
	}
	return errors.Join(linkErr, draft.dir.Sync())
}

// taken returns the error for a path that exists, once its name is durable.
// The caller may go on to use the file, and its writer may have died before its own sync.
func taken(path string) error {
	err := osFolder(filepath.Dir(path)).Sync()
	// Nobody has just written to a folder that is read-only, cannot be synced or cannot be listed.
	if err != nil && !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return fmt.Errorf("%s: %w", path, fs.ErrExist)
}

// Target returns the file that a path stands for, following symbolic links. It need not exist, unless a link names it.
func Target(path string) (string, error) {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && info.Mode()&fs.ModeSymlink == 0) {
		return path, nil
	}
	return filepath.EvalSymlinks(path)
}

// Replace atomically and durably gives a file its content and mode. A symbolic link stays, and its target changes.
func Replace(path string, data []byte, mode fs.FileMode) error {
	path, err := Target(path)
	if err != nil {
		return err
	}
	draft, err := NewDraftBeside(path)
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := draft.Write(data); err != nil {
		return err
	}
	if err := os.Chmod(draft.dir.Path(draft.temp), mode); err != nil {
		return err
	}
	err = draft.Commit(filepath.Base(path))
	if errors.Is(err, syscall.EBUSY) {
		return fmt.Errorf("%s is mounted by itself, and so cannot be replaced; mount its folder instead: %w", path, err)
	}
	return err
}

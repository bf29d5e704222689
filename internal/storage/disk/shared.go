package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// WriteNew durably writes a file that only its owner can read, unless the path
// is taken: then the error matches fs.ErrExist. Of processes that race for one
// path, exactly one succeeds, and no reader sees part of its file.
func WriteNew(path string, data []byte) error { return writeNew(path, data, heirOf) }

// WriteNewSecret is WriteNew for what the owner of the folder may have no right to read.
// Root gives it only to the owner of the file that it succeeds, whose path may be empty.
func WriteNewSecret(path string, data []byte, succeeded string) error {
	return writeNew(path, data, func(Pinned, string) user {
		if old, err := os.Lstat(succeeded); err == nil {
			return ownerOf(old)
		}
		return user{}
	})
}

func writeNew(path string, data []byte, heir func(Pinned, string) user) error {
	// The link below decides. Looking first spares a folder that may be read-only.
	if _, err := os.Lstat(path); err == nil {
		return taken(path)
	}
	draft, err := newDraftBeside(path, heir)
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
	linkErr := draft.held.Link(draft.temp, filepath.Base(path))
	_ = draft.dir.Remove(draft.temp) // or else RemoveDraftsBeside does
	if errors.Is(linkErr, fs.ErrExist) {
		return taken(path)
	}
	return errors.Join(linkErr, draft.dir.Sync())
}

// taken returns the error for a path that exists, once its name is durable.
// The caller may go on to use the file, and its writer may have died before its own sync.
func taken(path string) error {
	if err := syncIfWritable(filepath.Dir(path)); err != nil {
		return err
	}
	return fmt.Errorf("%s: %w", path, fs.ErrExist)
}

// MakeDurable syncs a file that another program wrote, with its name and that of its folder. It passes over a pipe.
func MakeDurable(path string) error {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return err
	}
	folder := filepath.Dir(path)
	return errors.Join(syncIfWritable(path), syncIfWritable(folder), syncIfWritable(filepath.Join(folder, "..")))
}

// syncIfWritable syncs a file or folder. Nobody has just written to one that is read-only, cannot be synced or cannot be read.
func syncIfWritable(path string) error {
	err := syncPath(path)
	if errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

// Replace atomically and durably gives a file its content and mode. A symbolic link stays, and its target changes.
func Replace(path string, data []byte, mode fs.FileMode) error {
	path, err := Target(path)
	if err != nil {
		return err
	}
	RemoveDraftsBeside(path)
	draft, err := NewDraftBeside(path)
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := draft.Write(data); err != nil {
		return err
	}
	// The draft's name may stand for another file by now.
	if err := draft.file.(osFile).Chmod(mode); err != nil {
		return err
	}
	err = draft.Commit(filepath.Base(path))
	if errors.Is(err, syscall.EBUSY) {
		return fmt.Errorf("%s is mounted by itself, and so cannot be replaced; mount its folder instead: %w", path, err)
	}
	return err
}

package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/windows"
)

// sharedWithAll lets a file be renamed or removed while it is open, which package os does not.
const sharedWithAll = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE

// sharingPatience is how long another program, such as a virus scanner, may keep a file from being replaced.
const sharingPatience = 2 * time.Second

func ownerOf(fs.FileInfo) user { return user{} }

// hold locks an open file until it is closed. If another holds it, the error matches syscall.EWOULDBLOCK.
func hold(file *os.File) error {
	// A lock keeps others from reading its bytes, so it is on one that no file has.
	far := &windows.Overlapped{OffsetHigh: math.MaxInt32}
	err := windows.LockFileEx(windows.Handle(file.Fd()), windows.LOCKFILE_EXCLUSIVE_LOCK|windows.LOCKFILE_FAIL_IMMEDIATELY, 0, 1, 0, far)
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return syscall.EWOULDBLOCK
	}
	return err
}

func letGo(file *os.File) error {
	return windows.UnlockFileEx(windows.Handle(file.Fd()), 0, 1, 0, &windows.Overlapped{OffsetHigh: math.MaxInt32})
}

// openFile opens a file, and makes a new one private. It knows O_RDONLY, and O_RDWR alone or with O_CREATE and one of O_EXCL and O_TRUNC.
func openFile(path string, flag int) (*os.File, error) {
	access, disposition := uint32(windows.GENERIC_READ), uint32(windows.OPEN_EXISTING)
	if flag&os.O_RDWR != 0 {
		access |= windows.GENERIC_WRITE
	}
	switch {
	case flag&os.O_EXCL != 0:
		disposition = windows.CREATE_NEW
	case flag&os.O_TRUNC != 0:
		disposition = windows.CREATE_ALWAYS
	}
	return openHandle(path, access, disposition, windows.FILE_ATTRIBUTE_NORMAL)
}

func openHandle(path string, access, disposition, flags uint32) (*os.File, error) {
	name, badName := windows.UTF16PtrFromString(path)
	security, noSecurity := private()
	if err := errors.Join(badName, noSecurity); err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	handle, err := windows.CreateFile(name, access, sharedWithAll, security, disposition, flags, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(handle), path), nil
}

func (p Pinned) createNew(name string) (*os.File, error) {
	return openFile(p.Path(name), os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

// Rename implements [FS]. Unlike os.Rename, it replaces a file that this package has open.
func (d osFolder) Rename(from, to string) error {
	folder, err := Pin(string(d))
	if err != nil {
		return err
	}
	defer folder.Close()
	return folder.Rename(from, to)
}

// onceUnshared repeats a change of a name while another program has the file open.
func onceUnshared(change func() error) error {
	giveUp := time.Now().Add(sharingPatience)
	for {
		err := change()
		shared := errors.Is(err, windows.ERROR_SHARING_VIOLATION) || errors.Is(err, windows.ERROR_ACCESS_DENIED)
		if !shared || time.Now().After(giveUp) {
			return err
		}
		time.Sleep(lockRetry)
	}
}

// makeFolder makes a private folder, unless there is one.
func makeFolder(path string) error {
	name, badName := windows.UTF16PtrFromString(path)
	security, noSecurity := private()
	if err := errors.Join(badName, noSecurity); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if windows.CreateDirectory(name, security) == nil {
		return nil
	}
	return os.MkdirAll(path, 0o700) // it finds the folder, or says what is wrong
}

// syncPath flushes a file or a folder. That takes a right to write, and the least is that of appending, or of making subfolders.
func syncPath(path string) error {
	file, err := openHandle(path, windows.FILE_APPEND_DATA, windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Remove implements [FS]. It goes by the path, since Wine 8 lacks the call that os.Root makes. Windows lets nobody move an open folder.
func (p Pinned) Remove(name string) error { return osFolder(p.Path("")).Remove(name) }

// Sync implements [FS].
func (p Pinned) Sync() error { return syncPath(p.Path("")) }

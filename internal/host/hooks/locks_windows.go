package hooks

import (
	"errors"
	"math"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// Windows locks no folder, and cannot be asked who holds a lock. So each lock is 4 GiB of an empty file, in which
// a guard holds the byte at its process's ID. It looks for others with a shared lock on all bytes but its own.

const locksFile = "guards"

func openLocks(folder string) (*os.File, error) {
	return os.OpenFile(filepath.Join(folder, locksFile), os.O_RDWR|os.O_CREATE, 0o600)
}

func place(which int64, offset uint32) *windows.Overlapped {
	return &windows.Overlapped{OffsetHigh: uint32(which), Offset: offset}
}

func (p *lockedPost) handle() windows.Handle { return windows.Handle(p.file.Fd()) }

// lock waits for any look that is under way. If it fails, this guard is not seen.
func (p *lockedPost) lock(which int64) {
	_ = windows.LockFileEx(p.handle(), windows.LOCKFILE_EXCLUSIVE_LOCK, 0, 1, 0, place(which, windows.GetCurrentProcessId()))
}

func (p *lockedPost) unlock(which int64) {
	_ = windows.UnlockFileEx(p.handle(), 0, 1, 0, place(which, windows.GetCurrentProcessId()))
}

func (p *lockedPost) heldByAnother(which int64) bool {
	own := windows.GetCurrentProcessId()
	return p.anyHeld(which, 0, own) || p.anyHeld(which, own+1, math.MaxUint32-own)
}

func (p *lockedPost) anyHeld(which int64, from, count uint32) bool {
	err := windows.LockFileEx(p.handle(), windows.LOCKFILE_FAIL_IMMEDIATELY, 0, count, 0, place(which, from))
	if err == nil {
		_ = windows.UnlockFileEx(p.handle(), 0, count, 0, place(which, from))
	}
	return errors.Is(err, windows.ERROR_LOCK_VIOLATION)
}

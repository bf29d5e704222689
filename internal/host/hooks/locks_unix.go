//go:build unix

package hooks

import (
	"os"
	"syscall"
)

// openLocks opens the folder itself, whose bytes stand for the locks.
func openLocks(folder string) (*os.File, error) { return os.Open(folder) }

func (p *lockedPost) lock(which int64)   { p.set(which, syscall.F_RDLCK) }
func (p *lockedPost) unlock(which int64) { p.set(which, syscall.F_UNLCK) }

func (p *lockedPost) set(at int64, kind int16) {
	_ = syscall.FcntlFlock(p.file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: kind, Start: at, Len: 1}) // it is then not seen
}

func (p *lockedPost) heldByAnother(which int64) bool {
	other := syscall.Flock_t{Type: syscall.F_WRLCK, Start: which, Len: 1}
	return syscall.FcntlFlock(p.file.Fd(), syscall.F_GETLK, &other) == nil && other.Type != syscall.F_UNLCK
}

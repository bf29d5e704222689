package hooks

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Post is how the guards of one host's processes know of each other. No method waits.
type Post interface {
	// Inherited reports whether an earlier guard had not finished when this one began.
	Inherited() bool
	// Leave says that this guard's host has gone.
	Leave()
	// Taken reports whether, since then, a guard has had a running host. A resume would now spoil that one's pauses.
	Taken() bool
}

// A guard locks one byte while its host runs, and another until it ends.
const hostsByte, ownByte = 0, 1

// PostAt returns a post that is shared locks on a file or folder. If those cannot be had, no other guard is ever seen.
func PostAt(path string) Post {
	left := make(chan struct{})
	p := &lockedPost{leave: sync.OnceFunc(func() { close(left) })}
	p.inherited = promptly(func() bool { return p.take(path, left) })
	return p
}

type lockedPost struct {
	file      *os.File
	leave     func()
	inherited bool
	taken     atomic.Bool
}

func (p *lockedPost) Inherited() bool { return p.inherited }
func (p *lockedPost) Leave()          { p.leave() }
func (p *lockedPost) Taken() bool     { return p.taken.Load() }

// take may hang with the disk. The file stays open until the process ends.
func (p *lockedPost) take(path string, left <-chan struct{}) (inherited bool) {
	var err error
	if p.file, err = os.Open(path); err != nil {
		return false
	}
	inherited = p.heldByAnother(ownByte)
	p.set(ownByte, syscall.F_RDLCK)
	p.set(hostsByte, syscall.F_RDLCK)
	go func() {
		<-left
		p.set(hostsByte, syscall.F_UNLCK)
		for !p.heldByAnother(hostsByte) {
			time.Sleep(repeatGap)
		}
		p.taken.Store(true)
	}()
	return inherited
}

func (p *lockedPost) set(at int64, kind int16) {
	_ = syscall.FcntlFlock(p.file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: kind, Start: at, Len: 1}) // it is then not seen
}

func (p *lockedPost) heldByAnother(at int64) bool {
	other := syscall.Flock_t{Type: syscall.F_WRLCK, Start: at, Len: 1}
	return syscall.FcntlFlock(p.file.Fd(), syscall.F_GETLK, &other) == nil && other.Type != syscall.F_UNLCK
}

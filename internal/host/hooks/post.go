package hooks

import (
	"os"
	"sync"
	"syscall"
	"time"
)

// Post is how the guards of one host's processes know of each other. No method waits.
type Post interface {
	// Inherited reports whether an earlier guard had not finished when this one began.
	Inherited() bool
	// Alone is closed once all earlier guards have finished. Until then, one's resume could undo a pause.
	Alone() <-chan struct{}
	// Leave says that this guard's host has gone.
	Leave()
	// Taken is closed once, since then, a guard has had a running host. A resume would now spoil that one's pauses.
	Taken() <-chan struct{}
}

// A guard locks one byte while its host runs, and another until it ends.
const hostsByte, ownByte = 0, 1

const lookGap = 50 * time.Millisecond

// PostAt returns a post that is shared locks on a file or folder. If those cannot be had, no other guard is ever seen.
func PostAt(path string) Post {
	left := make(chan struct{})
	p := &lockedPost{leave: sync.OnceFunc(func() { close(left) }), alone: make(chan struct{}), taken: make(chan struct{})}
	p.inherited = promptly(func() bool { return p.take(path, left) })
	return p
}

type lockedPost struct {
	file         *os.File
	leave        func()
	inherited    bool
	alone, taken chan struct{}
}

func (p *lockedPost) Inherited() bool        { return p.inherited }
func (p *lockedPost) Leave()                 { p.leave() }
func (p *lockedPost) Alone() <-chan struct{} { return p.alone }
func (p *lockedPost) Taken() <-chan struct{} { return p.taken }

// take may hang with the disk. The file stays open until the process ends.
func (p *lockedPost) take(path string, left <-chan struct{}) (inherited bool) {
	var err error
	if p.file, err = os.Open(path); err != nil {
		return false
	}
	inherited = p.heldByAnother(ownByte)
	p.set(ownByte, syscall.F_RDLCK)
	p.set(hostsByte, syscall.F_RDLCK)
	go p.closeOnceHeld(p.alone, ownByte, false)
	go func() {
		<-left
		p.set(hostsByte, syscall.F_UNLCK)
		p.closeOnceHeld(p.taken, hostsByte, true)
	}()
	return inherited
}

func (p *lockedPost) closeOnceHeld(signal chan<- struct{}, at int64, held bool) {
	for p.heldByAnother(at) != held {
		time.Sleep(lookGap)
	}
	close(signal)
}

func (p *lockedPost) set(at int64, kind int16) {
	_ = syscall.FcntlFlock(p.file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: kind, Start: at, Len: 1}) // it is then not seen
}

func (p *lockedPost) heldByAnother(at int64) bool {
	other := syscall.Flock_t{Type: syscall.F_WRLCK, Start: at, Len: 1}
	return syscall.FcntlFlock(p.file.Fd(), syscall.F_GETLK, &other) == nil && other.Type != syscall.F_UNLCK
}

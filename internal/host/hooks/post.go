package hooks

import (
	"os"
	"sync"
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

// A guard holds one lock while its host runs, and another until it ends.
const hostsLock, ownLock = 0, 1

const lookGap = 50 * time.Millisecond

// PostAt returns a post that is shared locks in a folder. If those cannot be had, no other guard is ever seen.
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
	if p.file, err = openLocks(path); err != nil {
		return false
	}
	inherited = p.heldByAnother(ownLock)
	p.lock(ownLock)
	p.lock(hostsLock)
	go p.closeOnceHeld(p.alone, ownLock, false)
	go func() {
		<-left
		p.unlock(hostsLock)
		p.closeOnceHeld(p.taken, hostsLock, true)
	}()
	return inherited
}

func (p *lockedPost) closeOnceHeld(signal chan<- struct{}, which int64, held bool) {
	for p.heldByAnother(which) != held {
		time.Sleep(lookGap)
	}
	close(signal)
}

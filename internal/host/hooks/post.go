package hooks

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Post is how the guards of one host's processes know of each other. Neither method waits.
type Post interface {
	// Leave says that this guard's host has gone.
	Leave()
	// Taken reports whether, since then, a guard has had a running host. A resume would now spoil that one's pauses.
	Taken() bool
}

// PostAt returns a post that is a shared lock on a file or folder. If that cannot be had, no other guard is ever seen.
func PostAt(path string) Post {
	left := make(chan struct{})
	p := &lockedPost{leave: sync.OnceFunc(func() { close(left) })}
	go p.follow(path, left) // which may hang with the disk
	return p
}

type lockedPost struct {
	leave func()
	taken atomic.Bool
}

func (p *lockedPost) Leave()      { p.leave() }
func (p *lockedPost) Taken() bool { return p.taken.Load() }

func (p *lockedPost) follow(path string, left <-chan struct{}) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	err = syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK})
	<-left
	err = errors.Join(err, syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_UNLCK}))
	for ; err == nil && !p.Taken(); time.Sleep(repeatGap) {
		other := syscall.Flock_t{Type: syscall.F_WRLCK}
		err = syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &other)
		p.taken.Store(err == nil && other.Type != syscall.F_UNLCK)
	}
}

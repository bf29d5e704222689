//go:build !race

package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// Quiet returns a connection that behaves as the given one does, but wakes no other thread. It changes only those of TCP.
func Quiet(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	q := &quiet{TCPConn: tcp}
	q.in.prepare("read", syscall.SYS_READ, raw.Read)
	q.out.prepare("write", syscall.SYS_WRITE, raw.Write)
	return q
}

type quiet struct {
	*net.TCPConn
	in, out direction
}

// direction makes one of the two system calls. It holds their arguments and results, so that they allocate nothing.
type direction struct {
	name   string
	number uintptr
	// whenReady calls try until that returns true, and waits for the socket in between.
	whenReady func(try func(fd uintptr) bool) error
	try       func(fd uintptr) bool

	mu    sync.Mutex
	bytes []byte
	moved uintptr
	errno syscall.Errno
}

func (d *direction) prepare(name string, number uintptr, whenReady func(func(uintptr) bool) error) {
	d.name, d.number, d.whenReady, d.try = name, number, whenReady, d.call
}

func (d *direction) call(fd uintptr) (done bool) {
	for {
		d.moved, _, d.errno = syscall.RawSyscall(d.number, fd, uintptr(unsafe.Pointer(&d.bytes[0])), uintptr(len(d.bytes)))
		if d.errno != syscall.EINTR {
			return d.errno != syscall.EAGAIN
		}
	}
}

// move reads or writes some of the bytes, with the errors of package net. The caller holds the direction's lock.
func (q *quiet) move(d *direction, bytes []byte) (int, error) {
	d.bytes = bytes
	err := d.whenReady(d.try)
	d.bytes = nil
	switch {
	case err != nil:
		err = errors.Unwrap(err)
	case d.errno != 0:
		err = os.NewSyscallError(d.name, d.errno)
	default:
		return int(d.moved), nil
	}
	return 0, &net.OpError{Op: d.name, Net: "tcp", Source: q.LocalAddr(), Addr: q.RemoteAddr(), Err: err}
}

func (q *quiet) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return q.TCPConn.Read(p)
	}
	q.in.mu.Lock()
	defer q.in.mu.Unlock()
	n, err := q.move(&q.in, p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (q *quiet) Write(p []byte) (written int, err error) {
	q.out.mu.Lock()
	defer q.out.mu.Unlock()
	for written < len(p) && err == nil {
		var n int
		n, err = q.move(&q.out, p[written:])
		written += n
	}
	return written, err
}

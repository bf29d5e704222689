package virtual

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"

	"kestrelgrid.example/assay/internal/support/wake"
)

// socket is a program's end of a connection. It ends with the program, and carries nothing while that is paused.
// A write never waits: the writer may hold a lock, and virtual time stands still while any goroutine waits for one.
type socket struct {
	// Conn gives what the link writes to arriving.
	net.Conn
	arriving net.Conn
	owner    *program
	remote   net.Addr
	forget   func() bool

	mu      sync.Mutex
	unsent  bytes.Buffer
	closed  bool
	changed wake.Nudge
}

func (p *program) connect(remote net.Addr) *socket {
	s := &socket{owner: p, remote: remote, changed: make(wake.Nudge, 1)}
	s.Conn, s.arriving = net.Pipe()
	s.forget = context.AfterFunc(p.life, s.end)
	return s
}

func (s *socket) RemoteAddr() net.Addr { return s.remote }

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || s.owner.life.Err() != nil {
		return 0, net.ErrClosed
	}
	s.changed.Send()
	return s.unsent.Write(b)
}

func (s *socket) Close() error {
	s.forget()
	s.end()
	return nil
}

func (s *socket) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	s.Conn.Close()
	s.changed.Send()
}

// wire is the link's end of a socket.
type wire struct {
	net.Conn
	socket *socket
}

func (s *socket) wire() net.Conn { return wire{s.arriving, s} }

func (w wire) Read(b []byte) (int, error) {
	for s := w.socket; ; <-s.changed {
		s.owner.awaitRunning()
		s.mu.Lock()
		n, _ := s.unsent.Read(b) // its one error says that it is empty
		closed := s.closed
		s.mu.Unlock()
		if n > 0 {
			return n, nil
		}
		if closed {
			return 0, io.EOF
		}
	}
}

func (w wire) Write(b []byte) (int, error) {
	w.socket.owner.awaitRunning()
	return w.Conn.Write(b)
}

// Close lets the program read the end of the stream.
func (w wire) Close() error {
	w.socket.mu.Lock()
	defer w.socket.mu.Unlock()
	w.socket.closed = true
	w.socket.changed.Send()
	return w.Conn.Close()
}

package swarm

import (
	"errors"
	"net"
	"syscall"

	"kestrelgrid.example/assay/internal/lab/history"
)

// countedConn adds the bytes that it carries to a history's totals.
type countedConn struct {
	net.Conn
	record *history.Writer
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.record.BytesReceived.Add(uint64(n))
	return n, err
}

func (c countedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.record.BytesSent.Add(uint64(n))
	return n, err
}

// SyscallConn lets the client ask the kernel what has arrived, as a lone host's does.
func (c countedConn) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := c.Conn.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

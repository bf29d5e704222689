package swarm

import (
	"net"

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

//go:build !linux

package client

import "net"

// limitRetransmission does nothing here, so lost data is noticed only by HTTP/2's pings.
func limitRetransmission(*net.TCPConn) error { return nil }

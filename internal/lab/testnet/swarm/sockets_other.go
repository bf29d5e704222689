//go:build !linux

package swarm

import (
	"net"
	"syscall"
	"time"
)

// useEveryPort is needed only on Linux.
func useEveryPort(_, _ string, _ syscall.RawConn) error { return nil }

// sinceArrival is known only on Linux.
func sinceArrival(net.Conn) time.Duration { return 0 }

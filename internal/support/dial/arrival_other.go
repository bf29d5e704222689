//go:build !linux

package dial

import (
	"net"
	"time"
)

// HasUnread can tell only on Linux.
func HasUnread(net.Conn) bool { return false }

// SinceArrival can tell only on Linux.
func SinceArrival(net.Conn) time.Duration { return 0 }

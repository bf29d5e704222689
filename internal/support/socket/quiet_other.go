//go:build !linux || race

package socket

import "net"

// Quiet has an effect only on Linux, and none under the race detector, which must see that a write comes before its read.
func Quiet(conn net.Conn) net.Conn { return conn }

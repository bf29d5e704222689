//go:build !linux

package dial

import "net"

// RepeatSoon has an effect only on Linux.
func RepeatSoon(net.Conn) {}

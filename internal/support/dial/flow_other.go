//go:build !linux

package dial

import "net"

// FlowOf knows something only on Linux.
func FlowOf(net.Conn) Flow { return Flow{} }

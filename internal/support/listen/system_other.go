//go:build !unix

package listen

import (
	"math"
	"net"
)

// openFileLimit returns how many descriptors the process may have open.
func openFileLimit() int64 { return math.MaxInt32 }

// hungUp cannot tell here whether a client has closed its connection.
func hungUp(net.Conn) bool { return false }

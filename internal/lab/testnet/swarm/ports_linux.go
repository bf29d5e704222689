package swarm

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// anyPort is a range of ports with the highest in its upper half. The system's own range still holds.
const anyPort int32 = -1 << 16

// useEveryPort lets a dial take any free port. Linux otherwise searches all 14,000 even ones first, which
// takes milliseconds for each dial once a machine's hosts have as many connections to one server.
func useEveryPort(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, int(anyPort)) // it takes Linux 6.8
	})
}

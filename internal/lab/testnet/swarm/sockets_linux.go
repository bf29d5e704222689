package swarm

import (
	"net"
	"syscall"
	"time"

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

// sinceArrival returns how long ago a connection's last bytes reached the kernel, to within one of its ticks, or 0 if that is not known.
func sinceArrival(conn net.Conn) (since time.Duration) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(fd uintptr) { // it fails if the socket is closed
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			since = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return since
}

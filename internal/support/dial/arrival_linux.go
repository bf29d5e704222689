package dial

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// HasUnread reports whether the kernel holds bytes of a connection that the process has not read.
func HasUnread(conn net.Conn) (unread bool) {
	withSocket(conn, func(fd int) {
		waiting, err := unix.IoctlGetInt(fd, unix.SIOCINQ)
		unread = err == nil && waiting > 0
	})
	return unread
}

// SinceArrival returns how long ago a connection's last bytes reached the kernel, or 0 if that is not known.
func SinceArrival(conn net.Conn) (since time.Duration) {
	withSocket(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			since = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return since
}

// withSocket calls use if a connection has an open socket.
func withSocket(conn net.Conn, use func(fd int)) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}

package dial

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// leastRepeat is how long past its round trip TCP waits before it repeats a packet. Linux's own is 200 ms.
	leastRepeat = 20 * time.Millisecond
	// optionLeastRepeat is TCP_RTO_MIN_US, which came with Linux 6.15.
	optionLeastRepeat = 45
)

// RepeatSoon has TCP repeat a lost packet soon, and at first at an even pace. Both ends must ask for it, or one
// takes the other's delayed acknowledgements for losses. It is not for hosts, whose thin links repeats would fill.
func RepeatSoon(conn net.Conn) {
	// A connection works without either option.
	withSocket(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, optionLeastRepeat, int(leastRepeat.Microseconds()))
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	})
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

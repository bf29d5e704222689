package dial

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestRepeatSoonSetsTheOptionsThatTheKernelHas(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	RepeatSoon(conn)
	raw, _ := conn.(*net.TCPConn).SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		if even, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS); err == nil && even != 1 {
			t.Error("repeats keep no even pace")
		}
		// The kernel rounds up to its ticks.
		if least, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, optionLeastRepeat); err == nil && time.Duration(least)*time.Microsecond > 2*leastRepeat {
			t.Errorf("a packet is repeated after %d µs", least)
		}
	})
}

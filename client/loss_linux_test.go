package client

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestKernelIsToldToEndAConnectionThatLosesPackets(t *testing.T) {
	listener := must[net.Listener](t)(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	l := &link{dial: new(net.Dialer).DialContext}
	conn := must[net.Conn](t)(l.dialBriefly(t.Context(), "tcp", listener.Addr().String()))
	defer conn.Close()
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var timeoutMs, idleSeconds int
	err = raw.Control(func(fd uintptr) {
		timeoutMs = must[int](t)(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))
		idleSeconds = must[int](t)(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE))
	})
	if err != nil || timeoutMs != 6000 || idleSeconds != 3 {
		t.Errorf("data may go unacknowledged for %d ms, and keep-alives begin after %d s: %v", timeoutMs, idleSeconds, err)
	}
}

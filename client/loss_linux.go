package client

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// limitRetransmission ends a connection whose data has gone unacknowledged for lossLimit.
func limitRetransmission(conn *net.TCPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(fd uintptr) {
		optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(lossLimit.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}

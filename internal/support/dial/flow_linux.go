package dial

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// FlowOf returns zero for a connection that has no open socket.
func FlowOf(conn net.Conn) (flow Flow) {
	withSocket(conn, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		flow = Flow{Acknowledged: int64(info.Bytes_acked), Unsent: int64(info.Notsent_bytes), Trip: time.Duration(info.Rtt) * time.Microsecond}
	})
	return flow
}

// Package socket makes a server's reads and writes of TCP cheaper.
//
// Go takes every system call for one that may block. So the first after a pause wakes the runtime's monitor
// thread, which then looks at all threads every 20 µs. Sockets never block, and so these calls do not tell the runtime.
// The monitor, which also preempts goroutines, then sleeps until the process's next timer. Use this
// only in a process that has one several times a second. journal/waking.md has the figures.
package socket

import "net"

// Listener returns one whose connections are Quiet.
func Listener(l net.Listener) net.Listener { return listener{l} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return Quiet(conn), err
}

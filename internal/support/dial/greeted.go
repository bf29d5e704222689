package dial

import (
	"net"
	"time"
)

// AwaitGreeting returns a connection that closes unless a byte arrives within RedialEvery. A forwarder
// accepts a dial even in an outage, and what it has lost it never sends again.
func AwaitGreeting(conn net.Conn) net.Conn {
	return &greeted{Conn: conn, silence: time.AfterFunc(RedialEvery, func() { _ = conn.Close() })}
}

type greeted struct {
	net.Conn
	// silence is nil once a byte has come. Only the reader uses it.
	silence *time.Timer
}

func (g *greeted) Read(p []byte) (int, error) {
	n, err := g.Conn.Read(p)
	if n > 0 && g.silence != nil {
		g.silence.Stop()
		g.silence = nil
	}
	return n, err
}

package listen

import (
	"context"
	"net"
)

// Accepted returns the connection that the request with this context came on, as the listener given to Serve made it.
func Accepted(ctx context.Context) net.Conn { return ctx.Value(connectionKey{}).(*connection).Conn }

// Origin is Accepted and SourceOf for a connection of Serve that another protocol has taken over.
func Origin(conn net.Conn) (accepted net.Conn, _ Source) {
	c := unwrap(conn)
	return c.Conn, c.source
}

// SetIdle says whether a connection of Serve only waits for its client. A new one does.
func SetIdle(conn net.Conn, idle bool) {
	c := unwrap(conn)
	c.limit.setIdle(c, idle)
}

package listen

import (
	"context"
	"net"
)

// Accepted returns the connection that the request with this context came on, as the listener given to Serve made it.
func Accepted(ctx context.Context) net.Conn { return ctx.Value(connectionKey{}).(*connection).Conn }

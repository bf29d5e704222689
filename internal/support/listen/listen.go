// Package listen serves HTTP within a bound on connections, so that no port
// can use up a process's open files, and idle strangers keep nobody out.
package listen

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"time"
)

const (
	// Few is the limit for a port with a handful of clients, such as one for metrics.
	Few = 64
	// spareFiles are left for a process's own files, and for its ports that take Few connections.
	spareFiles = 384

	defaultHeaderTimeout = 10 * time.Second
	defaultIdleTimeout   = time.Minute
)

// Serve runs server on a plain TCP listener, with TLS if the server has a
// TLSConfig. It returns nil once ctx ends or the server is shut down, and
// closes the listener. The end of ctx also drops every connection.
func Serve(ctx context.Context, server *http.Server, plain net.Listener, limit *Connections) error {
	server.ReadHeaderTimeout = cmp.Or(server.ReadHeaderTimeout, server.ReadTimeout, defaultHeaderTimeout)
	server.IdleTimeout = cmp.Or(server.IdleTimeout, defaultIdleTimeout)
	Track(server)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	defer plain.Close()

	bounded := &listener{Listener: plain, limit: limit}
	var err error
	if server.TLSConfig == nil {
		err = server.Serve(bounded)
	} else {
		server.TLSConfig = queueHandshakes(server.TLSConfig, server.ReadHeaderTimeout)
		err = server.ServeTLS(bounded, "", "")
	}
	if errors.Is(err, http.ErrServerClosed) {
		if ctx.Err() == nil {
			return nil // Shutdown is still letting answers finish
		}
		err = nil
	}
	// Serving ends as soon as the closing begins. Closing again here leaves no connection open to answer after the return.
	return errors.Join(err, server.Close())
}

// Track lets a server take over connections of Serve. One that is wrapped must have a NetConn method, as that of TLS has.
func Track(server *http.Server) {
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, unwrap(conn))
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		SetIdle(conn, state == http.StateNew || state == http.StateIdle)
	}
}

type connectionKey struct{}

// SourceOf returns where the request with this context came from, or the zero value if not through Serve.
func SourceOf(ctx context.Context) Source {
	if c, ok := ctx.Value(connectionKey{}).(*connection); ok {
		return c.source
	}
	return Source{}
}

// Exempt takes a connection of Serve out of the limit, once its client has
// proved to be one of a known few.
func Exempt(conn net.Conn) {
	c := unwrap(conn)
	c.limit.remove(c)
}

// ExemptRequest is Exempt for the connection that a request of Serve came on.
func ExemptRequest(r *http.Request) { Exempt(r.Context().Value(connectionKey{}).(*connection)) }

func unwrap(conn net.Conn) *connection {
	if wrapped, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return unwrap(wrapped.NetConn())
	}
	return conn.(*connection)
}

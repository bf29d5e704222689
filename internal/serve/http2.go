package serve

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"kestrelgrid.example/assay/internal/support/listen"
)

// chargeHTTP2 makes a server charge for every frame of HTTP/2. net/http deals with most kinds by
// itself, and shows them to no handler. So a second server is given the decrypted stream, through a counter.
func (s *Server) chargeHTTP2(server *http.Server) {
	decrypted := s.newHTTPServer()
	decrypted.Protocols = new(http.Protocols)
	decrypted.Protocols.SetUnencryptedHTTP2(true)
	listen.Track(decrypted)
	server.TLSNextProto["h2"] = func(_ *http.Server, secure *tls.Conn, _ http.Handler) {
		accepted, _ := listen.Origin(secure)
		conn := &http2Connection{Conn: secure, socket: accepted.(*connection), frames: http2Frames()}
		_ = decrypted.Serve(&oneConnection{conn: conn}) // it ends when the connection has
	}
}

// http2Connection is the decrypted stream of a connection that speaks HTTP/2.
type http2Connection struct {
	net.Conn
	socket *connection
	frames units
}

func (c *http2Connection) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if frames := c.frames.count(p[:n]); frames > 0 && !c.socket.pay(time.Duration(frames)*frameWork) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *http2Connection) Write(p []byte) (int, error) {
	c.socket.writing.AwaitClient()
	defer c.socket.writing.Resume()
	c.socket.out.Expect(len(p))
	return c.Conn.Write(p)
}

// NetConn returns the connection beneath, as that of package tls does.
func (c *http2Connection) NetConn() net.Conn { return c.Conn }

// oneConnection is a listener that gives one connection, and is closed along with it.
type oneConnection struct {
	conn  *http2Connection
	given bool
}

func (l *oneConnection) Accept() (net.Conn, error) {
	if l.given {
		<-l.conn.socket.open.Done()
		return nil, net.ErrClosed
	}
	l.given = true
	return l.conn, nil
}

func (l *oneConnection) Close() error   { return nil }
func (l *oneConnection) Addr() net.Addr { return l.conn.LocalAddr() }

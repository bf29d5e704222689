package peer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/support/listen"
)

// httpProtocol gives each request a connection of its own, apart from the lanes.
const httpProtocol = "http/1.1"

// stallTimeout ends a request whose answer has stopped coming, however long the
// whole transfer takes.
const stallTimeout = 20 * time.Second

// URL returns the address, for Client, of a path on a keeper's Handler.
func URL(id uint64, path string) string { return "https://" + pki.KeeperName(id) + path }

// Client returns an HTTP client that reaches members, by URL, and nothing else.
func (t *Transport) Client() *http.Client { return t.client }

func (t *Transport) dialHTTP(ctx context.Context, _, address string) (net.Conn, error) {
	name, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	id, err := pki.ParseKeeperName(name)
	if err != nil {
		return nil, err
	}
	m := t.member(id)
	if m == nil {
		return nil, fmt.Errorf("%s is not a peer of this keeper", name)
	}
	conn, err := t.dial(ctx, m, httpProtocol)
	if err != nil {
		return nil, err
	}
	return watchedConn{conn}, nil
}

func refusePlainHTTP(context.Context, string, string) (net.Conn, error) {
	return nil, errors.New("keepers talk only over TLS")
}

type watchedConn struct{ net.Conn }

func (c watchedConn) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

// serveHTTP checks membership again, since a connection can outlive it.
func (t *Transport) serveHTTP(w http.ResponseWriter, r *http.Request) {
	if id, err := pki.PeerID(*r.TLS); err != nil || t.member(id) == nil {
		http.Error(w, "this keeper is not a member", http.StatusForbidden)
		return
	}
	listen.ExemptRequest(r)
	t.config.Handler.ServeHTTP(w, r)
}

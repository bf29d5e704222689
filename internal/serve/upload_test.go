package serve

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
	"kestrelgrid.example/assay/internal/support/listen"
	"kestrelgrid.example/assay/internal/wire/frames"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// thinConn sends one packet in each gap.
type thinConn struct {
	net.Conn
	gap time.Duration
}

func (c *thinConn) Write(p []byte) (int, error) {
	const packetSize = 1400
	for packet := range slices.Chunk(p, packetSize) {
		if len(p) > 2*packetSize {
			time.Sleep(c.gap)
		}
		if _, err := c.Conn.Write(packet); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// pipeListener hands out connections in memory, so that time can be virtual.
type pipeListener struct {
	accepted chan net.Conn
	close    func()
}

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, open := <-l.accepted; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

func (l pipeListener) Close() error {
	l.close()
	return nil
}

// serveThinLink returns the client's end of a thin link to a new server.
func serveThinLink(t *testing.T, gap time.Duration) (net.Conn, *tls.Config) {
	authority, registry := get(pki.NewAuthority("test")), prometheus.NewRegistry()
	server := New(Config{
		TLS: pkitest.Identity(authority, 1, pkitest.SigningKey(1), "127.0.0.1").APIConfig(), Memory: 64 * mib, Node: node{},
		Record: api.UnimplementedRecordServiceHandler{}, Metrics: registry, Gatherer: registry, Logger: slog.New(slog.DiscardHandler),
	})
	near, far := net.Pipe()
	accepted := make(chan net.Conn, 1)
	accepted <- far
	// Run itself follows the garbage collector, which is outside virtual time.
	web := server.newHTTPServer()
	web.TLSConfig = server.config.TLS
	server.offerFrames(web)
	pipes := pipeListener{accepted, sync.OnceFunc(func() { close(accepted) })}
	go func() { _ = listen.Serve(t.Context(), web, listener{pipes, server.memory}, listen.Limit(10)) }()
	t.Cleanup(func() {
		_ = near.Close()
		time.Sleep(time.Hour)
	})
	config := get(pki.ClientConfig(authority.CertPEM))
	config.ServerName = "127.0.0.1"
	return &thinConn{near, gap}, config
}

func TestOnlyAnUploadThatStopsIsCut(t *testing.T) {
	request := &pb.PostOpeningRequest{Opening: &pb.Opening{Proof: bytes.Repeat([]byte{1}, 100*kib)}}
	framed := func(conn net.Conn, config *tls.Config) error {
		config.NextProtos = []string{frames.Protocol}
		secure := tls.Client(conn, config)
		get(0, secure.Handshake())
		c := frames.NewClient(secure, frames.Timeouts{Ping: readTimeout, Idle: time.Hour})
		return c.Call(context.Background(), api.NodeServicePostOpeningProcedure, request, new(pb.PostOpeningResponse), kib)
	}
	plain := func(conn net.Conn, config *tls.Config) error {
		dial := func(context.Context, string, string) (net.Conn, error) { return conn, nil }
		web := &http.Client{Transport: &http.Transport{DialContext: dial, TLSClientConfig: config}}
		_, err := api.NewNodeServiceClient(web, "https://127.0.0.1").PostOpening(context.Background(), request)
		return err
	}
	for name, test := range map[string]struct {
		post func(net.Conn, *tls.Config) error
		gap  time.Duration
	}{
		"frames, slowly": {framed, 5 * time.Second}, "frames, stopped": {framed, 2 * idleTimeout},
		"HTTP, slowly": {plain, time.Second}, "HTTP, stopped": {plain, 2 * readTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if err := test.post(serveThinLink(t, test.gap)); (err != nil) != (test.gap > readTimeout) {
					t.Errorf("the upload gives %v", err)
				}
			})
		})
	}
}

//go:build unix

package serve

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// greeter is a client's connection that sends a greeting and waits for no reply.
type greeter struct{ net.Conn }

func (greeter) Read([]byte) (int, error) { return 0, io.EOF }

func TestTheAPIComputesNoHandshakeForAClientThatHasGone(t *testing.T) {
	t.Parallel()
	plain := get(net.Listen("tcp", "127.0.0.1:0"))
	conn := get(net.Dial("tcp", plain.Addr().String())).(*net.TCPConn)
	defer conn.Close()
	_ = tls.Client(greeter{conn}, &tls.Config{ServerName: "keeper-1"}).Handshake()
	get(0, conn.CloseWrite())

	identity, registry := pkitest.Identity(get(pki.NewAuthority("test")), 1, pkitest.SigningKey(1)), prometheus.NewRegistry()
	f := &fixture{Server: New(Config{
		TLS: identity.APIConfig(), Memory: 64 * mib, Node: node{}, Record: api.UnimplementedRecordServiceHandler{},
		Metrics: registry, Gatherer: registry, Logger: slog.New(slog.DiscardHandler),
	})}
	f.calls.Go(func() { get(0, f.Run(t.Context(), plain)) })
	t.Cleanup(f.calls.Wait)
	const handshakeRecord = 22
	if reply, _ := io.ReadAll(conn); len(reply) > 0 && reply[0] == handshakeRecord {
		t.Errorf("the server sent %d bytes of a handshake", len(reply))
	}
}

package relay

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// holdingKeeper keeps every batch waiting, as a keeper does newcomers' posts after a flooded seal.
type holdingKeeper struct {
	api.UnimplementedUplinkServiceHandler
	held chan struct{}
}

func (k holdingKeeper) Forward(ctx context.Context, _ *pb.ForwardRequest, _ *connect.ServerStream[pb.ForwardResponse]) error {
	serve.RecognizeRelay(ctx, [32]byte{})
	select {
	case k.held <- struct{}{}:
	case <-ctx.Done():
	}
	<-ctx.Done()
	return ctx.Err()
}

// run serves until the test ends, and returns a relay's uplink to it.
func (k holdingKeeper) run(t *testing.T, running *sync.WaitGroup) *uplink {
	authority, err := pki.NewAuthority("test")
	if err != nil {
		t.Fatal(err)
	}
	trust, err := pki.ClientConfig(authority.CertPEM)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	registry := prometheus.NewRegistry()
	server := serve.New(serve.Config{
		TLS: pkitest.Identity(authority, 1, pkitest.SigningKey(1), "127.0.0.1").APIConfig(), Memory: 4 * serve.MinMemory,
		Node: api.UnimplementedNodeServiceHandler{}, Record: api.UnimplementedRecordServiceHandler{},
		Metrics: registry, Gatherer: registry, Logger: slog.New(slog.DiscardHandler),
	})
	server.Handle(api.NewUplinkServiceHandler(k, server.Options(serve.RelayLimits())))
	running.Go(func() {
		if err := server.Run(t.Context(), listener); err != nil {
			t.Error(err)
		}
	})
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: trust, ForceAttemptHTTP2: true, MaxConnsPerHost: 1}}
	t.Cleanup(web.CloseIdleConnections)
	return &uplink{quick: api.NewUplinkServiceClient(web, "https://"+listener.Addr().String())}
}

func TestStrangersLeaveKnownHostsRoomAtAKeeper(t *testing.T) {
	testmode.Full(t)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	keeper := holdingKeeper{held: make(chan struct{})}
	u := keeper.run(t, &running)
	// send returns nil once the keeper has taken the batch.
	send := func(known bool, size int) error {
		b, ended := &batcher{kind: envelope.Post, known: known}, make(chan error, 1)
		request := &pb.ForwardRequest{Questions: []*pb.Question{{Request: make([]byte, size)}}}
		running.Go(func() { ended <- b.exchange(t.Context(), u, request, nil) })
		select {
		case <-keeper.held:
			return nil
		case err := <-ended:
			return err
		}
	}
	for size := batchBytes; size > 0; {
		switch err := send(false, size); {
		case connect.CodeOf(err) == connect.CodeResourceExhausted:
			size /= 8
		case err != nil:
			t.Fatal(err)
		}
	}
	for i := range 16 {
		if err := send(true, batchBytes); err != nil {
			t.Fatalf("known hosts' batch %d: %v", i, err)
		}
	}
}

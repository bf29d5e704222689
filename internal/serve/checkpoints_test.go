package serve

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/serve/admit"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

func TestExportsOfLargeCheckpointsTakeTurns(t *testing.T) {
	for accounts, want := range map[uint64]int{4000: 12, 80_000: 2, 1_000_000: 1} {
		synctest.Test(t, func(t *testing.T) {
			registry := prometheus.NewRegistry()
			s := New(Config{Memory: MinMemory, Node: node{}, Record: api.UnimplementedRecordServiceHandler{}, Metrics: registry, Gatherer: registry})
			ctx, admitted := context.WithValue(t.Context(), callKey{}, &call{server: s}), make(chan func(), 12)
			for range cap(admitted) {
				go func() { admitted <- get(AwaitRoomForCheckpoints(ctx, accounts)) }()
			}
			synctest.Wait()
			if len(admitted) != want {
				t.Errorf("with %d accounts, %d exports run at once", accounts, len(admitted))
			}
			for range cap(admitted) {
				(<-admitted)()
			}
		})
	}
}

// hugeExports needs all the room for each export. That of epoch 1 never ends.
type hugeExports struct {
	api.UnimplementedRecordServiceHandler
}

func (hugeExports) Export(ctx context.Context, r *pb.ExportRequest, stream *connect.ServerStream[pb.ExportResponse]) error {
	release, err := AwaitRoomForCheckpoints(ctx, 1_000_000)
	if err != nil {
		return err
	}
	defer release()
	item := &pb.ExportResponse{Item: &pb.ExportResponse_Before{Before: &pb.Checkpoint{Module: make([]byte, 16*kib)}}}
	for err = stream.Send(item); err == nil && r.GetEpoch() == 1; {
		err = stream.Send(item)
	}
	return err
}

func TestAStalledExportMakesWayAndItsConnectionGoesOn(t *testing.T) {
	t.Parallel()
	f := newFixtureOf(t, MinMemory, hugeExports{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := api.NewRecordServiceClient(f.connect(64*kib), f.url, connect.WithAcceptCompression("gzip", nil, nil))
	stalled := get(client.Export(ctx, &pb.ExportRequest{Epoch: 1}))
	if !stalled.Receive() {
		t.Fatal(stalled.Err())
	}
	if next := get(client.Export(ctx, &pb.ExportRequest{Epoch: 2})); !next.Receive() {
		t.Fatalf("the next export got nothing: %v", next.Err())
	}
	for stalled.Receive() {
	}
	if stalled.Err() == nil {
		t.Error("the export that was cut short ended as if it were whole")
	}
}

// pausedConn reads nothing more once paused is set, like a stopped process, or curl into a full pipe.
type pausedConn struct {
	net.Conn
	paused *atomic.Bool
	ended  <-chan struct{}
}

func (c pausedConn) Read(p []byte) (int, error) {
	if c.paused.Load() {
		<-c.ended
	}
	return c.Conn.Read(p)
}

func TestAnExportWithAFullSocketMakesWay(t *testing.T) {
	t.Parallel()
	f, paused := newFixtureOf(t, MinMemory, hugeExports{}), new(atomic.Bool)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	dial := func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := net.Dial(network, address)
		return pausedConn{conn, paused, ctx.Done()}, err
	}
	// The stream's window is larger than the socket's buffers.
	web := &http.Client{Transport: &http.Transport{
		TLSClientConfig: get(pki.ClientConfig(f.ca)), ForceAttemptHTTP2: true, DialContext: dial,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 * mib},
	}}
	plain := connect.WithAcceptCompression("gzip", nil, nil)
	stalled := get(api.NewRecordServiceClient(web, f.url, plain).Export(ctx, &pb.ExportRequest{Epoch: 1}))
	if !stalled.Receive() {
		t.Fatal(stalled.Err())
	}
	paused.Store(true)
	start := time.Now()
	next, err := api.NewRecordServiceClient(f.connect(64*kib), f.url, plain).Export(ctx, &pb.ExportRequest{Epoch: 2})
	served := err == nil && next.Receive()
	if waited := time.Since(start); !served || waited > 2*admit.StallTime {
		t.Errorf("the next export waited %v, and was served: %v", waited, served)
	}
}

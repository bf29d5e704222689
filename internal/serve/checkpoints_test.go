package serve

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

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

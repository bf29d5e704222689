package serve

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

func TestExportsOfLargeCheckpointsTakeTurns(t *testing.T) {
	for accounts, want := range map[int]int{4000: 12, 80_000: 2, 1_000_000: 1} {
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

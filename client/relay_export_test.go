package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

const relayedEntries = 1000

// intercept has a mock answer one procedure with another handler. It must come before the first call.
func (m *mock) intercept(procedure string, handler http.Handler) {
	mux := http.NewServeMux()
	mux.Handle(procedure, handler)
	mux.Handle("/", m.server.Handler)
	m.server.Handler = mux
}

// serveExport has a relay send an export of epoch 1, with a pause before each entry.
func serveExport(m *mock, pause func(entry uint64) time.Duration) {
	const procedure = assayv1connect.RecordServiceExportProcedure
	m.intercept(procedure, connect.NewServerStreamHandlerSimple(procedure,
		func(ctx context.Context, r *pb.ExportRequest, stream *connect.ServerStream[pb.ExportResponse]) error {
			for index := r.GetSkip() + 1; index <= relayedEntries; index++ {
				sleep(ctx, pause(index))
				if err := stream.Send(&pb.ExportResponse{Item: &pb.ExportResponse_Entry{Entry: &pb.Entry{Index: index}}}); err != nil || ctx.Err() != nil {
					return ctx.Err()
				}
			}
			return stream.Send(&pb.ExportResponse{Item: &pb.ExportResponse_After{After: &pb.Checkpoint{Epoch: 2, Index: relayedEntries}}})
		}))
}

func pauseAt(entry uint64, d time.Duration) func(uint64) time.Duration {
	return func(index uint64) time.Duration {
		if index == entry {
			return d
		}
		return 0
	}
}

func TestARelayCannotHoldAnExport(t *testing.T) {
	testmode.Full(t)
	const never = 1000 * time.Hour
	prompt, slowLink := pauseAt(0, 0), pauseAt(2, 100*time.Second)
	for name, c := range map[string]struct {
		first, second func(uint64) time.Duration
		within        time.Duration
		fails         bool
	}{
		"from the start":                 {first: pauseAt(1, never), second: prompt, within: time.Minute},
		"halfway":                        {first: pauseAt(500, never), second: prompt, within: time.Minute},
		"by a trickle":                   {first: func(uint64) time.Duration { return 20 * time.Second }, second: prompt, within: time.Minute},
		"nor does a slow link fail it":   {first: slowLink, second: slowLink, within: 5 * time.Minute},
		"and if all hold it, that shows": {first: pauseAt(1, never), second: pauseAt(1, never), within: 20 * time.Minute, fails: true},
	} {
		t.Run(name, func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startRelays(t, 2)
				client, preferred := newClient(t, network, mocks, Options{})
				serveExport(preferred[0], c.first)
				serveExport(preferred[1], c.second)
				ctx, cancel := context.WithTimeout(t.Context(), c.within)
				defer cancel()
				items, failure := 0, error(nil)
				for _, failure = range client.Export(ctx, 1) {
					items++
				}
				if ctx.Err() != nil || (failure != nil) != c.fails || !c.fails && items != relayedEntries+1 {
					t.Errorf("within %v, the export gives %d items and the error %v", c.within, items, failure)
				}
			})
		})
	}
}

func TestASlowReaderOfAnExportCostsItsRelayNothing(t *testing.T) {
	virtual(t, func(t *testing.T) {
		network, mocks := startRelays(t, 2)
		client, preferred := newClient(t, network, mocks, Options{})
		serveExport(preferred[0], pauseAt(0, 0))
		for item, err := range client.Export(t.Context(), 1) {
			if err != nil {
				t.Fatal(err)
			}
			if item.GetEntry().GetIndex() == 1 {
				time.Sleep(2 * time.Minute)
			}
		}
	})
}

func TestAServerThatCannotResumeAnExportRepeatsNothingInIt(t *testing.T) {
	virtual(t, func(t *testing.T) {
		const procedure = assayv1connect.RecordServiceExportProcedure
		network, mocks := startRelays(t, 2)
		client, preferred := newClient(t, network, mocks, Options{})
		for _, m := range preferred {
			m.intercept(procedure, connect.NewServerStreamHandlerSimple(procedure,
				func(_ context.Context, _ *pb.ExportRequest, stream *connect.ServerStream[pb.ExportResponse]) error {
					return stream.Send(&pb.ExportResponse{Item: &pb.ExportResponse_Network{Network: network}})
				}))
		}
		items, failure := 0, error(nil)
		for _, failure = range client.Export(t.Context(), 1) {
			if items++; items > 2 {
				break
			}
		}
		if items != 2 || !errors.Is(failure, ErrExportAgain) {
			t.Errorf("the export yields %d times, and ends with %v", items, failure)
		}
	})
}

func TestAFalseBriefIsBlamedOnItsSourceAndEndsTrustForTheEpoch(t *testing.T) {
	var sources briefSources
	liar, honest, briefs := new(endpoint), new(endpoint), &pb.GetBriefsResponse{Briefs: []byte{1}}
	sources.take(liar, 1, briefs)
	sources.take(honest, 1, briefs)
	if blamed := sources.doubt(1, honest); len(blamed) != 1 || blamed[0] != liar {
		t.Errorf("it blames %d relays, or the carrier", len(blamed))
	}
	if sources.take(honest, 1, briefs) || len(sources.doubt(1, honest)) > 0 {
		t.Error("it takes a relay's word again, or blames the carrier of a second ballot")
	}
	if !sources.take(liar, 2, briefs) || len(sources.doubt(2, liar)) != 1 {
		t.Error("in the next epoch it takes no briefs, or spares their only source")
	}
}

// A relay without a quorum can still export a settled epoch, once it has found a keeper that does not hang.
func TestAnExportLeavesARelayThatIsNotReadyOnlyForOneThatIs(t *testing.T) {
	const search = 12 * time.Second
	for otherIsReady, within := range map[bool]time.Duration{false: search, true: 4 * time.Second} {
		t.Run(fmt.Sprint(otherIsReady), func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				network, mocks := startRelays(t, 2)
				client, preferred := newClient(t, network, mocks, Options{})
				for _, m := range preferred {
					if m.behind.Store(m == preferred[0] || !otherIsReady); m.behind.Load() {
						serveExport(m, pauseAt(1, search))
					} else {
						serveExport(m, pauseAt(0, 0))
					}
				}
				start := time.Now()
				if items, err := countExport(t, client); err != nil || items != relayedEntries+1 || time.Since(start) > within {
					t.Errorf("after %v of virtual time, the export gives %d items and the error %v", time.Since(start), items, err)
				}
			})
		})
	}
}

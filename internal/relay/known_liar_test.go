package relay_test

import (
	"context"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestKnownIssueLyingRelayKeepsItsHosts(t *testing.T) {
	t.Parallel()
	// The liar relents after this many forgeries, so that the test ends.
	const enough = 5
	n := newNetwork(t, keepertest.Options{}, 2)
	var forged atomic.Int32
	_, line := n.startLiar(lie{
		procedure: ballot,
		answer:    refuse(connect.CodeUnavailable, &pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE}),
		briefs: func(_ *pb.GetBriefsRequest, b *pb.GetBriefsResponse) {
			if forged.Load() < enough {
				forged.Add(1)
				b.Briefs[10]++
			}
		},
	})
	p := &player{Host: n.Hosts[0], line: line, t: t}
	e := n.Seal(n.Hosts...)
	n.Open(e, n.Hosts...)
	get(p.await(pb.Phase_PHASE_VALIDATION))
	if err := p.vote(e); err != nil {
		t.Fatal(err)
	}
	// A slow answer can also move the host to the honest relay.
	knownbug.WantByChance(t, forged.Load() < enough, "the host took forged briefs from the same relay %d times", forged.Load())
}

// Export ends, as if it were whole, after its first item.
func (l *liar) Export(_ context.Context, _ *pb.ExportRequest, stream *connect.ServerStream[pb.ExportResponse]) error {
	return stream.Send(&pb.ExportResponse{Item: &pb.ExportResponse_Network{Network: new(pb.Network)}})
}

func TestKnownIssueRelayCutsExportShort(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{}, 2)
	n.Play()
	_, line := n.startLiar(lie{})
	var last *pb.ExportResponse
	var failure error
	for item, err := range line.Export(t.Context(), 1) {
		last, failure = item, err
	}
	// A slow answer can move the client to the honest relay first.
	knownbug.WantByChance(t, failure != nil || last.GetAfter() != nil, "the export ends at {%v} with the error %v", last, failure)
}

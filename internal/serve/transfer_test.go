package serve

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// shortStream sends a first page if it has a channel, waits for that, and sends a last page.
type shortStream struct {
	api.UnimplementedRecordServiceHandler
	goOn chan struct{}
}

func (s shortStream) StreamFacts(ctx context.Context, _ *pb.StreamFactsRequest, stream *connect.ServerStream[pb.StreamFactsResponse]) error {
	page := &pb.StreamFactsResponse{Facts: []*pb.Fact{{Seq: 1}}}
	if s.goOn != nil {
		get(0, stream.Send(page))
		<-s.goOn
	}
	ExpectEnd(ctx)
	return stream.Send(page)
}

func TestOnlyTheLastMessageOfAStreamWaitsForItsEnd(t *testing.T) {
	t.Parallel()
	goOn := make(chan struct{})
	f := newFixtureOf(t, 64*mib, shortStream{goOn: goOn})
	stream := get(api.NewRecordServiceClient(f.connect(0), f.url).StreamFacts(t.Context(), new(pb.StreamFactsRequest)))
	first := stream.Receive()
	close(goOn)
	last := stream.Receive()
	more := stream.Receive()
	if !first || !last || more || stream.Err() != nil {
		t.Errorf("three tries gave %t, %t and %t: %v", first, last, more, stream.Err())
	}
}

func BenchmarkStreamOfOneMessage(b *testing.B) {
	f := newFixtureOf(b, 64*mib, shortStream{})
	records := api.NewRecordServiceClient(f.connect(0), f.url)
	for b.Loop() {
		stream := get(records.StreamFacts(b.Context(), new(pb.StreamFactsRequest)))
		for stream.Receive() {
			get(stream.Msg(), stream.Err())
		}
		get(0, stream.Close())
	}
}

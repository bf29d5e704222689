package serve

import (
	"testing"

	"connectrpc.com/connect"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

func TestAPanicFailsOnlyItsOwnCallAndGivesItsRoomBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	client := api.NewNodeServiceClient(f.connect(0), f.url)
	if _, err := client.PostGoodbye(t.Context(), new(pb.PostGoodbyeRequest)); !connect.IsWireError(err) {
		t.Errorf("the call ended with %v, and not with an answer", err)
	}
	get(client.PostClaim(t.Context(), new(pb.PostClaimRequest)))
	f.until("nothing counts", func() bool { return f.memory.Used() == 0 })
}

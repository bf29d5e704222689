package relay

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// spareKeeper counts the spares that it is sent.
type spareKeeper struct {
	api.UplinkServiceClient
	spares *int
}

func (k spareKeeper) Forward(_ context.Context, r *pb.ForwardRequest) (*connect.ServerStreamForClient[pb.ForwardResponse], error) {
	if r.GetSpare() {
		*k.spares += len(r.GetQuestions())
	}
	return nil, errUnanswered
}

func TestOnlyClosingPostsGoToAMajorityOfKeepers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, uplinks, spares := new(Relay), make([]*uplink, 5), make([]int, 5)
		for i := range uplinks {
			uplinks[i] = &uplink{life: t.Context(), quick: spareKeeper{spares: &spares[i]}}
			uplinks[i].endCalls(nil)
		}
		r.keepers.Store(&uplinks)
		uplinks[1].note(unreachable)
		uplinks[3].note(unready)
		closing, err := proto.Marshal(&pb.PostClaimRequest{Closing: true})
		if err != nil {
			t.Fatal(err)
		}
		b := &batcher{relay: r, kind: envelope.Post, known: true}
		b.sendSpares(uplinks[0], &pb.ForwardRequest{Questions: []*pb.Question{
			{Procedure: api.NodeServicePostClaimProcedure},
			{Procedure: api.NodeServicePostClaimProcedure, Request: closing},
			{Procedure: api.NodeServicePostClaimProcedure, Request: closing[:1]},
			{Procedure: api.NodeServicePostBallotProcedure, Request: closing},
		}})
		synctest.Wait()
		if !slices.Equal(spares, []int{0, 0, 1, 0, 1}) {
			t.Errorf("the keepers got %v spares", spares)
		}
	})
}

package relay

import (
	"context"
	"errors"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// steadyFeed gives one summary, and again once the relay has had it for longer than a dispute may last.
type steadyFeed struct {
	api.UnimplementedUplinkServiceHandler
	epoch *pb.Epoch
	relay *Relay
}

func (f steadyFeed) Follow(_ context.Context, _ *pb.FollowRequest, stream *connect.ServerStream[pb.FollowResponse]) (err error) {
	const beats = 10
	for range 2 * beats {
		err = errors.Join(err, stream.Send(&pb.FollowResponse{Epoch: f.epoch}))
		<-f.relay.Serving()
		time.Sleep(disputeLimit / beats)
	}
	return err
}

func TestARelayLeavesAFeedOnlyIfAllOtherKeepersContradictIt(t *testing.T) {
	testmode.Full(t)
	truth, lie := &pb.Epoch{Revision: 5, Phase: pb.Phase_PHASE_WORK}, &pb.Epoch{Revision: 4, Phase: pb.Phase_PHASE_WORK}
	for name, test := range map[string]struct {
		fed    *pb.Epoch
		others []*pb.Epoch
		left   bool
	}{
		"a frozen revision":       {lie, []*pb.Epoch{truth, truth}, true},
		"a high revision":         {&pb.Epoch{Revision: 1 << 40, Phase: pb.Phase_PHASE_WORK}, []*pb.Epoch{truth, truth}, true},
		"a phase that wakes none": {&pb.Epoch{Revision: 5, Phase: pb.Phase_PHASE_CHALLENGE}, []*pb.Epoch{truth, truth}, true},
		"others that lag or lie":  {truth, []*pb.Epoch{lie, lie, truth}, false},
		"one word against one":    {truth, []*pb.Epoch{lie, nil}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := &Relay{serving: make(chan struct{}), identity: new(keys.Relay)}
			r.state.Store(new(state))
			_, handler := api.NewUplinkServiceHandler(steadyFeed{epoch: test.fed, relay: r})
			server := httptest.NewServer(handler)
			defer server.Close()
			uplinks := []*uplink{{life: t.Context(), quick: api.NewUplinkServiceClient(server.Client(), server.URL)}}
			uplinks[0].endCalls(nil)
			for _, e := range test.others {
				u := new(uplink)
				u.epoch.Store(e)
				uplinks = append(uplinks, u)
			}
			r.keepers.Store(&uplinks)
			if err := r.followOne(t.Context(), uplinks[0]); errors.Is(err, errContradicted) != test.left || r.state.Load().epoch == nil {
				t.Errorf("the feed ended as %v", err)
			}
		})
	}
}

// oneClaimFeed sends what a relay lacks of a table with one row, and of a seal with one claim.
type oneClaimFeed struct {
	api.UnimplementedUplinkServiceHandler
}

func (oneClaimFeed) Follow(_ context.Context, has *pb.FollowRequest, stream *connect.ServerStream[pb.FollowResponse]) error {
	message := &pb.FollowResponse{Epoch: &pb.Epoch{Seal: &pb.Seal{Claims: 1}}, Marks: new(pb.MarkChanges)}
	if has.GetRows() == 0 {
		message.TableKeys = make([]byte, keySize)
	}
	if has.GetClaims() == 0 {
		message.Steps, message.Scores = []int32{1}, []uint64{1}
	}
	return stream.Send(message)
}

func TestSoundFeedsMendWhatALiarHasOverfilled(t *testing.T) {
	_, handler := api.NewUplinkServiceHandler(oneClaimFeed{})
	server := httptest.NewServer(handler)
	defer server.Close()
	for what, left := range map[string]*state{"rows": {tooLarge: true}, "claims": {hosts: make([]byte, 2*keySize), scores: []uint64{1, 1}}} {
		r, u := &Relay{serving: make(chan struct{}), identity: new(keys.Relay)}, &uplink{life: t.Context(), quick: api.NewUplinkServiceClient(server.Client(), server.URL)}
		u.endCalls(nil)
		r.keepers.Store(&[]*uplink{u})
		r.state.Store(left)
		ends := errors.Join(r.followOne(t.Context(), u), r.followOne(t.Context(), u))
		if !r.state.Load().has(0) {
			t.Errorf("after too many %s, the feeds end as: %v", what, ends)
		}
	}
}

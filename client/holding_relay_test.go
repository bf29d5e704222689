package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// besideAHoldingRelay returns a client whose home holds some questions, in a crowd whose queue could explain that.
func besideAHoldingRelay(t *testing.T, options Options, holds func(*pb.Question) bool) (_ *Client, other *mock) {
	network, mocks := startRelays(t, 2)
	c, preferred := newClient(t, network, mocks, options)
	must[any](t)(nil, claim(t, c))
	c.signed.noteEpoch(&pb.Epoch{Params: protocol.DefaultParams()}, 5000)
	preferred[0].onQuestion = func(ctx context.Context, q *pb.Question) {
		if holds(q) {
			<-ctx.Done()
		}
	}
	return c, preferred[1]
}

func TestOneRelayMakesNoLookUpRestOnOneKeeper(t *testing.T) {
	virtual(t, func(t *testing.T) {
		options := Options{Unconfirmed: func(uint64) { t.Error("it takes a lone word") }}
		c, _ := besideAHoldingRelay(t, options, func(q *pb.Question) bool { return q.GetKeeper() != 0 })
		must[*pb.WatchResponse](t)(c.Watch(t.Context(), new(pb.WatchRequest)))
	})
}

func TestOneRelayDoesNotCarryBothSourcesOfTheFeed(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, other := besideAHoldingRelay(t, Options{}, func(*pb.Question) bool { return true })
		var isAsked atomic.Bool
		other.onQuestion = func(_ context.Context, q *pb.Question) {
			isAsked.CompareAndSwap(false, q.GetProcedure() == api.ProofServiceGetFeedProcedure)
		}
		ctx, cancel := context.WithTimeout(t.Context(), feedCheckPause+time.Second)
		defer cancel()
		_ = firstError(c.Feed(ctx, proof.Cursor{}, 0)) // no mock has an item
		if !isAsked.Load() {
			t.Error("the sound relay was not asked")
		}
	})
}

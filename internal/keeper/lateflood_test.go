package keeper_test

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAFloodOfLateBallotsGetsOnlyItsShareOfTheCores(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	var k *keeper.Keeper
	c, ctx := keepertest.New(t, keepertest.Options{Opened: func(opened *keeper.Keeper) { k = opened }}), t.Context()
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	ballot := c.Hosts[0].Ballot(e)
	get(c.Client.PostBallot(ctx, ballot))
	c.RunTo(2, pb.Phase_PHASE_WORK)
	c.Until("the epoch is archived", func() bool { return k.Archived() == 1 })

	// The flood's look-ups are worth so much time of an address's eighth, of which it may have saved half a second.
	const senders, worth, saved = 32, 4 * time.Second, 500 * time.Millisecond
	each := int(worth) * runtime.GOMAXPROCS(0) / 8 / int(3*serve.UnpackWork) / senders
	noisy := get(client.New(c.Network, client.Options{}))
	defer noisy.Close()
	start := time.Now()
	var flood sync.WaitGroup
	for range senders {
		flood.Go(func() {
			for range each {
				if answer, err := noisy.At(1).PostBallot(ctx, ballot); answer.GetReceipt().GetIndex() == 0 {
					t.Errorf("a late ballot got no receipt: %v", err)
					return
				}
			}
		})
	}
	operator := get(client.New(c.Network, client.Options{}))
	defer operator.Close()
	if !get(operator.At(1).GetStatus(ctx, new(pb.GetStatusRequest))).GetReady() {
		t.Error("the keeper is not ready")
	}
	flood.Wait()
	if took := time.Since(start); took < worth-saved {
		t.Errorf("the keeper did %v of the address's work in %v", worth, took)
	}
}

package keeper_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// starvedMachine applies ten commands a second until fed is closed.
type starvedMachine struct {
	consensus.Machine
	fed *atomic.Pointer[chan struct{}]
}

func (m starvedMachine) Apply(entry consensus.Entry) error {
	if fed := m.fed.Load(); fed != nil {
		select {
		case <-*fed:
		case <-time.After(time.Duration(len(ledger.DecodeEntry(0, 0, entry.Data).GetBatch().GetCommands())) * time.Second / 10):
		}
	}
	return m.Machine.Apply(entry)
}

func TestTheEpochAfterAnOverloadLosesNoClaim(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	// A keeper takes 1,024 posts to the log at once, so it takes more to fill its queue.
	const hosts, latecomers, hostsPerClient = 1400, 200, 50
	var fed atomic.Pointer[chan struct{}]
	c := keepertest.New(t, keepertest.Options{Hosts: hosts, Configure: func(_ uint64, config *keeper.Config) {
		config.NewReplica = func(settings consensus.Config) (keeper.Replica, error) {
			settings.Machine = starvedMachine{settings.Machine, &fed}
			return keeper.NewReplica(settings)
		}
	}})
	var refused atomic.Int64
	count := func(a client.Attempt) {
		if pb.ReasonOf(a.Err) == pb.Reason_REASON_OVERLOADED {
			refused.Add(1)
		}
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	config := host.Config{Seals: host.NewSeals(c.Network), Pool: host.NewPool(2), Plan: func(uint64) host.Plan { return host.Plan{Target: keepertest.Score} }}
	fed.Store(new(make(chan struct{})))
	for i, h := range c.Hosts {
		if i > hosts-latecomers && refused.Load() == 0 {
			time.Sleep(100 * time.Millisecond)
		}
		if i%hostsPerClient == 0 {
			api := get(client.New(c.Network, client.Options{Observe: count}))
			t.Cleanup(api.Close)
			config.API = api
		}
		config.Network, config.Key = h.Network, h.Key
		run := host.New(config).Run
		running.Go(func() { get(0, run(ctx)) })
	}
	c.Until("posts are refused", func() bool { return refused.Load() > 0 })
	close(*fed.Load())

	c.RunTo(2, pb.Phase_PHASE_WORK)
	c.Until("all have claimed again", func() bool { return c.Epoch().GetCounts().GetClaims() == hosts })
	c.RunTo(2, pb.Phase_PHASE_VALIDATION)
	c.Until("all have passed", func() bool { return c.Epoch().GetCounts().GetPassed() == hosts })
}

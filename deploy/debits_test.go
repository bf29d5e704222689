//go:build external && linux

package deploy

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/lab/testnet/proxy"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/protocol"
)

// sites puts keepers 1 and 2, 3 and 4, and 5 and 6 together.
type sites struct {
	byPeerAddress sync.Map
	between       proxy.Link
}

// A place is a keeper's site, and its address for the other sites.
type place struct {
	site     uint64
	fromAfar string
}

func (s *sites) place(t *testing.T, id uint64, config *keeper.Config) {
	site, at := (id+1)/2, protocol.FindKeeper(config.Network.GetKeepers(), id).GetPeerAddress()
	listener := get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = s.between.Serve(t.Context(), listener, at) }()
	s.byPeerAddress.Store(at, place{site, listener.Addr().String()})
	config.Connect = func(ctx context.Context, network, address string) (net.Conn, error) {
		if other, known := s.byPeerAddress.Load(address); known && other.(place).site != site {
			address = other.(place).fromAfar
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

// creditSteadily begins 50 credits a second until stop is called, and counts those that succeed.
func creditSteadily(t *testing.T, c *keepertest.Cluster) (credited *atomic.Int64, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	o, row, credited := c.AsOperator(), []csvfile.Amount{{Key: c.Hosts[1].Public(), Amount: 1}}, new(atomic.Int64)
	var credits sync.WaitGroup
	credits.Go(func() {
		for i, tick := 0, time.Tick(time.Second/50); ctx.Err() == nil; i++ {
			credits.Go(func() {
				if _, err := o.Transfer(ctx, fmt.Sprint("credit-", i), row, operator.Credit); err == nil {
					credited.Add(1)
				} else if ctx.Err() == nil {
					t.Errorf("credit %d: %v", i, err)
				}
			})
			<-tick
		}
	})
	return credited, func() { cancel(); credits.Wait() }
}

func TestDebitsGoOnAmongFarKeepersAndSteadyCredits(t *testing.T) {
	t.Parallel()
	d, places := newBackupDisk(t), new(sites)
	p := newPayer(t, keepertest.New(t, keepertest.Options{Keepers: 5, Configure: func(id uint64, config *keeper.Config) {
		d.feedFrom(config)
		places.place(t, id, config)
	}}))
	places.between.Impose(proxy.Condition{Delay: 40 * time.Millisecond})
	listBackup(t, p.Cluster)
	credited, stop := creditSteadily(t, p.Cluster)
	defer stop()
	debit := func(when ...any) {
		t.Helper()
		before := credited.Load()
		p.Until("credits go on", func() bool { return credited.Load() > before })
		p.wantExit("assay debit --payments-key payments.key host-0 1 --id "+fmt.Sprint(when...), 0, "")
	}

	debit("calm")
	for id := uint64(1); id <= 5; id++ {
		p.Stop(id)
		debit("without-", id)
		p.Start(id)
		p.Leader()
	}
	p.Change(2, 6)
	debit("awaiting-6")
	p.Start(6)
	debit("joining-6")
	p.Until("keeper 6 has taken its place", func() bool { return slices.Equal(p.Status(1).GetMembers(), []uint64{1, 3, 4, 5, 6}) })
	p.Stop(2)
	debit("changed")
}

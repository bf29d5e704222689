// Package healthtest is a keeper with no log, disk or network, for tests in virtual time.
package healthtest

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/keeper/latest"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
)

// All are the IDs of the keepers.
var All = []uint64{1, 2, 3}

// Keeper is keeper 1.
type Keeper struct {
	Health *health.Monitor
	Latest *latest.Record
	// Looks counts the reads of the ledger.
	Looks  atomic.Int64
	net    *ledgertest.Net
	status atomic.Pointer[consensus.Status]
}

// Run runs a test in virtual time, on a keeper that is in service with the network's ledger.
func Run(t *testing.T, net *ledgertest.Net, test func(*testing.T, *Keeper)) {
	synctest.Test(t, func(t *testing.T) {
		k := &Keeper{net: net}
		k.Set(consensus.Status{Leader: 2, Live: All}, 0)
		k.Latest = latest.New(1, parts{k})
		k.Health = health.New(parts{k}, parts{k}, k.Latest, slog.New(slog.DiscardHandler))
		go func() { _ = k.Health.WatchLeader(t.Context(), func() {}) }()
		go func() { _ = k.Health.WatchLag(t.Context()) }()
		synctest.Wait()
		if err := k.Health.Check(); err != nil {
			t.Fatalf("a keeper with a leader is not ready: %v", err)
		}
		test(t, k)
	})
}

// Set gives the replica a status, and lets some time pass.
func (k *Keeper) Set(status consensus.Status, lasts time.Duration) {
	status.Members = All
	k.status.Store(&status)
	time.Sleep(lasts)
}

// parts stands in for the replica and the core.
type parts struct{ *Keeper }

func (p parts) Status() consensus.Status     { return *p.status.Load() }
func (parts) Now() int64                     { return time.Now().UnixMilli() }
func (parts) LeaderChanged() <-chan struct{} { return nil }
func (parts) Barrier(context.Context) error  { return nil }
func (parts) Broken() bool                   { return false }
func (parts) Position() core.Position        { return core.Position{} }

func (p parts) View() *ledger.View {
	p.Looks.Add(1)
	return p.net.View()
}

func (parts) ViewAt(uint64) *ledger.View { return nil }

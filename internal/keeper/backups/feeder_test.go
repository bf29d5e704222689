package backups_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/assay/internal/keeper/backups"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/latest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// slowBackup notes whether a write began after its copy of an epoch. The test says when each may end.
type slowBackup struct {
	endCopy, endWrite chan struct{}
	writeErr          error
	copied, followed  atomic.Bool
}

func (b *slowBackup) CopyEpochs(context.Context, backups.Listed) error {
	<-b.endCopy
	b.copied.Store(true)
	return nil
}

func (b *slowBackup) Append(context.Context, backups.Log, backups.Listed) (*pb.Backup, error) {
	b.followed.Store(b.copied.Load())
	<-b.endWrite
	return new(pb.Backup), b.writeErr
}

// The first write after a copy is slow. If a settlement sets it off, the keeper may drop the entries before they are read.
func TestTheFirstWriteAfterACopyWaitsForNoOrderOrSettlement(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})
	idle, err := core.New(core.Config{
		Signer: n.Operator, Network: n.Network, Genesis: n.Genesis, Combine: ledgertest.Combine, Archive: archive.View(memdisk.New()),
	})
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		writeEndsFirst bool
		writeErr       error
	}{
		"between two writes":   {writeEndsFirst: true},
		"during a write":       {},
		"after a failed write": {writeEndsFirst: true, writeErr: context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := &slowBackup{endCopy: make(chan struct{}), endWrite: make(chan struct{}), writeErr: c.writeErr}
				f := &backups.Feeder{Target: b, Core: idle, Replica: struct{ core.Log }{}, Latest: latest.New(0, idle), Logger: slog.New(slog.DiscardHandler)}
				go func() { _ = f.Run(t.Context()) }()
				ends := []chan struct{}{b.endCopy, b.endWrite}
				if c.writeEndsFirst {
					ends = []chan struct{}{b.endWrite, b.endCopy}
				}
				for _, end := range ends {
					synctest.Wait()
					close(end)
				}
				synctest.Wait()
				if !b.followed.Load() {
					t.Error("no write follows the copy")
				}
			})
		})
	}
}

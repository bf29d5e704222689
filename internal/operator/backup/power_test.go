package backup

import (
	"errors"
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/shelf"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

// onDisk opens a backup whose epochs and log are on a simulated disk. Only its manifest, network file and genesis are in dir.
func (m *market) onDisk(dir string, d *memdisk.Disk) *Backup {
	b := &Backup{place: inFolder(dir), Network: m.Network, Genesis: m.Genesis, folder: get(d.Sub("archive"))}
	_ = b.readManifest() // a new backup has none
	b.archive = get(archive.Open(b.folder))
	b.log = LogIn(get(d.Sub(entriesFolder)), protocol.NetworkID(m.Network))
	return b
}

func TestAPowerCutAtAnyStepOfABackupLosesNothingThatItHad(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m, ctx := newMarket(t), t.Context()
	begun, begunDir := memdisk.New(), t.TempDir()
	get(0, m.onDisk(begunDir, begun).Update(ctx, m.debit("first"), keeper.DefaultKeepOpenings))
	m.settle(2)
	later := m.debit("second")
	for steps := 0; ; steps++ {
		d, dir := begun.Clone(), copyOf(t, begunDir)
		b := m.onDisk(dir, d)
		d.StopAfter(steps)
		cut := b.Update(ctx, later, keeper.DefaultKeepOpenings)
		d.Crash(rand.New(rand.NewPCG(uint64(steps), 0)))

		b = m.onDisk(dir, d)
		books, err := b.Books(ctx)
		if err := errors.Join(err, b.Verify(ctx)); err != nil || len(books.GetOrders()) == 0 {
			t.Fatalf("a cut after %d steps leaves the orders %v: %v", steps, books.GetOrders(), err)
		}
		if cut != nil {
			get(0, b.Update(ctx, later, keeper.DefaultKeepOpenings))
		}
		if orders := get(b.Books(ctx)).GetOrders(); b.Epoch != 2 || len(orders) < 3 || orders[2].GetId() != "second" {
			t.Fatalf("after a cut after %d steps, it ends with %d epochs and the orders %v", steps, b.Epoch, orders)
		}
		if cut == nil {
			t.Logf("a backup has %d steps", steps)
			return
		}
	}
}

func TestARestoreIsCompletedAfterAPowerCutAtAnyStep(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	m, ctx := newMarket(t), t.Context()
	b := m.onDisk(t.TempDir(), memdisk.New())
	get(0, b.Update(ctx, m.settle(2), keeper.DefaultKeepOpenings))
	for steps := 0; ; steps++ {
		d := memdisk.New()
		d.StopAfter(steps)
		cut := b.fill(ctx, shelf.New(d, nil), b.Epoch, b.Epoch, "data")
		d.Crash(rand.New(rand.NewPCG(uint64(steps), 0)))

		if cut != nil {
			get(0, b.fill(ctx, shelf.New(d, nil), b.Epoch, b.Epoch, "data"))
		}
		target := get(archive.Open(d))
		if err := b.checkHistory(target); err != nil || len(get(target.Files())) != len(get(b.archive.Files())) {
			t.Fatalf("a cut after %d steps leaves %v: %v", steps, get(target.Files()), err)
		}
		if cut == nil {
			t.Logf("a restore has %d steps", steps)
			return
		}
	}
}

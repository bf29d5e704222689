package reads_test

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// stallingArchive opens no file of the archive while stall is held.
type stallingArchive struct {
	disk.FS
	stall     *sync.RWMutex
	isArchive bool
}

func (d stallingArchive) Sub(name string) (disk.FS, error) {
	sub, err := d.FS.Sub(name)
	return stallingArchive{sub, d.stall, d.isArchive || name == setup.ArchiveFolder}, err
}

func (d stallingArchive) Open(name string) (disk.File, error) {
	if d.isArchive {
		d.stall.RLock()
		defer d.stall.RUnlock()
	}
	return d.FS.Open(name)
}

func TestAWaitForStorageIsNotChargedToTheReader(t *testing.T) {
	// A client gets an eighth of the cores, so with one it would owe eight times the stall.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const stallFor, patience = 2 * time.Second, 12 * time.Second
	var stall sync.RWMutex
	c := keepertest.New(t, keepertest.Options{Hosts: 1, Configure: func(_ uint64, config *keeper.Config) {
		config.Data = stallingArchive{FS: config.Data, stall: &stall}
	}})
	c.Play()
	read := func(ctx context.Context) {
		if _, err := c.Client.ListFigures(ctx, &pb.ListFiguresRequest{Epochs: []uint64{1}}); err != nil {
			t.Error(err)
		}
	}
	read(t.Context())

	ctx, cancel := context.WithTimeout(t.Context(), stallFor+patience)
	defer cancel()
	stall.Lock()
	time.AfterFunc(stallFor, stall.Unlock)
	read(ctx)
	read(ctx)
}

func TestLookUpsInTheArchiveCountAgainstTheReadersShare(t *testing.T) {
	// Each takes over half a millisecond in a large epoch, and a client gets an eighth of the cores.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const lookUps, least = 500, 1500 * time.Millisecond
	c := keepertest.New(t, keepertest.Options{Hosts: 1})
	c.Play()
	c.Play()
	// This waits for the archive.
	if _, err := c.Client.ListFigures(t.Context(), &pb.ListFiguresRequest{Epochs: []uint64{2}}); err != nil {
		t.Fatal(err)
	}
	start := time.Now()
	for range lookUps {
		if _, err := c.Client.GetHost(t.Context(), &pb.GetHostRequest{Epoch: 1, Host: c.Hosts[0].Name}); err != nil {
			t.Fatal(err)
		}
	}
	if took := time.Since(start); took < least {
		t.Errorf("the reader was not slowed: it took %v", took)
	}
}

package keeper_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/halt"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// hangingProofs is a data folder in which only the proofs' folder hangs.
type hangingProofs struct {
	disk.FS
	hang *sync.RWMutex
}

func (h hangingProofs) Sub(name string) (disk.FS, error) {
	if name == setup.OpeningsFolder {
		return hangingFS(h).Sub(name)
	}
	return h.FS.Sub(name)
}

// hangProofs seals an epoch, and returns once an opening has hung on every keeper's disk and they all say so.
func hangProofs(t *testing.T, keepers int) (_ *keepertest.Cluster, sealed *pb.Epoch, mend func()) {
	var hang sync.RWMutex
	c := keepertest.New(t, keepertest.Options{Keepers: keepers, Configure: func(_ uint64, config *keeper.Config) {
		config.Data = hangingProofs{config.Data, &hang}
	}})
	sealed = c.Seal(c.Hosts...)
	hang.Lock()
	mend = sync.OnceFunc(hang.Unlock)
	t.Cleanup(mend)
	opening := c.Hosts[0].Opening(sealed)
	inBackground(t, func(ctx context.Context) { _, _ = c.Client.PostOpening(ctx, opening) })
	for id := range uint64(keepers) {
		c.Until("it says that it cannot store proofs", func() bool {
			status := c.Status(id + 1)
			return !status.GetReady() && strings.Contains(status.GetWaiting(), "cannot store")
		})
	}
	return c, sealed, mend
}

// inBackground runs a call until it or the test ends.
func inBackground(t *testing.T, call func(context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { call(t.Context()) })
	t.Cleanup(running.Wait)
}

func TestKeepersAreNotReadyWhileNoProofCanBeStored(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, sealed, mend := hangProofs(t, 3)
	mend()
	c.Leader()
	c.Open(sealed, c.Hosts...)
}

func TestAKeeperThatFailsEndsThoughAWriteStillHangs(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, _, _ := hangProofs(t, 1)
	c.Disk(1).SetFailSync(true)
	goodbye := &pb.PostGoodbyeRequest{Goodbye: c.Hosts[1].Goodbye(&pb.Goodbye{Epoch: 1})}
	inBackground(t, func(ctx context.Context) { _, _ = c.Client.PostGoodbye(ctx, goodbye) })
	if reason := c.Halt(1); !errors.Is(reason, halt.ErrHung) {
		t.Errorf("it ended with %v", reason)
	}
}

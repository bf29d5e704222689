package keeper_test

import (
	"bytes"
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/disk"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// hangingFS is a disk on which no file's Sync returns while hang is locked.
type hangingFS struct {
	disk.FS
	hang *sync.RWMutex
}

type hangingFile struct {
	disk.File
	hang *sync.RWMutex
}

func (h hangingFS) Sub(name string) (disk.FS, error) {
	sub, err := h.FS.Sub(name)
	return hangingFS{sub, h.hang}, err
}

func (h hangingFS) Create(name string) (disk.File, error) {
	file, err := h.FS.Create(name)
	return hangingFile{file, h.hang}, err
}

func (h hangingFS) Edit(name string) (disk.File, error) {
	file, err := h.FS.Edit(name)
	return hangingFile{file, h.hang}, err
}

func (h hangingFile) Sync() error {
	h.hang.RLock()
	defer h.hang.RUnlock()
	return h.File.Sync()
}

func TestKeeperWhoseDiskHangsSendsItsHostsAwayUntilItCatchesUp(t *testing.T) {
	t.Parallel()
	var hangs [4]sync.RWMutex
	c, ctx := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
		config.Data = hangingFS{config.Data, &hangs[id]}
	}}), t.Context()
	leader := c.Leader()
	follower := leader.GetKeeper()%3 + 1
	hangs[follower].Lock()
	mend := sync.OnceFunc(hangs[follower].Unlock)
	defer mend()

	host := c.Hosts[0]
	claim := host.Claim(leader.GetEpoch())
	get(c.Client.At(leader.GetKeeper()).PostClaim(ctx, claim))
	// A host that was kept waiting here would never learn of the seal, and lose its bond.
	watch := &pb.WatchRequest{AfterRevision: leader.GetEpoch().GetRevision(), WaitMs: 30_000, Rules: protocol.Version, Host: host.Public()}
	wantReason(t, pb.Reason_REASON_UNAVAILABLE, failure(c.Client.At(follower).Watch(ctx, watch)))
	wantReason(t, pb.Reason_REASON_UNAVAILABLE, failure(c.Client.At(follower).GetEpoch(ctx, new(pb.GetEpochRequest))))
	if c.Status(follower).GetReady() {
		t.Error("the keeper says that it is ready")
	}

	mend()
	c.Leader()
	watch.WaitMs = 0
	if got := get(c.Client.At(follower).Watch(ctx, watch)).GetStanding(); !bytes.Equal(got.GetRoot(), claim.GetClaim().GetRoot()) {
		t.Errorf("back in service, the keeper gives the standing %v", got)
	}
}

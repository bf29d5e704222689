package keeper_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestADamagedShareIsReportedAndReadAgain(t *testing.T) {
	t.Parallel()
	// Before it starts, the keeper is made to hold the share of another key in memory.
	holdForeignShare := func(k *keeper.Keeper) {
		group, dealt, err := beacon.Deal([]uint64{1}, rand.Reader)
		shares, foreign := k.Shares(), keys.Folder(t.TempDir())
		if err := foreign.SaveShare(1, get(dealt, err)[0]); err != nil {
			t.Fatal(err)
		}
		own := shares.Keys
		shares.Keys = foreign
		get(shares.For(&pb.Roster{Generation: 1, Commits: group.Commits}))
		shares.Keys = own
	}
	c := keepertest.New(t, keepertest.Options{Opened: holdForeignShare})
	c.Play()
	wantMetric(t, c, 1, "assay_keeper_damaged_shares_total 1")
	wantMetric(t, c, 1, "assay_keeper_proposal_errors_total 1")
}

func TestAZeroedShareIsMadeAgain(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Change(3, 0)
	awaitMembers(c, []uint64{1, 2}, 1, 2)
	c.Stop(3)
	// Keeper 1 still has its handover. Keeper 2 must fetch that too.
	for id, pattern := range map[uint64]string{1: "share-2.key", 2: "*-2*"} {
		c.Stop(id)
		for _, path := range get(filepath.Glob(c.Layout.Keys(id).Path(pattern))) {
			get(0, os.WriteFile(path, make([]byte, 100), 0o600))
		}
		c.Start(id)
	}
	awaitMembers(c, []uint64{1, 2}, 1, 2)
	for id := uint64(1); id <= 2; id++ {
		get(c.Layout.Keys(id).Share(c.Answer(id).GetRoster()))
	}
	c.Play()
}

func TestSigningNeedsNoDisk(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	if err := os.RemoveAll(string(c.Layout.Keys(1))); err != nil {
		t.Fatal(err)
	}
	c.Play()
	wantMetric(t, c, 1, "assay_keeper_proposal_errors_total 0")
}

func TestAFounderWhoseShareAndHandoverAreDamagedStarts(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Stop(1)
	for _, name := range []string{"share-1.key", fmt.Sprintf("handover-1-%.8x.pem", protocol.RosterHash(c.Genesis.GetRoster()))} {
		get(0, os.WriteFile(c.Layout.Keys(1).Path(name), make([]byte, 100), 0o600))
	}
	c.Start(1)
	c.Until("it has caught up", func() bool { return c.Status(1).GetReady() })
	if c.Answer(1).GetHoldsShare() {
		t.Error("it says that it has a share")
	}
	// These keepers were dealt their shares, so there are no deals to fetch until the next change.
	c.Change(0, 4)
	c.Start(4)
	awaitMembers(c, []uint64{1, 2, 3, 4}, 1, 2, 3, 4)
	c.Until("it holds a share", func() bool { return c.Status(1).GetHoldsShare() })
}

// A removed keeper that crashed may never hear of the roster again.
func TestAStartDestroysAShareThatACrashLeftCondemned(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Stop(3)
	share := c.Layout.Keys(3).Path("share-1.key")
	blocks := get(os.Open(share))
	defer blocks.Close()
	get(0, os.Rename(share, share+".old"))
	c.Start(3)
	if left, text := get(filepath.Glob(share+"*")), get(io.ReadAll(blocks)); len(left) > 0 || len(bytes.Trim(text, "\x00")) > 0 {
		t.Errorf("%v are left, and the share's blocks hold %q", left, text)
	}
}

package keeper_test

import (
	"crypto/rand"
	"os"
	"testing"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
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

func TestSigningNeedsNoDisk(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	if err := os.RemoveAll(string(c.Layout.Keys(1))); err != nil {
		t.Fatal(err)
	}
	c.Play()
	wantMetric(t, c, 1, "assay_keeper_proposal_errors_total 0")
}

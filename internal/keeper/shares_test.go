package keeper_test

import (
	"crypto/rand"
	"os"
	"testing"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

func TestADamagedShareIsReportedAndReadAgain(t *testing.T) {
	t.Parallel()
	var k *keeper.Keeper
	c := keepertest.New(t, keepertest.Options{Opened: func(opened *keeper.Keeper) { k = opened }})
	_, foreign, err := beacon.Deal([]uint64{1}, rand.Reader)
	k.DamageShare(get(foreign, err)[0])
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

package keeper_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueMissingProofsFileIsNotFetched(t *testing.T) {
	t.Parallel()
	c, proofs := keepertest.New(t, keepertest.Options{Keepers: 3}), archive.File{Epoch: 1, Part: archive.Proofs}
	playArchived(t, c, 2, 1, 2, 3)
	remove(c.Disk(1), proofs)
	for range 2 {
		c.Play()
	}
	knownbug.WantByChance(t, contentOf(c.Disk(1), proofs) != nil, "two epochs later the keeper has %d bytes of it", len(contentOf(c.Disk(1), proofs)))
}

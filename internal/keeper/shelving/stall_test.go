//go:build !race

package shelving_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// The indexes that readers ask for come back first, and must not take all the places for repaired epochs.
func TestReadersDoNotStallTheRepairOfALostBucket(t *testing.T) {
	testmode.Full(t)
	const history, read = 80, 70
	withHistory(t, history, 0, func(t *testing.T, a *archives) {
		a.runAWhile(a.keepers[0])
		lost := a.keepers[0].server.Paths()
		for _, path := range lost {
			a.keepers[0].server.Set(path, nil)
		}
		k := a.restartFirst()
		for number := range uint64(read) {
			if !k.Mender.Report(archive.View(k.Shelf).Verify(archive.File{Epoch: number + 1, Part: archive.Index})) {
				t.Fatalf("epoch %d is not damaged", number+1)
			}
		}
		a.runAWhile(k)
		a.runAWhile(k)
		if back := len(k.server.Paths()); back != len(lost) {
			t.Errorf("%d of %d files are back, and it says: %v", back, len(lost), k.Mender.Trouble())
		}
	})
}

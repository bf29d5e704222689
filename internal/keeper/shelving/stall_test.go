//go:build !race

package shelving_test

import (
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// The indexes that readers ask for come back first, and take all the places for repaired epochs.
func TestKnownIssueReadersStallTheRepairOfALostBucket(t *testing.T) {
	testmode.Full(t)
	// The keeper's own scan races with the first repairs.
	knownbug.WantEveryTime(t, 5, func() (bool, string) { return refillsALostBucket(t) })
}

func refillsALostBucket(t *testing.T) (whole bool, did string) {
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
		back := len(k.server.Paths())
		whole, did = back == len(lost), fmt.Sprintf("%d of %d files are back, and it says: %v", back, len(lost), k.Mender.Trouble())
	})
	return whole, did
}

package proofs

import (
	"cmp"
	"maps"
	"sync"

	"kestrelgrid.example/assay/puzzle"
)

const (
	// maxFarEpochs is how many epochs outside the window each other keeper may start a file for.
	// A keeper that is behind so still stores proofs, and a faulty one cannot use up its open files.
	maxFarEpochs = 16
	// Each other keeper may store spareBytes for all settled epochs, as much for all later ones, and as much for the open one.
	// For that one it may also store each claim's proof triesAClaim times.
	spareBytes  = maxUnsavedBytes
	triesAClaim = 2
)

// window is the proofs that this keeper expects.
type window struct {
	mu          sync.Mutex
	first, open uint64
	claims      int64
	// stored has the bytes that each sender has stored here, by epoch.
	stored map[uint64]map[uint64]int64
}

// Expect names the first epoch for which any keeper may send proofs, and the open one with its claims. The last is the next one.
func (s *Store) Expect(first, open uint64, claims int) {
	w := &s.window
	w.mu.Lock()
	defer w.mu.Unlock()
	if open > w.open {
		// The files of settled epochs are about to be deleted.
		for _, byEpoch := range w.stored {
			maps.DeleteFunc(byEpoch, func(epoch uint64, _ int64) bool { return epoch < open })
		}
	}
	w.first, w.open, w.claims = first, open, int64(claims)
}

func (w *window) isFar(epoch uint64) bool { return epoch < w.first || epoch > w.open+1 }

// admit reports whether a keeper may store some bytes of an epoch's proofs, and counts them if so.
func (w *window) admit(sender, epoch uint64, bytes int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	cost, room, far := int64(bytes+pageBytes), int64(spareBytes), 0
	if epoch == w.open {
		room += triesAClaim * w.claims * int64(puzzle.Compact.MaxProofSize()+pageBytes)
	}
	for other, stored := range w.stored[sender] {
		if cmp.Compare(other, w.open) == cmp.Compare(epoch, w.open) {
			room -= stored
		}
		if other != epoch && w.isFar(other) {
			far++
		}
	}
	if cost > room || w.isFar(epoch) && far >= maxFarEpochs {
		return false
	}
	if w.stored[sender] == nil {
		w.stored[sender] = map[uint64]int64{}
	}
	w.stored[sender][epoch] += cost
	return true
}

package proofs

import (
	"slices"
	"sync"
)

// maxFarEpochs is how many epochs outside the window each other keeper may start a file for.
// A keeper that is behind so still stores proofs, and a faulty one cannot use up its open files.
const maxFarEpochs = 16

// window is the epochs for which this keeper expects proofs.
type window struct {
	mu          sync.Mutex
	first, last uint64
	// far has, by sender, the other epochs that it has sent proofs for.
	far map[uint64][]uint64
}

// Expect names the epochs for which any keeper may send proofs.
func (s *Store) Expect(first, last uint64) {
	w := &s.window
	w.mu.Lock()
	defer w.mu.Unlock()
	if last > w.last {
		// The files of those that the window has reached are now expected, or about to be deleted.
		for sender, far := range w.far {
			w.far[sender] = slices.DeleteFunc(far, func(epoch uint64) bool { return epoch <= last })
		}
	}
	w.first, w.last = first, last
}

// admit reports whether a keeper's proofs of an epoch may be stored.
func (w *window) admit(sender, epoch uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.first <= epoch && epoch <= w.last || slices.Contains(w.far[sender], epoch) {
		return true
	}
	if len(w.far[sender]) == maxFarEpochs {
		return false
	}
	w.far[sender] = append(w.far[sender], epoch)
	return true
}

package proofs

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// handoverBytes is how much a handover saves at a time.
	handoverBytes = 2 * windowBytes
	// handoverPatience is how long it waits for proofs that may be on a keeper which has stopped answering.
	handoverPatience = 30 * time.Second
)

// HandOver makes it safe to drop the keepers that have left the roster. It fetches
// the logged proofs that this keeper lacks, and saves all of them again, on the
// roster that Step is given. A proof that is only on keepers that are gone holds it up only for a while.
// Done is called once, and must not block.
func (s *Store) HandOver(done func(error)) {
	f := &s.fetcher
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, w := range f.epochs {
		w.refill = true
	}
	f.handovers = append(f.handovers, &handover{store: s, done: done})
	s.config.Wake()
}

type epochDigests struct {
	epoch   uint64
	digests []Digest
}

type handover struct {
	store *Store
	left  []epochDigests
	done  func(error)
	// startedAt is 0 until the first Step.
	startedAt time.Duration
}

// start begins to save if the refills have ended, and reports whether it did. The caller holds the fetcher's lock.
func (h *handover) start(now time.Duration) bool {
	f := &h.store.fetcher
	h.startedAt = cmp.Or(h.startedAt, now)
	patient := now < max(h.startedAt, f.slowAt)+handoverPatience
	if progress := f.progress(); progress.Searching || !progress.Done() && patient {
		return false
	}
	for _, w := range f.epochs {
		h.left = append(h.left, epochDigests{w.epoch, w.logged})
	}
	h.store.reads.push(h.saveSome, 0)
	return true
}

// saveSome saves the next proofs, and has Read call it again when they are durable.
func (h *handover) saveSome() error {
	proofs := h.readSome()
	if len(proofs) == 0 { // guard: handover-done
		h.done(nil)
		return nil
	}
	results := make(chan error, len(proofs))
	var ended atomic.Int64
	for _, u := range proofs {
		h.store.Save(u.epoch, u.digest, u.proof, func(err error) {
			results <- err
			if ended.Add(1) == int64(len(proofs)) {
				close(results)
				h.proceed(results)
			}
		})
	}
	return nil
}

func (h *handover) proceed(results <-chan error) {
	var failure error
	for err := range results {
		failure = cmp.Or(failure, err)
	}
	if failure != nil {
		h.done(failure)
		return
	}
	h.store.reads.push(h.saveSome, 0)
}

func (h *handover) readSome() (proofs []unsaved) {
	for size := 0; len(h.left) > 0 && size < handoverBytes; {
		next := &h.left[0]
		if len(next.digests) == 0 {
			h.left = h.left[1:]
			continue
		}
		digest := next.digests[0]
		next.digests = next.digests[1:]
		proof, found := h.store.files.read(next.epoch, digest)
		if found {
			proofs = append(proofs, unsaved{epoch: next.epoch, digest: digest, proof: proof})
			size += len(proof)
		}
	}
	return proofs
}

package proofs

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/retry"
)

const (
	proofsPerFetch = 64
	maxFetches     = 8
	// maxStarts bounds the work of one Step for an epoch whose proofs are all here already.
	maxStarts = 128
	// fetchLimit is how long a keeper that has taken a fetch has to answer it.
	fetchLimit = 10 * time.Second
	// While new proofs are being saved, only one fetch starts in each yieldGap.
	yieldGap = 100 * time.Millisecond
	// Proofs that nobody had are asked for again after a pause that doubles from firstRetry to lastRetry.
	firstRetry = 100 * time.Millisecond
	lastRetry  = 5 * time.Second
)

// Logged notes proofs whose openings are in the log of their epoch.
func (s *Store) Logged(epoch uint64, digests []Digest) {
	s.fetcher.update(epoch, func(w *wanted) { w.logged = append(w.logged, digests...) })
}

// Refill has this keeper fetch every logged proof of an epoch that it lacks, now and from now on.
func (s *Store) Refill(epoch uint64) {
	s.fetcher.update(epoch, func(w *wanted) { w.refill = true })
}

// Progress says how far the refills have come.
type Progress struct {
	// Searching is set while there are proofs that the other keepers have yet to be asked for.
	Searching bool
	// Unfound counts the proofs that no keeper within reach had when it was last asked.
	Unfound int
	// Doubtful counts those of them that some keeper has yet to answer for. The rest are lost for good.
	Doubtful int
}

// Done reports whether this keeper has every wanted proof that any keeper has.
func (p Progress) Done() bool { return !p.Searching && p.Doubtful == 0 }

// Progress returns how far the refills have come.
func (s *Store) Progress() Progress {
	s.fetcher.mu.Lock()
	defer s.fetcher.mu.Unlock()
	return s.fetcher.progress()
}

// wanted is what one epoch's log asks for. A round asks for the proofs that the
// round before did not find, and the first for those that are logged.
type wanted struct {
	epoch  uint64
	refill bool
	// logged[:examined] are here, or in retry, unfound or a fetch.
	logged   []Digest
	examined int
	// firstFetches counts the fetches of the first round, and retries those of later ones, in proofs.
	firstFetches, retries int

	retry, unfound []Digest
	retryAt        time.Duration
	pauses         retry.Pauses
	// Each proof that was not found is in lost once every keeper has said that it lacks it, and until then in doubtful.
	doubtful, lost map[Digest]bool
	// asked has those that some keeper has been asked for, and none has sent since.
	asked map[Digest]bool
}

func (w *wanted) progress() Progress {
	return Progress{
		Searching: w.refill && w.examined < len(w.logged) || w.firstFetches > 0,
		Unfound:   len(w.retry) + w.retries + len(w.unfound),
		Doubtful:  len(w.doubtful),
	}
}

func (w *wanted) noteUnfound(digests []Digest, deniedByAll bool) {
	w.unfound = append(w.unfound, digests...)
	for _, digest := range digests {
		if deniedByAll {
			w.lost[digest] = true
			delete(w.doubtful, digest)
		} else if !w.lost[digest] {
			w.doubtful[digest] = true
		}
	}
}

// fetch asks one keeper after another for some proofs.
type fetch struct {
	of      *wanted
	digests []Digest
	// counted is what it adds to counter, a field of its epoch, until it ends.
	counter *int
	counted int
	// asked ends with the keeper whose answer is awaited, until expires.
	asked   []uint64
	nonce   uint64
	expires time.Duration
	// answered holds those that have sent what they had.
	answered []uint64
}

// fetcher gets the proofs that this keeper wants and lacks.
type fetcher struct {
	self  uint64
	links *links
	files *files
	// sawSave is set when a new proof is written, and cleared by step.
	sawSave atomic.Bool

	mu     sync.Mutex
	epochs []*wanted
	// handovers wait for the refills.
	handovers []*handover

	// These belong to Step.
	fetches             []*fetch
	busyUntil, notAgain time.Duration
	// slowAt is when a fetch last ended without the answer of a keeper that still answers probes.
	slowAt time.Duration
}

func (f *fetcher) update(epoch uint64, change func(*wanted)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	at := slices.IndexFunc(f.epochs, func(w *wanted) bool { return w.epoch == epoch })
	if at < 0 {
		at = len(f.epochs)
		f.epochs = append(f.epochs, &wanted{
			epoch: epoch, pauses: retry.Doubling(firstRetry, lastRetry), doubtful: map[Digest]bool{}, lost: map[Digest]bool{}, asked: map[Digest]bool{},
		})
	}
	change(f.epochs[at])
}

// refillIfKnown is Refill for an epoch whose proofs are logged and not yet archived here.
func (f *fetcher) refillIfKnown(epoch uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, w := range f.epochs {
		w.refill = w.refill || w.epoch == epoch
	}
}

// takeAsked returns those of an answer's records that this keeper is waiting for.
func (f *fetcher) takeAsked(epoch uint64, body []byte) (taken []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	at := slices.IndexFunc(f.epochs, func(w *wanted) bool { return w.epoch == epoch })
	if at < 0 {
		return nil
	}
	asked := f.epochs[at].asked
	for _, r := range records(body) {
		if asked[r.digest()] {
			delete(asked, r.digest())
			taken = append(taken, r...)
		}
	}
	return taken
}

func (f *fetcher) forget(first, last uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.epochs = slices.DeleteFunc(f.epochs, func(w *wanted) bool { return first <= w.epoch && w.epoch <= last })
}

func (f *fetcher) progress() (all Progress) {
	for _, w := range f.epochs {
		one := w.progress()
		all.Searching = all.Searching || one.Searching
		all.Unfound += one.Unfound
		all.Doubtful += one.Doubtful
	}
	return all
}

func (f *fetcher) answered(from, nonce uint64) {
	for _, x := range f.fetches {
		if x.nonce == nonce {
			x.expires = 0
			x.answered = append(x.answered, from)
		}
	}
}

func (f *fetcher) step(now time.Duration, keepers Keepers) {
	if !f.files.loaded.Load() {
		return
	}
	if f.sawSave.Swap(false) {
		f.busyUntil = now + yieldGap
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.fetches = slices.DeleteFunc(f.fetches, func(x *fetch) bool {
		awaited := now < x.expires && !f.links.to(x.asked[len(x.asked)-1]).suspect()
		return !awaited && !f.askNext(x, now, keepers)
	})
	for _, w := range f.epochs {
		f.start(w, now, keepers)
	}
	f.handovers = slices.DeleteFunc(f.handovers, func(h *handover) bool { return h.start(now) })
}

// start begins as many fetches for an epoch as there is room for.
func (f *fetcher) start(w *wanted, now time.Duration, keepers Keepers) {
	if len(w.unfound) > 0 && len(w.retry) == 0 && now >= w.retryAt {
		w.retry, w.unfound = w.unfound, nil
	}
	for range maxStarts {
		if len(f.fetches) == maxFetches || now < min(f.busyUntil, f.notAgain) {
			return
		}
		x := w.nextFetch()
		if x == nil {
			return
		}
		if f.askNext(x, now, keepers) {
			f.fetches = append(f.fetches, x)
			f.notAgain = now + yieldGap
		}
	}
}

// nextFetch returns nil if there is nothing to ask for now.
func (w *wanted) nextFetch() *fetch {
	x := &fetch{of: w}
	switch {
	case w.refill && w.examined < len(w.logged):
		x.counted, x.counter = min(proofsPerFetch, len(w.logged)-w.examined), &w.firstFetches
		x.digests = slices.Clone(w.logged[w.examined:][:x.counted])
		w.examined += x.counted
	case len(w.retry) > 0:
		x.counted, x.counter = min(proofsPerFetch, len(w.retry)), &w.retries
		x.digests, w.retry = w.retry[:x.counted], w.retry[x.counted:]
	default:
		return nil
	}
	*x.counter += x.counted
	return x
}

// askNext asks one more keeper for what a fetch still lacks. It returns false if the fetch has ended.
func (f *fetcher) askNext(x *fetch, now time.Duration, keepers Keepers) bool {
	w := x.of
	x.digests = slices.DeleteFunc(x.digests, func(d Digest) bool {
		found := f.files.has(w.epoch, d)
		if found {
			delete(w.doubtful, d)
		}
		return found
	})
	// silent holds the keepers that may still have them.
	silent := slices.DeleteFunc(slices.Concat(keepers.Roster, keepers.Leaving), func(keeper uint64) bool {
		return keeper == f.self || slices.Contains(x.answered, keeper)
	})
	if len(x.digests) > 0 && slices.Contains(f.epochs, w) && f.ask(x, now, slices.Clone(silent)) {
		return true
	}
	if len(x.digests) > 0 && slices.ContainsFunc(silent, func(keeper uint64) bool { return !f.links.to(keeper).suspect() }) {
		f.slowAt = now
	}
	*x.counter -= x.counted
	if len(w.unfound) == 0 {
		w.retryAt = now + w.pauses.NextBackOff()
	}
	w.noteUnfound(x.digests, len(silent) == 0)
	return false
}

// ask sends a fetch to a keeper that has not had it. The nonce picks which, so that all share the work.
func (f *fetcher) ask(x *fetch, now time.Duration, sources []uint64) bool {
	x.nonce, x.expires = f.links.newNonce(), now+fetchLimit
	kind := kindFetch
	if slices.ContainsFunc(x.digests, func(d Digest) bool { return x.of.doubtful[d] }) {
		kind = kindSeek
	}
	data := newMessage(kind, x.nonce, x.of.epoch, len(x.digests)*len(Digest{}))
	for _, digest := range x.digests {
		data = append(data, digest[:]...)
		x.of.asked[digest] = true
	}
	sources = slices.DeleteFunc(sources, func(keeper uint64) bool {
		return slices.Contains(x.asked, keeper) || f.links.to(keeper).suspect()
	})
	for i := range uint64(len(sources)) {
		keeper := sources[(x.nonce+i)%uint64(len(sources))]
		x.asked = append(x.asked, keeper)
		if f.links.ask(keeper, x.nonce, data, now) {
			return true
		}
	}
	return false
}

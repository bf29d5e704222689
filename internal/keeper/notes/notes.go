// Package notes holds hosts' closing notes from their arrival until a keeper logs them. Nearly all come in the last
// second of a work phase, so they are held unchecked. Only when a host's places are full are signatures checked at once:
// a forgery then costs a check, and never pushes a real note out. journal/closing-notes.md has the reasons.
package notes

import (
	"bytes"
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sync"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/parallel"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// mostValid is how many of one host's valid notes are taken for one seal_at. That is room for several machines with one key.
const mostValid = 16

// mostStored is how many of one host's notes go to the disk for one challenge, so that forgeries cannot fill that.
const mostStored = mostInterim + 3*protocol.NotesAKeeper

// mostInterim is how many notes a host sends before its last post.
const mostInterim = 3

// hostsAWorker is how many hosts make a piece of work worth handing to another core.
const hostsAWorker = 128

// Holder has one keeper's notes for the newest challenge. It is safe for concurrent use.
type Holder struct {
	// Keeper is the ID of that keeper.
	Keeper uint64
	// Store, if set, is given the notes that are new, and must not block.
	Store func(e *pb.Epoch, now int64, claims []*pb.Claim)

	// sorters has a place for each batch that is being sorted in.
	sorters     chan struct{}
	makeSorters sync.Once

	mu        sync.RWMutex
	challenge []byte
	// revision is that of the first View with the challenge.
	revision uint64
	hosts    map[protocol.Key]*held
	// arriving counts the calls of Add whose notes came in time, and are not all in their places yet.
	arriving int
}

// held is one host's notes. Each list has at most protocol.NotesAKeeper.
type held struct {
	unchecked []*pb.Claim
	// valid has the highest first.
	valid []*pb.Claim
	// validCount is how many have proved valid since seal_at became countedFor.
	validCount int
	countedFor int64
	// lastAt is the record time by which all of them had arrived.
	lastAt int64
	// stored counts those that have gone to Store.
	stored int
}

// Add takes notes that arrived at a record time, and returns how many signatures it has checked. It drops
// those that are late, or raise no claim. The messages must not be changed afterwards.
func (h *Holder) Add(view *ledger.View, now int64, claims []*pb.Claim) (checked int) {
	return h.add(view, now, claims, h.Store)
}

// Restore takes what a File had at the keeper's start.
func (h *Holder) Restore(view *ledger.View, arrivals []*pb.Notes) {
	for _, arrival := range arrivals {
		h.add(view, arrival.GetSealAt(), protocol.NotedClaims(arrival), nil)
	}
}

func (h *Holder) add(view *ledger.View, now int64, claims []*pb.Claim, store func(*pb.Epoch, int64, []*pb.Claim)) (checked int) {
	sealAt := view.Summary().GetSealAt()
	if view.Phase() != pb.Phase_PHASE_WORK || now > sealAt { // guard: note-in-time
		return 0
	}
	h.countArriving(1)
	defer h.countArriving(-1)
	contested := h.sortIn(view, now, claims, store)
	if len(contested) > 0 {
		h.check(view, contested)
	}
	return len(contested)
}

func (h *Holder) countArriving(change int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.arriving += change
}

// sortIn holds the notes that are new and wanted, and returns those that must be checked at once.
// That takes at most half of the cores, which leaves the others free to note when the next ones arrive.
func (h *Holder) sortIn(view *ledger.View, now int64, claims []*pb.Claim, store func(*pb.Epoch, int64, []*pb.Claim)) (contested []*pb.Claim) {
	h.makeSorters.Do(func() { h.sorters = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)) })
	h.sorters <- struct{}{}
	defer func() { <-h.sorters }()
	e := view.Summary()
	isUnwanted := func(c *pb.Claim) bool { return !view.WantsNote(h.Keeper, e.GetSealAt(), c) }
	wanted := slices.DeleteFunc(h.withoutCopies(e, claims), isUnwanted)
	fresh, contested := h.place(e, now, wanted, isUnwanted)
	if store != nil && len(fresh) > 0 {
		store(e, now, fresh)
	}
	return contested
}

// withoutCopies returns a new list. Each note comes by both of its host's paths.
func (h *Holder) withoutCopies(e *pb.Epoch, claims []*pb.Claim) []*pb.Claim {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(claims), func(c *pb.Claim) bool {
		return h.isFor(e) && len(c.GetHost()) == len(protocol.Key{}) && h.hosts[protocol.Key(c.GetHost())].has(c)
	})
}

// place holds the notes that find room. It returns those to store, and those that find none with the unchecked ones that were in their way.
func (h *Holder) place(e *pb.Epoch, now int64, claims []*pb.Claim, isUnwanted func(*pb.Claim) bool) (fresh, contested []*pb.Claim) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.isFor(e) && e.GetRevision() > h.revision {
		h.challenge, h.revision, h.hosts = e.GetChallenge(), e.GetRevision(), map[protocol.Key]*held{}
	}
	if !h.isFor(e) {
		return nil, nil
	}
	for _, claim := range claims {
		key := protocol.Key(claim.GetHost())
		own := h.hosts[key]
		if own == nil {
			own = new(held)
			h.hosts[key] = own
		}
		if !own.wants(claim, e.GetSealAt()) {
			continue
		}
		if len(own.unchecked) == protocol.NotesAKeeper {
			own.unchecked = slices.DeleteFunc(own.unchecked, isUnwanted) // a post has overtaken interim notes
		}
		contested = append(contested, own.place(claim, now)...)
		own.stored++
		if own.stored <= mostStored {
			fresh = append(fresh, claim)
		}
	}
	return fresh, contested
}

func (h *Holder) isFor(e *pb.Epoch) bool {
	return h.hosts != nil && bytes.Equal(h.challenge, e.GetChallenge())
}

// wants reports whether a note is new, and its host has not had too many.
func (own *held) wants(claim *pb.Claim, sealAt int64) bool {
	if sealAt > own.countedFor {
		own.validCount, own.countedFor = 0, sealAt
	}
	return own.validCount < mostValid && !own.has(claim)
}

// has reports whether a host, which may have no notes, has this very one.
func (own *held) has(claim *pb.Claim) bool {
	isCopy := func(other *pb.Claim) bool { return areAlike(claim, other) }
	return own != nil && (slices.ContainsFunc(own.unchecked, isCopy) || slices.ContainsFunc(own.valid, isCopy))
}

// areAlike is proto.Equal, in a fifth of the time.
func areAlike(a, b *pb.Claim) bool {
	return a.GetScore() == b.GetScore() && a.GetEpoch() == b.GetEpoch() && a.GetClass() == b.GetClass() && a.GetKnowsNextRules() == b.GetKnowsNextRules() &&
		bytes.Equal(a.GetSignature(), b.GetSignature()) && bytes.Equal(a.GetRoot(), b.GetRoot()) && bytes.Equal(a.GetHost(), b.GetHost()) &&
		bytes.Equal(a.GetSigner(), b.GetSigner()) && bytes.Equal(a.GetChallenge(), b.GetChallenge())
}

func (own *held) place(claim *pb.Claim, now int64) (contested []*pb.Claim) {
	if len(own.unchecked) < protocol.NotesAKeeper {
		own.unchecked = append(own.unchecked, claim)
	} else {
		contested, own.unchecked = slices.Concat(own.unchecked, []*pb.Claim{claim}), nil
	}
	own.lastAt = max(own.lastAt, now)
	return contested
}

// check verifies notes that have been taken from their places, and keeps each host's highest.
func (h *Holder) check(view *ledger.View, claims []*pb.Claim) (allValid bool) {
	errs := view.Verifier().VerifyNotes(claims)
	h.mu.Lock()
	defer h.mu.Unlock()
	for i, claim := range claims {
		if errs[i] == nil && h.isFor(view.Summary()) {
			h.hosts[protocol.Key(claim.GetHost())].keep(claim)
		}
	}
	return cmp.Or(errs...) == nil
}

// highestFirst gives ties to the lowest root, so that all keepers keep the same notes.
func highestFirst(a, b *pb.Claim) int {
	return cmp.Or(cmp.Compare(b.GetScore(), a.GetScore()), bytes.Compare(a.GetRoot(), b.GetRoot()))
}

// keep takes a valid note.
func (own *held) keep(claim *pb.Claim) {
	at, found := slices.BinarySearchFunc(own.valid, claim, highestFirst)
	// Anyone can replay a note, so only one that is new among the highest counts against its host.
	if found || at == protocol.NotesAKeeper {
		return
	}
	own.validCount++
	own.valid = slices.Insert(own.valid, at, claim)
	own.valid = own.valid[:min(len(own.valid), protocol.NotesAKeeper)]
}

// Count returns how many hosts have notes here for an epoch's challenge, and whether that is all that has arrived so far.
func (h *Holder) Count(e *pb.Epoch) (hosts int, complete bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.isFor(e) {
		return 0, true
	}
	return len(h.hosts), h.arriving == 0
}

// Hosts returns the hosts that have notes here, in order of key.
func (h *Holder) Hosts() []protocol.Key {
	h.mu.Lock()
	keys := slices.Collect(maps.Keys(h.hosts))
	h.mu.Unlock()
	slices.SortFunc(keys, func(a, b protocol.Key) int { return bytes.Compare(a[:], b[:]) })
	return keys
}

// Best returns, for each of some hosts whose notes all came by a seal_at, the highest valid one that the record still wants from this keeper.
func (h *Holder) Best(view *ledger.View, sealAt int64, hosts []protocol.Key) []*pb.Claim {
	isWanted := func(c *pb.Claim) bool { return view.WantsNote(h.Keeper, sealAt, c) }
	// A lower note is checked only if the higher one is false, or no longer wanted.
	for range protocol.NotesAKeeper {
		unchecked := h.pick(view, sealAt, hosts, func(own *held) *pb.Claim { return own.takeRival(isWanted) })
		if allValid := h.check(view, unchecked); allValid {
			break
		}
	}
	return h.pick(view, sealAt, hosts, func(own *held) *pb.Claim {
		if at := slices.IndexFunc(own.valid, isWanted); at >= 0 {
			return own.valid[at]
		}
		return nil
	})
}

// takeRival takes out the highest unchecked note that is wanted, unless a valid one that is wanted is higher. It drops the unwanted ones above it.
func (own *held) takeRival(isWanted func(*pb.Claim) bool) *pb.Claim {
	slices.SortFunc(own.unchecked, highestFirst)
	for len(own.unchecked) > 0 {
		rival := own.unchecked[0]
		if slices.ContainsFunc(own.valid, func(valid *pb.Claim) bool { return highestFirst(valid, rival) < 0 && isWanted(valid) }) {
			break
		}
		own.unchecked = own.unchecked[1:]
		if isWanted(rival) {
			return rival
		}
	}
	return nil
}

// pick returns the notes that choose gives for some hosts, in their order. It runs on all cores, so no host may be listed twice.
func (h *Holder) pick(view *ledger.View, sealAt int64, hosts []protocol.Key, choose func(*held) *pb.Claim) []*pb.Claim {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.isFor(view.Summary()) {
		return nil
	}
	chosen := make([]*pb.Claim, len(hosts))
	parallel.Runs(len(hosts), hostsAWorker, func(from, to int) {
		for i := from; i < to; i++ {
			if own := h.hosts[hosts[i]]; own != nil && own.lastAt <= sealAt {
				chosen[i] = choose(own)
			}
		}
	})
	return slices.DeleteFunc(chosen, func(c *pb.Claim) bool { return c == nil })
}

// Drop frees the notes of an epoch whose snapshot is frozen.
func (h *Holder) Drop(e *pb.Epoch) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.isFor(e) {
		h.hosts = nil
	}
}

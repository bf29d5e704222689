// Package recordsim plays the record's engine through faults, in virtual time. A seed decides everything, so a failure replays.
//
// Each keeper is a real engine.Node with a real log on a simulated disk (keeper.go). A schedule (schedule.go) strikes them
// with faults (faults.go), changes them (changes.go), brings back earlier rosters (past.go), and may make one a liar (liar.go, forge.go, reports.go). One checker judges each
// promise (promises.go), from what the keepers apply (history.go) and from what they sign (witness.go).
package recordsim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/voting"
)

const (
	// startMs is true time when a world starts.
	startMs = 1_800_000_000_000
	second  = 1000
	minute  = 60 * second
	hour    = 60 * minute
	// maxKeepers bounds the IDs of founders and newcomers together.
	maxKeepers = 15
)

// world is some keepers, the network between them, and all that is known of what they have done.
type world struct {
	timeline
	setting Setting
	rand    *rand.Rand
	trace   io.Writer
	counts  map[string]int
	// broken is the first promise that was broken.
	broken *Violation

	// keepers are the sound ones. The liar, if any, has its own.
	keepers []*keeper
	liar    *liar
	net     network
	history history
	witness witness
	clients clients
	changes changes
	past    past
	bounds  bounds
	// forked is set once a world whose faults are more than its roster bears has forked.
	forked bool
	// isStormy is set while faults strike.
	isStormy bool
	// isBesieged is set while the liar is the only fault. soundLeader is the first sound one under which all have then been ready.
	isBesieged  bool
	soundLeader uint64
	slowestMs   int64
}

func newWorld(setting Setting, seed uint64, trace io.Writer) *world {
	w := &world{setting: setting, rand: rand.New(rand.NewPCG(seed, uint64(setting.Keepers))), trace: trace, counts: map[string]int{}}
	founders := setting.Keepers
	if setting.HasPast {
		founders = pick(w, 1, 1, 2, 2, 1+w.rand.IntN(largestRoster))
	}
	w.history = newHistory(idsUpTo(founders))
	w.past.seals = map[voting.Digest][]engine.Seal{}
	w.witness = newWitness()
	w.clients.proposedMs = map[string]int64{}
	w.changes.nextID = uint64(founders) + 1
	return w
}

func idsUpTo(count int) (ids []uint64) {
	for id := range uint64(count) {
		ids = append(ids, id+1)
	}
	return ids
}

func majorityOf(count int) int { return count/2 + 1 }

// keeper returns a sound keeper, or nil.
func (w *world) keeper(id uint64) *keeper {
	for _, k := range w.keepers {
		if k.id == id {
			return k
		}
	}
	return nil
}

// running returns the sound keepers that are up and not paused.
func (w *world) running() []*keeper {
	return slices.DeleteFunc(slices.Clone(w.keepers), func(k *keeper) bool { return !k.isRunning() })
}

func (w *world) isLiar(id uint64) bool { return w.liar != nil && w.liar.id == id }

func (w *world) trueMs() int64 { return startMs + w.nowMs }

// run lets time pass, unless a promise is broken.
func (w *world) run(ms int64) {
	deadline := w.nowMs + ms
	for w.broken == nil && w.step(deadline) {
		continue
	}
}

// await runs until a condition holds, and reports whether it did in time.
func (w *world) await(limitMs int64, done func() bool) bool {
	const pollMs = 50
	for deadline := w.nowMs + limitMs; !done(); w.run(pollMs) {
		if w.broken != nil || w.nowMs >= deadline {
			return false
		}
	}
	return true
}

// repeat does something again and again, after pauses of up to twice meanMs.
func (w *world) repeat(meanMs int64, do func()) {
	w.after(1+w.rand.Int64N(2*meanMs), func() {
		do()
		w.repeat(meanMs, do)
	})
}

// note counts something that happened, and traces it.
func (w *world) note(what string, details ...any) {
	w.counts[what]++
	if w.trace != nil {
		w.tracef("%s %v", what, details)
	}
}

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%8.3f %s\n", float64(w.nowMs)/second, fmt.Sprintf(format, args...))
	}
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func pick[T any](w *world, options ...T) T { return options[w.rand.IntN(len(options))] }

// recent prefers the end of a list.
func recent[T any](w *world, list []T) T {
	const few = 3
	if w.chance(0.8) {
		list = list[max(len(list)-few, 0):]
	}
	return pick(w, list...)
}

func shuffled[T any](w *world, list []T) []T {
	list = slices.Clone(list)
	w.rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// set is some keepers' IDs.
type set uint16

const everyone = ^set(0)

func setOf(ids ...uint64) (s set) {
	for _, id := range ids {
		s |= 1 << id
	}
	return s
}

func (s set) has(id uint64) bool { return s>>id&1 == 1 }

func (s set) ids() []uint64 {
	return slices.DeleteFunc(idsUpTo(maxKeepers), func(id uint64) bool { return !s.has(id) })
}

func (s set) String() string { return fmt.Sprint(s.ids()) }

func (w *world) anySet() set { return set(w.rand.Uint32()) }

func (w *world) fewOf(s set) set { return s & w.anySet() }

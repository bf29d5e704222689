// Package sim runs whole networks in virtual time, on one goroutine each.
//
// The keepers are the real replica.Node, wal, core, ledger, proof store and archive.
// Hosts, clocks, the network and the disks are simulated, and the threshold signature
// is replaced by a hash. A seed decides everything, so a run replays exactly.
//
// A schedule has two parts: the storm, in which faults strike, and then the calm, which has none.
// What only a simulation can see, such as the disks that hold an entry, is checked throughout, and progress
// in the calm. All else goes into a history, which package promise judges at the end.
package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"kestrelgrid.example/assay/internal/lab/history"
)

// calmLimit is how long the network has to settle an epoch once faults end.
const calmLimit = time.Minute

// Violation is a broken promise.
type Violation struct {
	// Promise is a name from package promise, or one of "time", "halt", "backup" and "progress".
	Promise string
	At      time.Duration
	Detail  string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("%s broken at %v: %s", v.Promise, v.At, v.Detail)
}

// Result describes a schedule that was run.
type Result struct {
	// Counts says how often each kind of fault and event happened.
	Counts map[string]int
	// Length is the virtual time that it took.
	Length time.Duration
	// History is what `assay check` needs to judge the schedule again.
	History history.File
}

// Run plays the schedule of a seed, and returns a *Violation if it breaks a
// promise. If trace is not nil, it gets a line for all that happens.
func Run(seed uint64, trace io.Writer) (Result, error) {
	return run(seed, trace, phase, (*world).planFaults)
}

// mostEventsASecond is five times the most that a sound schedule has had. A storm of messages would otherwise fill the memory.
const mostEventsASecond = 40_000

// run plays some faults on a network whose windows each have the given length.
func run(seed uint64, trace io.Writer, window time.Duration, plan func(*world), additions ...addition) (Result, error) {
	return newWorld(seed, trace).play(window, plan, additions...)
}

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0)), trace: trace, counts: map[string]int{}, sealed: map[uint64]*sealedEpoch{}}
	w.parts = &history.Parts{Write: w.record}
	return w
}

func (w *world) play(window time.Duration, plan func(*world), additions ...addition) (Result, error) {
	if err := w.found(window, additions); err != nil {
		return Result{}, err
	}
	plan(w)
	for thisSecond := 0; w.failure == nil && !w.finished; {
		next := heap.Pop(&w.events).(*event)
		if next.at/time.Second != w.now/time.Second {
			thisSecond = 0
		}
		w.now = next.at
		next.run()
		thisSecond++
		if thisSecond > mostEventsASecond {
			w.fail("halt", "messages multiply without end")
		}
	}
	result := Result{Counts: w.counts, Length: w.now, History: w.history()}
	if w.failure != nil {
		return result, w.failure
	}
	return result, w.judge(result.History)
}

// world is one simulated network.
type world struct {
	rand   *rand.Rand
	now    time.Duration
	events events
	serial uint64

	trace    io.Writer
	counts   map[string]int
	failure  error
	finished bool
	recorded []*history.Event
	parts    *history.Parts

	charter
	keepers []*keeper // by ID, from 1
	hosts   []*host
	// notes are those sent since the last freeze.
	notes []*sentNote
	// bulletins has, by index, what keepers would sign.
	bulletins map[uint64]bulletin
	sealed    map[uint64]*sealedEpoch
	net       network
	auditor   auditor
	operator  operator
	rollout   rollout
	calm      bool
	// launch is nil unless the network is founded in shadow.
	launch *launch
	// forger is the keeper that proposes false batches, or 0.
	forger uint64
	// fastMs is how far all clocks are ahead, and leadMs how far record time may be.
	fastMs, leadMs int64
	// onElection, if set, strikes the next leader before it has sent anything.
	onElection func(*keeper)
	// onHandover, if set, is told of each step of each keeper's handover.
	onHandover func(*process, handoverStep)
}

func (w *world) after(d time.Duration, run func()) {
	w.serial++
	heap.Push(&w.events, &event{w.now + d, w.serial, run})
}

func (w *world) every(d time.Duration, run func()) {
	w.after(w.between(d/2, d*3/2), func() {
		run()
		w.every(d, run)
	})
}

func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.rand.Int64N(int64(high-low)+1))
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func pick[T any](w *world, from ...T) T { return from[w.rand.IntN(len(from))] }

// note counts, records and traces a fault or another event.
func (w *world) note(kind string, details ...any) {
	w.counts[kind]++
	w.record(history.NewFault(w.trueTime().UnixMicro(), fmt.Sprint(kind, " ", details)))
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.3f %s %v\n", w.now.Seconds(), kind, details)
	}
}

// fail keeps the first violation.
func (w *world) fail(promise, format string, args ...any) {
	if w.failure == nil {
		detail := fmt.Sprintf(format, args...)
		w.failure = &Violation{promise, w.now, detail}
		w.record(history.NewBreach(w.trueTime().UnixMicro(), promise, detail))
	}
}

type event struct {
	at     time.Duration
	serial uint64
	run    func()
}

// events is a heap, earliest first.
type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(*event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

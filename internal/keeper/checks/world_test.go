package checks

import (
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

const (
	score        = 256
	longestQuiet = time.Minute / longestQuietDivisor
	longestWait  = time.Minute / longestWaitDivisor
)

// world runs keepers' planners on a real ledger in virtual time, which starts at the seed and moves by milliseconds.
type world struct {
	*ledgertest.Net
	t       testing.TB
	now     time.Duration
	seedAt  int64
	keepers []*keeper
	// sampleTime is how long a worker takes for each sample of a job that fills its lanes.
	sampleTime time.Duration
	// logDelay is how long a keeper's command takes to be applied.
	logDelay time.Duration
	events   map[time.Duration][]func()
	// batch holds the commands of the next entry, and applied what to do once it is in the log.
	batch   []*pb.Command
	applied []func()

	// ran lists every task that a keeper has begun, and jobs each job's number of samples.
	ran  []run
	jobs []int
	// edit, if set, may change a keeper's command, or return false to lose it.
	edit func(*pb.Command) bool
}

// keeper has one worker.
type keeper struct {
	*Planner
	// A hung keeper does nothing but is still heard. A dead one is not heard either.
	hung, dead, behind bool
	freeAt             time.Duration
	// slowdown, if set, multiplies the time of its samples.
	slowdown time.Duration
}

type run struct {
	task
	keeper uint64
	at     time.Duration
}

// newWorld returns a sealed epoch, in which each host has claimed and none has opened. Hosts with weight do their work.
// Of the rest, the last fakes do none.
func newWorld(t *testing.T, keepers int, weights []uint64, fakes int) *world {
	n := ledgertest.New(t, ledgertest.Config{Keepers: keepers, Weights: weights})
	var claims []*pb.Command
	for i, h := range n.Hosts {
		done := uint64(score)
		if i >= len(weights)-fakes {
			done = 0
		}
		claims = append(claims, h.ClaimCommand(h.Work(score, done)))
	}
	n.Log(claims...)
	return worldAfterSeal(t, n)
}

// newModuleWorld is newWorld on a module, with equal hosts and a window of ten minutes.
func newModuleWorld(t testing.TB, keepers, hosts int) *world {
	ledgertest.Since(t, protocol.Version7)
	n := ledgertest.New(t, ledgertest.Config{
		Keepers: keepers, Weights: equalWeights(hosts), Module: wasmtest.Mix(), Tune: func(p *pb.Params) { p.ValidationMs = 600_000 },
	})
	n.Unsigned = true
	for _, h := range n.Hosts {
		h.Claim(score, score)
	}
	return worldAfterSeal(t, n)
}

func worldAfterSeal(t testing.TB, n *ledgertest.Net) *world {
	n.Seal()
	w := &world{Net: n, t: t, seedAt: n.Now, sampleTime: 10 * time.Microsecond, logDelay: 5 * ms, events: map[time.Duration][]func(){}}
	for _, listed := range n.Open().Roster().GetKeepers() {
		w.addKeeper(listed.GetId())
	}
	return w
}

func equalWeights(hosts int) []uint64 { return slices.Repeat([]uint64{score}, hosts) }

func (w *world) addKeeper(id uint64) {
	k := new(keeper)
	k.Planner = New(Config{Keeper: id, Network: w.Operator.Network, Submit: func(cmd *pb.Command, done func()) {
		w.at(max(w.now, k.freeAt)+w.logDelay, func() {
			if w.edit == nil || w.edit(cmd) {
				w.batch = append(w.batch, cmd)
			}
			w.applied = append(w.applied, done)
		})
	}})
	w.keepers = append(w.keepers, k)
}

func (w *world) at(when time.Duration, event func()) {
	when = max(when.Truncate(time.Millisecond), w.now+time.Millisecond)
	w.events[when] = append(w.events[when], event)
}

func (w *world) open(hosts []*ledgertest.Host) {
	for _, h := range hosts {
		w.batch = append(w.batch, h.OpeningCommand())
	}
}

// vote has hosts cast all their votes of a round, one after the other, evenly between two times.
func (w *world) vote(hosts []*ledgertest.Host, round uint32, from, to time.Duration) {
	for i, h := range hosts {
		w.at(from+(to-from)*time.Duration(i)/time.Duration(len(hosts)), func() {
			for votes := range slices.Chunk(h.Votes(round, w.Honest), protocol.MaxVotes) {
				w.batch = append(w.batch, h.BallotCommand(h.BallotOf(round, votes...)))
			}
		})
	}
}

func (w *world) step() {
	w.now += time.Millisecond
	w.Now = w.seedAt + w.now.Milliseconds()
	for _, event := range w.events[w.now] {
		event()
	}
	delete(w.events, w.now)
	if tick, _ := w.NextTick(); w.Now >= tick {
		w.Tick()
	}
	if len(w.batch) > 0 {
		w.Log(w.batch...)
	}
	for _, done := range w.applied {
		done()
	}
	w.batch, w.applied = nil, nil
	for _, k := range w.keepers {
		switch {
		case k.hung || k.dead:
		case k.freeAt <= w.now:
			w.work(k)
		default:
			w.surveyWhileBusy(k)
		}
	}
}

func (w *world) next(k *keeper) (*Job, time.Duration) { return k.Next(w.Open(), w.momentOf(k)) }

func (w *world) surveyWhileBusy(k *keeper) {
	moment := w.momentOf(k)
	moment.Crew = &Crew{Memory: 1, bytes: 2} // it has no room
	k.Next(w.Open(), moment)
}

func (w *world) momentOf(k *keeper) Moment {
	moment := Moment{Now: w.now, Behind: k.behind}
	for _, other := range w.keepers {
		if !other.dead {
			moment.Live = append(moment.Live, other.config.Keeper)
		}
	}
	return moment
}

func (w *world) work(k *keeper) {
	job, _ := w.next(k)
	if job == nil {
		return
	}
	samples, width := 0, job.epoch.checker.Width()
	for _, t := range job.tasks {
		t.samples = t.samples.Without(t.foreseen)
		w.ran, samples = append(w.ran, run{t, k.config.Keeper, w.now}), samples+t.samples.Len()
	}
	w.jobs = append(w.jobs, samples)
	k.freeAt = w.now + max(k.slowdown, 1)*w.sampleTime*time.Duration((samples+width-1)/width*width)
	times := []time.Duration{w.now, k.freeAt}
	_, _ = job.Run(w.t.Context(), func() (now time.Duration) {
		now, times = times[0], times[1:]
		return now
	})
}

func (w *world) runTo(when time.Duration) {
	for w.now < when {
		w.step()
	}
}

func (w *world) counts() *pb.Counts { return w.Open().Summary().GetCounts() }

// wantFinalBy runs until every opened claim is accepted or false.
func (w *world) wantFinalBy(latest time.Duration) {
	w.t.Helper()
	w.step()
	for claim := range w.counts().GetClaims() {
		for w.Open().Cover(claim, 1).OpenedAt != 0 {
			if w.now >= latest {
				w.t.Fatalf("after %v, claim %d has %+v: {%v}", w.now, claim, w.Open().Cover(claim, 1), w.counts())
			}
			w.step()
		}
	}
}

// samplesRun returns how many samples keepers have begun.
func (w *world) samplesRun() (samples int) {
	for _, r := range w.ran {
		samples += r.samples.Len()
	}
	return samples
}

// wantNoSampleTwice makes one exception: two keepers stand in for one that has failed.
func (w *world) wantNoSampleTwice() {
	w.t.Helper()
	once, twice := map[uint32]vote.Samples{}, map[uint32]vote.Samples{}
	for _, r := range w.ran {
		var orphaned vote.Samples
		for place, k := range w.keepers {
			if k.dead || k.hung {
				orphaned = orphaned.Union(vote.Stripe(r.claim, place, len(w.keepers)))
			}
		}
		repeats := r.samples.Within(once[r.claim])
		if !repeats.Without(orphaned.Without(twice[r.claim])).Empty() {
			w.t.Fatalf("%+v repeats a sample", r)
		}
		once[r.claim], twice[r.claim] = once[r.claim].Union(r.samples), twice[r.claim].Union(repeats)
	}
}

func (w *world) wantOnlySpotChecks() {
	w.t.Helper()
	for _, r := range w.ran {
		if !r.samples.Without(vote.Spot()).Empty() {
			w.t.Fatalf("keeper %d ran %d samples of claim %d at %v", r.keeper, r.samples.Len(), r.claim, r.at)
		}
	}
}

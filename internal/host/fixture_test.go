package host

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

const testScore = 512

func equalWeights(hosts int) []uint64 { return slices.Repeat([]uint64{testScore}, hosts) }

// running is a host under test.
type running struct {
	*Host
	stop func()
	log  logText
}

// start runs host i of the record. An honest plan has testScore as its target.
func (r *record) start(i int, plan Plan, adjust ...func(*Config)) *running {
	h := new(running)
	signer := r.net.Hosts[i].Signer
	config := Config{
		Network: signer.Network, Seals: r.seals, Key: signer.Key, API: r, Pool: NewPool(2),
		Plan: func(uint64) Plan { return plan }, Log: slog.New(slog.NewTextHandler(&h.log, nil)),
	}
	for _, f := range adjust {
		f(&config)
	}
	h.Host = New(config)
	ctx, cancel := context.WithCancel(r.tb.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := h.Run(ctx); err != nil {
			r.tb.Error(err)
		}
	}()
	h.stop = func() { cancel(); <-done }
	r.tb.Cleanup(h.stop)
	return h
}

var honest = Plan{Target: testScore}

// startFrom runs every host from the given one on.
func (r *record) startFrom(first int, plan Plan) (hosts []*running) {
	for i := first; i < len(r.net.Hosts); i++ {
		hosts = append(hosts, r.start(i, plan))
	}
	return hosts
}

// wantPaid fails the test unless host i's claim was accepted, it did all its duties and it kept its bond.
func (r *record) wantPaid(e ledger.Record, i int, score uint64) {
	r.tb.Helper()
	own := r.net.Hosts[i].In(e)
	p := own.GetPayout()
	want := pricesOf(e.Summary().GetParams(), e.Summary().GetPeakPace()).reward(protocol.Pace(e.Summary(), score, own.GetClaim().GetUnusedOvertimeMs()), p.GetWeight())
	if own.GetClaim().GetScore() != score || p.GetReward() != want || p.GetBurnt() > 0 || p.GetSlotsDone() != p.GetSlotsOwed() {
		r.tb.Errorf("host %d should have a score of %d, its bond and all duties done, but its payout is %v", i, score, p)
	}
}

type logText struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *logText) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *logText) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

func (l *logText) want(tb testing.TB, phrase string) {
	tb.Helper()
	if !strings.Contains(l.String(), phrase) {
		tb.Errorf("the log lacks %q:\n%s", phrase, l)
	}
}

// wantCalm fails the test if the log has a warning or an error.
func (l *logText) wantCalm(tb testing.TB) {
	tb.Helper()
	if text := l.String(); strings.Contains(text, "level=WARN") || strings.Contains(text, "level=ERROR") {
		tb.Errorf("the host complained:\n%s", text)
	}
}

// tap sees each call on its way to the record, one at a time, and may change
// the answer or replace it with an error.
type tap struct {
	API
	mu     sync.Mutex
	before func(request proto.Message) error
	after  func(request, response proto.Message) error
}

func (t *tap) install(c *Config) { t.API, c.API = c.API, t }

func through[Q, R proto.Message](ctx context.Context, t *tap, request Q, call func(context.Context, Q) (R, error)) (response R, err error) {
	locked := func(hook func() error) error {
		t.mu.Lock()
		defer t.mu.Unlock()
		return hook()
	}
	if t.before != nil {
		if err := locked(func() error { return t.before(request) }); err != nil {
			return response, err
		}
	}
	if response, err = call(ctx, request); err == nil && t.after != nil {
		err = locked(func() error { return t.after(request, response) })
	}
	return response, err
}

func (t *tap) Watch(ctx context.Context, q *pb.WatchRequest) (*pb.WatchResponse, error) {
	return through(ctx, t, q, t.API.Watch)
}

func (t *tap) PostClaim(ctx context.Context, q *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	return through(ctx, t, q, t.API.PostClaim)
}

func (t *tap) PostNote(ctx context.Context, q *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	return through(ctx, t, q, t.API.PostNote)
}

func (t *tap) PostOpening(ctx context.Context, q *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	return through(ctx, t, q, t.API.PostOpening)
}

func (t *tap) PostBallot(ctx context.Context, q *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	return through(ctx, t, q, t.API.PostBallot)
}

func (t *tap) GetBriefs(ctx context.Context, q *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	return through(ctx, t, q, t.API.GetBriefs)
}

// unitFunc is a puzzle made of a function.
type unitFunc func(puzzle.Job, uint64) puzzle.Output

func (f unitFunc) Unit(job puzzle.Job, i uint64) puzzle.Output { return f(job, i) }

// spoiled returns work in which every output is wrong.
func spoiled(p puzzle.Puzzle) puzzle.Puzzle {
	return flipping(p, func(puzzle.Job, uint64) bool { return true })
}

// flipping returns a puzzle in which a bit of an output flips whenever flips says so.
func flipping(p puzzle.Puzzle, flips func(job puzzle.Job, unit uint64) bool) puzzle.Puzzle {
	return unitFunc(func(job puzzle.Job, i uint64) puzzle.Output {
		output := p.Unit(job, i)
		if flips(job, i) {
			output[1] ^= 1
		}
		return output
	})
}

// pacedWork takes a given virtual time over each 16 units that it has not computed before.
func pacedWork(batch time.Duration) func(puzzle.Puzzle) puzzle.Puzzle {
	var done sync.Map
	return func(p puzzle.Puzzle) puzzle.Puzzle {
		return unitFunc(func(job puzzle.Job, i uint64) puzzle.Output {
			if i%puzzle.Lanes == 0 {
				if _, again := done.LoadOrStore(i, true); !again {
					time.Sleep(batch)
				}
			}
			return p.Unit(job, i)
		})
	}
}

func oneCore(c *Config) { c.Pool = NewPool(1) }

// slowWork takes about 100 µs a unit, in virtual time.
func slowWork(p puzzle.Puzzle) puzzle.Puzzle {
	return unitFunc(func(job puzzle.Job, i uint64) puzzle.Output {
		if i%1024 == 0 {
			time.Sleep(100 * time.Millisecond)
		}
		return p.Unit(job, i)
	})
}

// slowVote lets one check begin after each delay of virtual time.
func slowVote(delay time.Duration) func(context.Context, *pb.Epoch, Check) (*vote.Outputs, error) {
	return func(ctx context.Context, _ *pb.Epoch, _ Check) (*vote.Outputs, error) {
		return nil, sleep(ctx, delay)
	}
}

func sleep(ctx context.Context, delay time.Duration) error {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// afterStep shows each of a host's steps to a function once it is computed, while the host still holds its core.
func afterStep(see func(context.Context, []vote.Check) error) func(*Config) {
	return func(c *Config) {
		c.wrapChecker = func(inner *vote.Checker) checker { return watchedChecker{inner, see} }
	}
}

type watchedChecker struct {
	checker
	see func(context.Context, []vote.Check) error
}

func (w watchedChecker) Run(ctx context.Context, checks []vote.Check) error {
	return cmp.Or(w.checker.Run(ctx, checks), w.see(ctx, checks))
}

func samplesIn(checks []vote.Check) (samples int) {
	for _, check := range checks {
		samples += check.Samples.Len()
	}
	return samples
}

// slowSamples makes each sample of a check take the given virtual time.
func slowSamples(each time.Duration) func(*Config) {
	return afterStep(func(ctx context.Context, checks []vote.Check) error {
		return sleep(ctx, each*time.Duration(samplesIn(checks)))
	})
}

// count returns a tap that counts the requests of one type.
func count[Q proto.Message](into *atomic.Int32) *tap {
	return &tap{before: func(request proto.Message) error {
		if _, ok := request.(Q); ok {
			into.Add(1)
		}
		return nil
	}}
}

func sealed(e *pb.Epoch) bool { return e.GetSeal() != nil }

func working(e *pb.Epoch) bool { return e.GetPhase() == pb.Phase_PHASE_WORK }

func endedContext(tb testing.TB) context.Context {
	ctx, cancel := context.WithCancel(tb.Context())
	cancel()
	return ctx
}

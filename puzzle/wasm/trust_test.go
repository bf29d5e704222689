package wasm_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/puzzle/wasm"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

// These test package trust, here where a real engine can be given a bug.

// machine is a module whose interpreter counts its runs, and whose compiler is wrong wherever hasBug says so.
type machine struct {
	module      *wasm.Module
	interpreted int
	hasBug      func(right puzzle.Output) bool
}

func never(puzzle.Output) bool  { return false }
func always(puzzle.Output) bool { return true }

// oneIn32 escapes a trial with chance 1e-14.
func oneIn32(right puzzle.Output) bool { return right[1]%32 == 0 }

func newMachine(hasBug func(puzzle.Output) bool) *machine {
	m := &machine{hasBug: hasBug}
	counted := load(wasmtest.Mix()).Spoilt(wasm.Interpreter, func(*puzzle.Output) { m.interpreted++ })
	m.module = counted.Spoilt(wasm.Compiler, func(o *puzzle.Output) { *o = withBug(*o, m.hasBug) })
	return m
}

// withBug gives a wrong output that costs no work.
func withBug(right puzzle.Output, hasBug func(puzzle.Output) bool) puzzle.Output {
	if hasBug(right) {
		return puzzle.Output{1}
	}
	return right
}

func (m *machine) at(cost uint32) trust.Module { return m.module.Puzzle(cost).(trust.Module) }

// wantRight checks a claim's samples, of which the first two are bonded, and returns how many ran in the interpreter.
func (m *machine) wantRight(t *testing.T, cost uint32, runner *trust.Runner, change func(s *trust.Sample, right []byte)) int {
	t.Helper()
	sound, before := load(wasmtest.Mix()), m.interpreted
	samples, got, want := make([]trust.Sample, puzzle.Samples), make([]puzzle.Output, puzzle.Samples), make([]puzzle.Output, puzzle.Samples)
	for i := range samples {
		samples[i] = trust.Sample{Unit: puzzle.Unit{Index: uint64(i)}, Confirm: i < 2}
		want[i] = run(sound, uint64(i), cost).Output
		if change != nil {
			change(&samples[i], want[i][:puzzle.ShortSize])
		}
	}
	if err := trust.Compute(t.Context(), m.at(cost), runner, samples, got); err != nil || !slices.Equal(got, want) {
		t.Errorf("the outputs are not the right ones (%v)", err)
	}
	return m.interpreted - before
}

func unbonded(s *trust.Sample, _ []byte) { s.Confirm = false }

func TestAnEngineRunsAloneOnlyAfterItsTrialAtThatCost(t *testing.T) {
	m := newMachine(never)
	untried := m.wantRight(t, 1, nil, nil)
	err := trust.Try(t.Context(), m.at(1))
	inTrial := m.interpreted - untried
	got := []int{untried, inTrial, m.wantRight(t, 1, nil, nil), m.wantRight(t, 2, nil, nil)}
	if want := []int{puzzle.Samples, trust.TrialUnits, 2, puzzle.Samples}; err != nil || !slices.Equal(got, want) {
		t.Errorf("the interpreter ran %v units before, in and after the trial and at another cost, want %v (%v)", got, want, err)
	}
}

func TestABugWithCheapOutputsFailsTheTrial(t *testing.T) {
	m := newMachine(oneIn32)
	if err := trust.Try(t.Context(), m.at(1)); !errors.Is(err, trust.ErrOutvoted) {
		t.Errorf("the trial gives %v", err)
	}
	m.wantRight(t, 1, nil, unbonded)
}

func TestAnOutvotedEngineIsNeverTrustedWithTheModuleAgain(t *testing.T) {
	for name, change := range map[string]func(*trust.Sample, []byte){
		"on a bonded sample":     nil,
		"against a true opening": func(s *trust.Sample, right []byte) { s.Confirm, s.Opened = false, right },
	} {
		m := newMachine(never)
		must(0, trust.Try(t.Context(), m.at(1)))
		m.hasBug = always
		m.wantRight(t, 1, nil, change)
		m.hasBug = never
		err := trust.Try(t.Context(), m.at(2))
		if confirmed := m.wantRight(t, 1, nil, nil); confirmed != puzzle.Samples || !errors.Is(err, trust.ErrOutvoted) {
			t.Errorf("outvoted %s, it has %d samples confirmed, and another trial gives %v", name, confirmed, err)
		}
	}
}

// program is a runner at cost 1.
type program struct {
	right  puzzle.Puzzle
	hasBug func(puzzle.Output) bool
	takes  time.Duration
	err    error
}

func (p *program) ask(_ context.Context, units []puzzle.Unit, outputs []puzzle.Output) (time.Duration, error) {
	for i, unit := range units {
		outputs[i] = withBug(p.right.Unit(unit.Job, unit.Index), p.hasBug)
	}
	return p.takes, p.err
}

func TestARunnersWordIsNotEnoughForASampleThatMustRunInTheModule(t *testing.T) {
	m, runner := newMachine(never), new(trust.Runner)
	p := &program{right: load(wasmtest.Mix()).Puzzle(1), hasBug: never}
	must(0, runner.Admit(t.Context(), m.at(1), p.ask))
	inModule := func(s *trust.Sample, _ []byte) { s.Confirm, s.InModule = false, true }
	if confirmed := m.wantRight(t, 1, runner, inModule); confirmed != 0 || !runner.Runs(m.at(1)) {
		t.Errorf("beside a sound runner, %d samples ran in two engines", confirmed)
	}
	p.hasBug = always
	m.wantRight(t, 1, runner, inModule)
	if !runner.Outvoted(m.at(1)) {
		t.Error("a wrong runner stays trusted")
	}
}

func TestOnlyARightAndFasterRunnerRunsSamples(t *testing.T) {
	for want, p := range map[error]*program{
		nil: {hasBug: never}, trust.ErrOutvoted: {hasBug: oneIn32}, trust.ErrSlower: {hasBug: never, takes: time.Hour},
	} {
		m, runner := newMachine(never), new(trust.Runner)
		p.right = m.at(1)
		err := runner.Admit(t.Context(), m.at(1), p.ask)
		if !errors.Is(err, want) || runner.Runs(m.at(1)) != (want == nil) || runner.Runs(m.at(2)) {
			t.Errorf("its trial gives %v, want %v", err, want)
		}
		m.wantRight(t, 1, runner, unbonded)
	}
}

func TestARunnerIsJudgedByItsMeanTimeAndASlowOneIsNotKeptFromItsWork(t *testing.T) {
	for want, waits := range map[error]func(request int) bool{
		nil:             func(request int) bool { return request == 5 },
		trust.ErrSlower: func(request int) bool { return request%10 == 5 },
	} {
		synctest.Test(t, func(t *testing.T) {
			const wait = 2 * time.Second
			m, requests, spent := newMachine(never), 0, time.Duration(0)
			err := new(trust.Runner).Admit(t.Context(), m.at(1), func(ctx context.Context, units []puzzle.Unit, outputs []puzzle.Output) (time.Duration, error) {
				requests++
				took := -time.Millisecond // the module takes no virtual time
				if waits(requests) {
					took = wait
				}
				spent += took
				return took, puzzle.Compute(ctx, m.at(1), units, outputs)
			})
			if !errors.Is(err, want) || spent > 2*wait {
				t.Errorf("its trial takes %v of its time and gives %v, want %v", spent, err, want)
			}
		})
	}
}

func TestARunnerThatTurnsSlowHoldsSamplesUpOnceAndIsUsedWhenItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, runner := newMachine(never), new(trust.Runner)
		latency, answered := time.Duration(0), 0
		must(0, runner.Admit(t.Context(), m.at(1), func(ctx context.Context, units []puzzle.Unit, outputs []puzzle.Output) (time.Duration, error) {
			if latency > 0 && !wake.Sleep(ctx, latency, nil) {
				return 0, ctx.Err()
			}
			answered++
			return latency - time.Millisecond, puzzle.Compute(t.Context(), m.at(1), units, outputs)
		}))
		latency = 300 * time.Millisecond
		start := time.Now()
		for range 20 {
			m.wantRight(t, 1, runner, unbonded)
		}
		waited := time.Since(start)
		latency, answered = 0, 0
		m.wantRight(t, 1, runner, unbonded)
		if waited > time.Second || answered != 1 {
			t.Errorf("samples waited %v for it, and it then answered %d requests of 1", waited, answered)
		}
	})
}

func TestARunnerIsUsedWhenTheWholeMachineTurnsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const claims, speedUp = 20, 4
		perUnit, answered := time.Duration(0), 0
		m, runner := newMachine(func(puzzle.Output) bool { time.Sleep(perUnit); return false }), new(trust.Runner)
		right := load(wasmtest.Mix()).Puzzle(1)
		must(0, runner.Admit(t.Context(), m.at(1), func(ctx context.Context, units []puzzle.Unit, outputs []puzzle.Output) (time.Duration, error) {
			if !wake.Sleep(ctx, perUnit*time.Duration(len(units))/speedUp, nil) {
				return 0, ctx.Err()
			}
			answered++
			return -time.Millisecond, puzzle.Compute(t.Context(), right, units, outputs)
		}))
		perUnit, answered = 40*time.Millisecond, 0
		for range claims {
			m.wantRight(t, 1, runner, unbonded)
		}
		if answered < claims-1 {
			t.Errorf("it answered for %d of %d claims", answered, claims)
		}
	})
}

func TestARunnerIsNoSecondEngine(t *testing.T) {
	m, runner := newMachine(never), new(trust.Runner)
	compiler := &program{right: m.at(1), hasBug: never}
	must(0, runner.Admit(t.Context(), m.at(1), compiler.ask))
	m.hasBug = always
	m.wantRight(t, 1, runner, nil)
	m.hasBug = never
	if err := runner.Admit(t.Context(), m.at(1), compiler.ask); !errors.Is(err, trust.ErrOutvoted) || runner.Runs(m.at(1)) {
		t.Errorf("started again, it gets %v", err)
	}
}

func TestARunnerThatFailsLeavesItsSamplesToTheModule(t *testing.T) {
	m, runner := newMachine(never), new(trust.Runner)
	p := &program{right: m.at(1), hasBug: never}
	must(0, runner.Admit(t.Context(), m.at(1), p.ask))
	p.hasBug, p.err = always, errors.New("it crashed")
	if confirmed := m.wantRight(t, 1, runner, nil); confirmed != 2 || runner.Outvoted(m.at(1)) {
		t.Errorf("%d samples were confirmed, or the crash counts as a wrong output", confirmed)
	}
}

// shelf is a store for one module.
type shelf struct {
	units  []puzzle.Unit
	trials sync.Map
}

func (s *shelf) Load([32]byte) ([]puzzle.Unit, error) { return slices.Clone(s.units), nil }

func (s *shelf) Add(_ [32]byte, unit puzzle.Unit) error {
	s.units = append(s.units, unit)
	return nil
}

func (s *shelf) LoadTrial(name [32]byte) ([]byte, error) {
	trial, _ := s.trials.LoadOrStore(name, []byte(nil))
	return trial.([]byte), nil
}

func (s *shelf) SaveTrial(name [32]byte, trial []byte) error {
	s.trials.Store(name, trial)
	return nil
}

// restart plays a process that keeps its trial at a cost, and returns the units that it finds left.
func (s *shelf) restart(t *testing.T, m *machine, cost uint32, then func(context.Context)) (left int) {
	synctest.Test(t, func(t *testing.T) {
		go func() { must(0, trust.Remember(t.Context(), m.at(cost), new(trust.Runner), s)) }()
		synctest.Wait()
		left = trust.Left(m.at(cost))
		then(t.Context())
		time.Sleep(time.Minute)
	})
	return left
}

func TestATrialGoesOnAfterARestartAtTheSameCost(t *testing.T) {
	const some = 100
	var stored shelf
	first, second, third := newMachine(never), newMachine(never), newMachine(never)
	runSome := func(ctx context.Context) {
		_ = trust.TryInTurns(ctx, first.at(1), 1, func(ctx context.Context, unit func(context.Context) error) error {
			if first.interpreted == some {
				return context.Canceled
			}
			return unit(ctx)
		})
	}
	got := []int{
		stored.restart(t, first, 1, runSome),
		stored.restart(t, second, 1, func(ctx context.Context) { must(0, trust.Try(ctx, second.at(1))) }), second.interpreted,
		stored.restart(t, third, 1, func(context.Context) {}), third.wantRight(t, 1, nil, nil),
		stored.restart(t, third, 2, func(context.Context) {}),
	}
	if want := []int{trust.TrialUnits, trust.TrialUnits - some, trust.TrialUnits - some, 0, 2, trust.TrialUnits}; !slices.Equal(got, want) {
		t.Errorf("the units that were left, and those that ran in two engines, are %v, want %v", got, want)
	}
}

func TestAStoredTrialPardonsNoLaterMiss(t *testing.T) {
	var stored shelf
	missed := run(load(wasmtest.Mix()), 1, 1).Output
	rare := func(right puzzle.Output) bool { return right == missed }
	first, second := newMachine(rare), newMachine(rare)
	stored.restart(t, first, 1, func(ctx context.Context) {
		must(0, trust.Try(ctx, first.at(1)))
		time.Sleep(time.Minute)
		must(first.module.Confirm(ctx, puzzle.Job{}, 1, 1))
	})
	stored.restart(t, second, 1, func(context.Context) {})
	if confirmed := second.wantRight(t, 1, nil, unbonded); confirmed != puzzle.Samples {
		t.Errorf("only %d samples ran in two engines", confirmed)
	}
}

// A unit that an engine gets wrong takes longest, as a third engine runs it. So it is the likeliest to be given up.
func TestAUnitOfATrialThatIsGivenUpRunsAgain(t *testing.T) {
	var giveUp context.CancelFunc
	var gaveUpOn *puzzle.Output
	m := newMachine(func(right puzzle.Output) bool {
		if gaveUpOn == nil {
			gaveUpOn = &right
			giveUp()
			return false
		}
		return right == *gaveUpOn
	})
	err := trust.TryInTurns(t.Context(), m.at(1), 1, func(ctx context.Context, unit func(context.Context) error) error {
		ctx, giveUp = context.WithCancel(ctx)
		defer giveUp()
		_ = unit(ctx)
		return nil
	})
	if !errors.Is(err, trust.ErrOutvoted) {
		t.Errorf("the trial gives %v", err)
	}
}

func TestOnlyBondedSamplesOfAMachinesOwnClaimWaitForTwoEngines(t *testing.T) {
	if confirmed := newMachine(never).wantRight(t, 1, nil, func(s *trust.Sample, _ []byte) { s.Own = true }); confirmed != 2 {
		t.Errorf("before any trial, %d ran in two engines", confirmed)
	}
}

func TestAfterARestartOnlyAMendedEngineIsTrusted(t *testing.T) {
	missed := run(load(wasmtest.Mix()), 1, 1).Output
	rare := func(right puzzle.Output) bool { return right == missed }
	// start plays one process, and returns whether it trusts the compiler and the runner before it checks a claim.
	start := func(stored *shelf, inCompiler, inRunner func(puzzle.Output) bool) (trusted [2]bool) {
		synctest.Test(t, func(t *testing.T) {
			m, runner := newMachine(inCompiler), new(trust.Runner)
			go func() { must(0, trust.Remember(t.Context(), m.at(1), runner, stored)) }()
			synctest.Wait()
			p := &program{right: load(wasmtest.Mix()).Puzzle(1), hasBug: inRunner, takes: -time.Second}
			trusted = [2]bool{trust.Try(t.Context(), m.at(1)) == nil, runner.Admit(t.Context(), m.at(1), p.ask) == nil}
			m.wantRight(t, 1, runner, nil)
		})
		return trusted
	}
	var ofCompiler, ofRunner shelf
	got := [][2]bool{
		start(&ofCompiler, rare, never), start(&ofCompiler, rare, never), start(&ofCompiler, never, never),
		start(&ofRunner, never, rare), start(&ofRunner, never, rare), start(&ofRunner, never, never),
	}
	if want := [][2]bool{{true, true}, {false, true}, {true, true}, {true, true}, {true, false}, {true, true}}; !slices.Equal(got, want) {
		t.Errorf("the compiler and the runner are trusted as %v, want %v", got, want)
	}
}

// A process keeps its modules, and may play several networks in virtual time.
func TestAModuleOutlivesThoseWhoRememberItsMisses(t *testing.T) {
	m := newMachine(never).at(1)
	for misses := range 2 {
		synctest.Test(t, func(t *testing.T) {
			var stored shelf
			go func() { must(0, trust.Remember(t.Context(), m, new(trust.Runner), &stored)) }()
			synctest.Wait()
			for range misses {
				m.Miss().Note(puzzle.Unit{})
			}
			synctest.Wait()
			if len(stored.units) != misses {
				t.Errorf("%d of %d misses are stored", len(stored.units), misses)
			}
		})
	}
}

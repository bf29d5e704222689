package host

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

func moduleRecord(t *testing.T, module []byte, hosts int) *record {
	return serve(t, ledgertest.New(t, ledgertest.Config{Weights: equalWeights(hosts), Module: module}))
}

// unseenModule returns a sound module that this process has not compiled, so that hosts must fetch it.
func unseenModule() []byte { return wasmtest.TrapsOn(puzzle.MaxScore + unseenModules.Add(1)) }

var unseenModules atomic.Uint64

// moduleSpy counts a host's requests for modules, and answers the first few with another one.
type moduleSpy struct {
	API
	asked atomic.Int32
	lies  int32
}

func (s *moduleSpy) install(c *Config) { s.API, c.API = c.API, s }

func (s *moduleSpy) Module(ctx context.Context, kind string) ([]byte, error) {
	if s.asked.Add(1) <= s.lies {
		return wasmtest.Mix(), nil
	}
	return s.API.Module(ctx, kind)
}

func TestHostRunsOnlyTheModuleThatTheSettingsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := moduleRecord(t, unseenModule(), 1)
		h := r.start(0, honest, (&moduleSpy{lies: 3}).install)
		r.wantPaid(r.settle(), 0, testScore)
		h.log.want(t, "but the settings name")
	})
}

func TestHostFetchesAModuleOnceAndBeforeItsEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, module, spy := newRecord(t, testScore), unseenModule(), new(moduleSpy)
		h := r.start(0, honest, spy.install)
		params := ledgertest.Params()
		params.Puzzle = puzzle.ModuleKind(module)
		r.write(func() { r.net.Order(&pb.Order{Id: "module", Params: params, Module: module}) })
		r.until(sealed)
		early := spy.asked.Load()
		r.settle()
		r.wantPaid(r.settle(), 0, testScore)
		if early != 1 || spy.asked.Load() != 1 {
			t.Errorf("it asked %d times before the epoch, and %d in all", early, spy.asked.Load())
		}
		h.log.wantCalm(t)
	})
}

func TestHostStakesNothingOnAModuleThatAlwaysFails(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r := moduleRecord(t, wasmtest.Traps(), 1)
		h := r.start(0, Plan{Target: puzzle.MaxScore})
		if counts := r.settle().Summary().GetCounts(); counts.GetClaims() > 0 {
			t.Errorf("it claimed: %v", counts)
		}
		h.log.want(t, "the module fails on too many units")
	})
}

func TestHostWorksPastAFailedUnitAndLosesOnlyItsRewardIfThatIsSampled(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		const failing = 0
		r := moduleRecord(t, wasmtest.TrapsOn(failing), 16)
		hosts := r.startFrom(0, honest)
		e := r.settle()
		for i, h := range hosts {
			picks := puzzle.Pick(e.Summary().GetSeal().GetId(), r.net.Hosts[i].Public(), testScore)
			if !slices.Contains(picks[:], failing) {
				r.wantPaid(e, i, testScore)
				continue
			}
			h.log.want(t, "the module failed on a sampled unit")
			own := r.net.Hosts[i].In(e)
			p := own.GetPayout()
			if own.GetClaim().GetScore() != testScore || p.GetBurnt()+p.GetFee()+p.GetReward() > 0 ||
				p.GetSlotsDone() != p.GetSlotsOwed() || p.GetNextWeight() != p.GetWeight() {
				t.Errorf("host %d should have claimed and voted, and kept its funds and its weight: %v", i, p)
			}
		}
		if counts := e.Summary().GetCounts(); counts.GetAbandoned() == 0 || counts.GetPassed() == 0 {
			t.Errorf("the epoch does not show both cases: %v", counts)
		}
	})
}

func TestHostClaimsTheScoreThatEarnsMostDespiteFailures(t *testing.T) {
	const units = 10_000
	for name, c := range map[string]struct {
		fails    func(unit int) bool
		score    uint64
		hopeless bool
	}{
		"none":               {func(int) bool { return false }, units, false},
		"one early unit":     {func(unit int) bool { return unit == 5 }, units, false},
		"one of the last":    {func(unit int) bool { return unit == units-10 }, units - 10, false},
		"all past some unit": {func(unit int) bool { return unit >= 4096 }, 4096, true},
		"one in 100, from 0": {func(unit int) bool { return unit%100 == 0 }, units, false},
		"one in 50, from 0":  {func(unit int) bool { return unit%50 == 0 }, units, false},
		"one in 3, from 0":   {func(unit int) bool { return unit%3 == 0 }, units, false},
		"two in 3, from 0":   {func(unit int) bool { return unit%3 < 2 }, 0, true},
		"every unit":         {func(int) bool { return true }, 0, true},
	} {
		var f failures
		for unit := range units {
			output := puzzle.Output{1}
			if c.fails(unit) {
				output = puzzle.Output{}
			}
			f.count(output[:])
		}
		if f.Claimable != c.score || f.hopeless() != c.hopeless {
			t.Errorf("if %s fails it claims %d units, and hopeless is %t", name, f.Claimable, f.hopeless())
		}
	}
}

func TestAHostWorksOnNoModuleUnderKeepersOfAnEarlierRelease(t *testing.T) {
	for kind, want := range map[string]error{"sha256-chain": nil, puzzle.ModuleKind(wasmtest.Mix()): errOlderRules} {
		if err := CheckRules(&pb.Epoch{Rules: protocol.Version3, Params: &pb.Params{Puzzle: kind}}); !errors.Is(err, want) {
			t.Errorf("under %s it gives %v, want %v", kind, err, want)
		}
	}
}

func TestZerosOfABuiltInPuzzleAreNoFailures(t *testing.T) {
	const units = 1000
	o := outputs{tree: puzzle.Compact.NewBuilder(puzzle.Salt{}, defaultTreeWidth)}
	o.add(make([]byte, units*puzzle.OutputSize))
	if o.hashed().Units() != units || o.failures.Claimable != units || o.failures.hopeless() {
		t.Errorf("the counts are %+v", o.failures)
	}
}

func TestAHostKeepsItsModuleForARestartInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, module, dir := unseenModule(), unseenModule(), memdisk.New()
		saveModuleAs(t, dir, old, old)
		saveModuleAs(t, dir, module, module[1:])
		r := moduleRecord(t, module, 1)
		r.start(0, honest, onDisk(dir))
		r.wantPaid(r.settle(), 0, testScore)
		kept, _ := disk.ReadFile(dir, moduleFile(puzzle.ModuleKind(module)))
		if _, err := disk.ReadFile(dir, moduleFile(puzzle.ModuleKind(old))); err == nil || !slices.Equal(kept, module) {
			t.Errorf("the folder has %d of the module's %d bytes, and reading an old one gives %v", len(kept), len(module), err)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		module, dir := unseenModule(), memdisk.New()
		saveModuleAs(t, dir, module, module)
		r := moduleRecord(t, module, 1)
		r.start(0, honest, onDisk(dir), (&moduleSpy{lies: math.MaxInt32}).install)
		r.wantPaid(r.settle(), 0, testScore)
	})
}

func TestAHostKeepsAModuleThatWasCompiledBefore(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		module, dir, spy := unseenModule(), memdisk.New(), new(moduleSpy)
		r, name := moduleRecord(t, module, 1), moduleFile(puzzle.ModuleKind(module))
		r.start(0, honest, onDisk(dir), spy.install)
		r.until(sealed)
		if err := dir.Remove(name); err != nil {
			t.Fatal(err)
		}
		spy.asked.Store(0)
		for range 3 {
			r.wantPaid(r.settle(), 0, testScore)
		}
		if kept, _ := disk.ReadFile(dir, name); !slices.Equal(kept, module) || spy.asked.Load() != 1 {
			t.Errorf("the folder has %d of the module's %d bytes, after %d more requests", len(kept), len(module), spy.asked.Load())
		}
	})
}

func saveModuleAs(t *testing.T, dir disk.FS, named, content []byte) {
	if err := disk.WriteFile(dir, moduleFile(puzzle.ModuleKind(named)), content); err != nil {
		t.Fatal(err)
	}
}

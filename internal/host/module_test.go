package host

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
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
	synctest.Test(t, func(t *testing.T) {
		r := moduleRecord(t, wasmtest.Traps(), 1)
		h := r.start(0, Plan{Target: puzzle.MaxScore})
		if counts := r.settle().Summary().GetCounts(); counts.GetClaims() > 0 {
			t.Errorf("it claimed: %v", counts)
		}
		h.log.want(t, "the module fails on too many units")
	})
}

func TestHostWorksPastAFailedUnitAndKeepsItsBondIfThatIsSampled(t *testing.T) {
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
			if p := own.GetPayout(); own.GetClaim().GetScore() != testScore || p.GetBurnt() > 0 || p.GetSlotsDone() != p.GetSlotsOwed() {
				t.Errorf("host %d should have claimed, voted and kept its bond: %v", i, p)
			}
		}
		if counts := e.Summary().GetCounts(); counts.GetAbandoned() == 0 || counts.GetPassed() == 0 {
			t.Errorf("the epoch does not show both cases: %v", counts)
		}
	})
}

func TestOnlyUnitsAmongWhichFailuresAreRareAreClaimed(t *testing.T) {
	const sound = 63 * 10
	var f failures
	outputs := slices.Repeat([]byte{1}, sound*puzzle.OutputSize)
	for failed := range uint64(100) {
		f.count(outputs)
		if f.claimable != sound+min(failed, 10) || f.hopeless() != (failed > 75) {
			t.Fatalf("with %d failures it claims %d units, and hopeless is %t", failed, f.claimable, f.hopeless())
		}
		outputs = append(outputs, make([]byte, puzzle.OutputSize)...)
	}
}

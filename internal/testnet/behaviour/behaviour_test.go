package behaviour

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/testnet/scenario"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// checked is the vote that the tests' stand-in for an honest check gives.
const checked = 77

func check() (uint64, error) { return checked, nil }

func populate(t *testing.T, groups string) *scenario.Population {
	path := filepath.Join(t.TempDir(), "scenario.toml")
	text := "epochs = 2\nhosts = { count = 20, weights = \"equal\", mean_score = 1000 }\ngroup = [" + groups + "]"
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	return s.Populate()
}

func first(p *scenario.Population, b scenario.Behaviour) scenario.Host {
	for i := 0; ; i++ {
		if group(p.Host(i)) == b {
			return p.Host(i)
		}
	}
}

func planOf(p *scenario.Population, b scenario.Behaviour, epoch uint64) host.Plan {
	return NewDirector(p).Script(Player{Host: first(p, b)}).Plan(epoch)
}

func briefOf(h scenario.Host) *protocol.Brief {
	return protocol.NewBrief(3, protocol.Key(h.Key().Public().(ed25519.PublicKey)), h.Score, make([]byte, puzzle.Samples*puzzle.OutputSize))
}

func TestHostsAreHonestOutsideTheirEpochs(t *testing.T) {
	for b, keys := range map[scenario.Behaviour]string{
		scenario.Silent: "", scenario.Offline: "", scenario.Lazy: "", scenario.Collude: "", scenario.Rogue: "",
		scenario.Slow: `, check_delay = "1s"`, scenario.Inflate: ", factor = 2.0",
	} {
		p := populate(t, `{ behaviour = "`+string(b)+`", count = 1, epochs = [2]`+keys+" }")
		for epoch, want := range map[uint64]bool{1: true, 2: false} {
			plan := planOf(p, b, epoch)
			if honest := plan.Target == 1000 && !plan.SkipDuties && plan.Work == nil && plan.Vote == nil; honest != want {
				t.Errorf("%s in epoch %d has plan %+v", b, epoch, plan)
			}
		}
	}
}

func TestColludersBackCheatsAndTreatTheRestAsTold(t *testing.T) {
	for onHonest, want := range map[string]struct {
		choice uint64
		err    error
	}{"honest": {checked, nil}, "abstain": {0, host.ErrAbstain}, "invalid": {protocol.Accuse(3), nil}} {
		p := populate(t, `{ behaviour = "collude", count = 2, on_honest = "`+onHonest+`" },
			{ behaviour = "inflate", count = 1, factor = 2.0, epochs = [1] }, { behaviour = "fake", count = 1 }`)
		for _, b := range []scenario.Behaviour{scenario.Collude, scenario.Inflate, scenario.Fake} {
			if choice, err := planOf(p, scenario.Collude, 1).Vote(t.Context(), briefOf(first(p, b)), check); choice != protocol.ChoiceValid || err != nil {
				t.Errorf("%s, on %s: got %d, %v", onHonest, b, choice, err)
			}
		}
		for _, b := range []scenario.Behaviour{scenario.Honest, scenario.Inflate} {
			if choice, err := planOf(p, scenario.Collude, 2).Vote(t.Context(), briefOf(first(p, b)), check); choice != want.choice || !errors.Is(err, want.err) {
				t.Errorf("%s, on %s in epoch 2: got %d, %v", onHonest, b, choice, err)
			}
		}
	}
}

func TestEveryPrefixOfAnInflatedClaimIsPaddedAlike(t *testing.T) {
	plan := planOf(populate(t, `{ behaviour = "inflate", count = 1, factor = 1.25 }`), scenario.Inflate, 1)
	honest, err := puzzle.New(puzzle.KindChain, 1)
	if err != nil || plan.Target != 1250 {
		t.Fatalf("target %d, error %v", plan.Target, err)
	}
	work, done := plan.Work(honest), 0.0
	for i := range plan.Target {
		if work.Unit(puzzle.Job{}, i) == honest.Unit(puzzle.Job{}, i) {
			done++
		}
		if math.Abs(done-float64(i+1)/1.25) >= 1 {
			t.Fatalf("%g of the first %d units are real", done, i+1)
		}
	}
}

func TestASlowHostChecksOneClaimAtATime(t *testing.T) {
	p := populate(t, `{ behaviour = "slow", count = 1, check_delay = "50ms" }`)
	synctest.Test(t, func(t *testing.T) {
		vote, began := planOf(p, scenario.Slow, 1).Vote, time.Now()
		var votes sync.WaitGroup
		for range 4 {
			votes.Go(func() {
				if choice, err := vote(context.Background(), nil, check); choice != checked || err != nil {
					t.Errorf("got %d, %v", choice, err)
				}
			})
		}
		votes.Wait()
		if took := time.Since(began); took != 200*time.Millisecond {
			t.Errorf("four checks took %v of virtual time", took)
		}
	})
}

package scenario

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"kestrelgrid.example/assay/protocol"
)

const skewed = "swarms = 7\nepochs = 2\n[hosts]\ncount = 2000\nweights = 'lognormal:1.5'\n"

func TestWeightsHaveTheMeanAndTheFloor(t *testing.T) {
	for _, shape := range []string{"equal", "zipf:1.1", "zipf:10", "lognormal:1.5", "lognormal:10", "pareto:1.3", "pareto:0.1"} {
		p := mustParse(t, "[hosts]\ncount = 3000\nmean_score = 1000\nweights = '"+shape+"'").Populate()
		if mean := float64(p.total) / 3000; math.Abs(mean-1000) > 0.5 || slices.Min(p.weights) < 256 {
			t.Errorf("%s: mean %.1f, least %d", shape, mean, slices.Min(p.weights))
		}
	}
}

func TestSeedAloneDecidesThePopulation(t *testing.T) {
	text := skewed + group("behaviour = 'lazy'", "count = 50")
	a, b, other := mustParse(t, text).Populate(), mustParse(t, text).Populate(), mustParse(t, "seed = 1\n"+text).Populate()
	if !reflect.DeepEqual(a.HostsOf(3), b.HostsOf(3)) || !a.Host(9).Key().Equal(b.Host(9).Key()) {
		t.Error("one seed gave two populations")
	}
	if slices.Equal(a.weights, other.weights) || a.Host(9).Key().Equal(other.Host(9).Key()) {
		t.Error("two seeds gave one population")
	}
}

func TestGroupsAreFilledInOrder(t *testing.T) {
	p := mustParse(t, skewed+
		group("behaviour = 'slow'", "count = 3", "pick = 'heaviest'", "check_delay = '1ms'")+
		group("behaviour = 'silent'", "weight_share = 0.3", "epochs = [2]")+
		group("behaviour = 'lazy'", "count = 4", "pick = 'lightest'")).Populate()
	weights := map[Behaviour][]uint64{}
	var silent float64
	for i := range p.Len() {
		h := p.Host(i)
		weights[h.Behaviour(2)] = append(weights[h.Behaviour(2)], h.Weight)
		if h.Behaviour(2) == Silent && h.Behaviour(1) == Honest {
			silent += float64(h.Weight) / float64(p.total)
		}
	}
	if silent < 0.3 || silent > 0.305 {
		t.Errorf("%.4f of the weight is silent in epoch 2 alone", silent)
	}
	if slow := weights[Slow]; len(slow) != 3 || slices.Min(slow) < slices.Max(slices.Concat(weights[Silent], weights[Honest])) {
		t.Errorf("the slow hosts weigh %v", slow)
	}
	if lazy := weights[Lazy]; len(lazy) != 4 || slices.Max(lazy) > slices.Min(weights[Honest]) {
		t.Errorf("the lazy hosts weigh %v", lazy)
	}
}

func TestEveryIdentityRunsInOneProcess(t *testing.T) {
	for swarms, want := range map[string]int{"0": 12, "4": 4} {
		p := mustParse(t, "swarms = "+swarms+"\n"+tenHosts+group("behaviour = 'fake'", "count = 6000")).Populate()
		names := map[string]bool{}
		for process := range p.Processes() {
			for _, h := range p.HostsOf(process) {
				if names[h.Name] || h.Process != process {
					t.Fatalf("%+v turned up in process %d", h, process)
				}
				names[h.Name] = true
			}
		}
		if p.Processes() != want || len(names) != 6010 {
			t.Errorf("swarms = %s: %d identities in %d processes", swarms, len(names), p.Processes())
		}
	}
}

func TestOnlyFundedIdentitiesCanStakeInEveryEpoch(t *testing.T) {
	s := mustParse(t, "epochs = 3\n"+tenHosts+group("behaviour = 'inflate'", "count = 10", "factor = 2.0")+
		group("behaviour = 'fake'", "count = 5", "funded = false")+group("behaviour = 'fake'", "count = 2", "score = 8192"))
	accounts := s.Populate().Accounts()
	if len(accounts) != 12 {
		t.Fatalf("%d accounts", len(accounts))
	}
	for _, a := range accounts {
		if a.GetBalance() != 4*protocol.Stake(s.Params(), 8192) {
			t.Errorf("%s has %d", a.GetName(), a.GetBalance())
		}
	}
}

package checks

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

// The twin looks at every claim in every survey.
func TestGlancesChangeNoJob(t *testing.T) {
	testmode.Full(t)
	const hosts, fakes, keepers = 60, 2, 3
	play := func(t *testing.T, voters int, glances bool) []run {
		w := newWorld(t, keepers, equalWeights(hosts), fakes)
		w.open(w.Hosts[:hosts/2])
		w.at(150*ms, func() { w.open(w.Hosts[hosts/2:]) })
		w.vote(w.Hosts[:voters], protocol.FirstRound, 50*ms, 600*ms)
		for w.now < 3000*ms {
			w.step()
			if !glances {
				w.forgetLooks()
			}
		}
		return w.ran
	}
	for _, voters := range []int{hosts, hosts * 9 / 10, hosts * 2 / 3} {
		t.Run(fmt.Sprint(voters, " vote"), func(t *testing.T) {
			got, want := play(t, voters, true), play(t, voters, false)
			if len(want) <= 2*hosts || !slices.Equal(got, want) {
				t.Errorf("keepers ran %d tasks, and their twins %d; want the same ones, and more than the spot checks", len(got), len(want))
			}
		})
	}
}

func TestGlancesAtCalledClaimsChangeNoJob(t *testing.T) {
	const hosts = 100
	play := func(glances bool) []run {
		w := afterTheFirstCall(t, hosts, hosts, 4*ms)
		w.vote(w.Hosts[hosts/4:], protocol.SecondRound, w.now+200*ms, w.now+500*ms)
		for w.counts().GetAccepted() < hosts && w.now < 5*time.Second {
			w.step()
			if !glances {
				w.forgetLooks()
			}
		}
		return w.ran
	}
	if got, want := play(true), play(false); !slices.Equal(got, want) {
		t.Errorf("keepers ran %d tasks, and their twins %d; want the same ones", len(got), len(want))
	}
}

// forgetLooks has the next surveys look at every claim.
func (w *world) forgetLooks() {
	for _, k := range w.keepers {
		for i := range k.classes[0].epoch.claims {
			k.classes[0].epoch.claims[i].nothingDue = false
		}
	}
}

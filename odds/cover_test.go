package odds

import (
	"math"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/vote"
)

// The estimate shares no arithmetic with the ring, and counts cover as keepers do.
func TestRingAgreesWithDrawnCommittees(t *testing.T) {
	for _, c := range []struct{ done, attacker float64 }{{0.99, 0.499}, {0.9, 0.3}, {0.9, 0.5}, {0.96, 0.71}, {0.5, 0.97}} {
		drawn, exact := estimate(c.done, c.attacker, committee.Slots), Accepted(c.done, c.attacker)
		if drawn == nil || math.Abs(drawn.Chance-exact) > 4*drawn.StandardError {
			t.Errorf("%+v: the ring gives %g, and drawing %+v", c, exact, drawn)
		}
	}
}

func TestASecondCommitteeAddsNoMoreThanItsBound(t *testing.T) {
	testmode.Full(t)
	for _, c := range []struct{ done, attacker float64 }{{0.99, 0.499}, {0.9, 0.5}, {0.95, 0.6}} {
		drawn := EstimateWithSecond(c.done, c.attacker)
		first, bound := Accepted(c.done, c.attacker), AcceptedWithSecond(c.done, c.attacker)
		if drawn == nil || drawn.Chance < first || drawn.Chance > bound {
			t.Errorf("%+v: drawing gives %+v, outside %g to %g", c, drawn, first, bound)
		}
	}
}

func TestTenPercentOfPaddingStaysUnderThePublishedChance(t *testing.T) {
	drawn := EstimateWithSecond(1/1.1, 0.5)
	if drawn == nil || drawn.Chance+4*drawn.StandardError > 3.4e-5 {
		t.Fatalf("got %+v", drawn)
	}
}

func TestThirteenPercentOfPaddingStaysUnderThePublishedChanceWithALyingKeeper(t *testing.T) {
	const done, attacker = 1 / 1.13, 0.5
	first, withSecond := AcceptedWithLiar(done, attacker, 5)
	if first <= Accepted(done, attacker) || withSecond < first || withSecond > 3e-5 {
		t.Fatalf("got %g, and %g with a second committee", first, withSecond)
	}
}

func TestALyingKeeperFreesItsLargestStripe(t *testing.T) {
	for _, c := range []struct {
		attacker float64
		keepers  int
		want     float64
	}{{0, 5, 0x1p-102}, {1e-30, 5, 0x1p-102}, {0, 3, 0x1p-85}, {0, 1, 1}, {1, 2, 0.5}} {
		if got, _ := AcceptedWithLiar(0.5, c.attacker, c.keepers); math.Abs(got-c.want) > c.want*1e-9 {
			t.Errorf("%+v: got %g", c, got)
		}
	}
}

func TestChancesTooSmallToSampleGiveNoEstimate(t *testing.T) {
	testmode.Full(t)
	for _, done := range []float64{0, 0.5} {
		if drawn := EstimateWithSecond(done, 0.5); drawn != nil {
			t.Errorf("%v of the work: got %+v", done, drawn)
		}
	}
}

func TestExtremesOfWorkAndWeight(t *testing.T) {
	for _, c := range []struct{ done, attacker, want float64 }{
		{0, 1, 0}, {0, 0.5, 0}, {1, 0.5, 1}, {1, 0, 1},
		{0.5, 1, 0.25}, // only the keepers' two samples are left
		{0.5, 0, 0x1p-128}, {0.5, 1e-30, 0x1p-128},
	} {
		for _, got := range []float64{Accepted(c.done, c.attacker), AcceptedWithSecond(c.done, c.attacker)} {
			if !(math.Abs(got-c.want) <= c.want*1e-9) {
				t.Errorf("%+v: got %g", c, got)
			}
		}
	}
}

func TestKeepersSamplesRiseWithSilence(t *testing.T) {
	for silent, want := range map[float64][2]float64{0: {2, 2}, 0.05: {3, 2}, 0.1: {9, 2}, 0.2: {35, 2}, 0.3: {70, 10}, 1: {128, 128}} {
		alone, withSecond := KeeperSamples(silent)
		if got := [2]float64{math.Round(alone), math.Round(withSecond)}; got != want {
			t.Errorf("%v silent: got %v, want %v", silent, got, want)
		}
	}
}

func TestAttackerAndSilenceMustFitTheWholeWeight(t *testing.T) {
	s := DefaultSetting()
	for percent := range 101 {
		s.Attacker, s.Silent = float64(percent)/100, float64(100-percent)/100
		if err := s.check(); err != nil {
			t.Error(err)
		}
	}
	s.Attacker, s.Silent = 0.71, 0.3
	if _, err := Compute(s); err == nil {
		t.Error("101% of the weight was accepted")
	}
}

// The stated odds are computed for the first two samples.
func TestAModulesSpotSamplesGiveNoWorseOdds(t *testing.T) {
	testmode.Full(t)
	const attacker, done, keepers, rounding = 0.5, 1 / 1.1, 6, 1 + 1e-9
	open := passesSecond(done, attacker)
	if got := roundTheRing(attacker, done, open, vote.UnbondedSpot(), vote.Samples{}); got > rounding*AcceptedWithSecond(done, attacker) {
		t.Errorf("with no liar, 10%% of padding passes with chance %g", got)
	}
	_, stated := AcceptedWithLiar(done, attacker, keepers)
	for place := range keepers {
		if got := roundTheRing(attacker, done, open, vote.UnbondedSpot(), vote.Stripe(0, place, keepers)); got > rounding*stated {
			t.Errorf("with a liar in place %d it passes with chance %g, not %g", place, got, stated)
		}
	}
}

package explorer

import (
	"slices"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestTimingRanksVerdictsAndLeavesOutResolutions(t *testing.T) {
	var facts []fact
	for i := range int64(200) {
		facts = append(facts, fact{Outcome: pb.Outcome_OUTCOME_PASSED, AfterMs: 10 * (i + 1)})
	}
	got := timingOf(append(facts, fact{Outcome: pb.Outcome_OUTCOME_UPHELD, AfterMs: 9000}))
	if got.MedianMs != 1000 || got.P99Ms != 1980 || got.LastMs != 2000 {
		t.Errorf("median %d, 99%% %d, last %d", got.MedianMs, got.P99Ms, got.LastMs)
	}
	if want := []string{"0 ms", "600 ms", "1.2 s", "1.8 s", "2.4 s"}; !slices.Equal(got.Chart.Ticks, want) {
		t.Errorf("the ticks are %q", got.Chart.Ticks)
	}
	if first := got.Chart.Bars[0]; first.Title != "0 ms to 100 ms: 9 passed" || first.Height != 90 {
		t.Errorf("the first bar is %+v", first)
	}
}

func TestTurnoutIsByWeightNotByHost(t *testing.T) {
	members := []member{{Weight: 300, Slots: 9}}
	for range 700 {
		members = append(members, member{Weight: 1, Slots: 2, Voted: 2})
	}
	area := map[string]float64{}
	for _, b := range turnoutChart(&pb.Epoch{Seal: &pb.Seal{TotalWeight: 1000}}, members).Bars {
		area[b.Class] += b.Height / turnoutColumns
	}
	if area["waiting"] != 30 || area["voted"] != 70 {
		t.Errorf("one silent host with 30%% of the weight is drawn as %v", area)
	}
}

func TestOneFailureAmongManyClaimsCanBeSeen(t *testing.T) {
	claims := make([]standing, 100_001)
	for i := range claims {
		claims[i].Verdict.Outcome = pb.Outcome_OUTCOME_PASSED
	}
	claims[5000].Verdict.Outcome = pb.Outcome_OUTCOME_FAILED
	bars := claimChart(claims).Bars
	at := slices.IndexFunc(bars, func(b bar) bool { return b.Class == "failed" })
	if len(bars) != claimColumns+1 || at < 0 || bars[at].Height < 1 || bars[at].Y < 0 {
		t.Errorf("the chart is %+v", bars)
	}
}

func TestPercentNeverRoundsToNoneOrAll(t *testing.T) {
	for part, want := range map[int]string{0: "0%", 1: "<0.1%", 50_000: "50%", 12_345: "12.3%", 99_999: ">99.9%", 100_000: "100%"} {
		if got := percent(part, 100_000); got != want {
			t.Errorf("%d of 100,000 is %s, not %s", part, got, want)
		}
	}
}

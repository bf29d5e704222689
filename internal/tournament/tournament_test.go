package tournament_test

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/tournament"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var full = flag.Bool("full", false, "play at full size")

// sized returns the first value, or with -full the second.
func sized[T any](quick, whole T) T {
	if *full {
		return whole
	}
	return quick
}

var shares = []float64{0.33, 0.45, 0.499}

// table collects one row from each parallel subtest, and logs them in order once all are done.
func table(t *testing.T, header string, n int) []string {
	rows := make([]string, n)
	t.Cleanup(func() { t.Logf("\n%s\n%s", header, strings.Join(rows, "\n")) })
	return rows
}

func percent(part, whole int64) float64 { return 100 * float64(part) / float64(whole) }

// wantCount fails unless a count of rare events is within four standard deviations of its mean.
func wantCount(t *testing.T, what string, got int, mean float64) {
	t.Helper()
	if math.Abs(float64(got)-mean) > 4*math.Sqrt(mean)+1 {
		t.Errorf("%s: %d, where the odds give %.1f", what, got, mean)
	}
}

func strategy(t *testing.T, name string) tournament.Strategy {
	t.Helper()
	all := tournament.Strategies()
	i := slices.IndexFunc(all, func(s tournament.Strategy) bool { return s.Name == name })
	if i < 0 {
		t.Fatalf("no strategy is named %q", name)
	}
	return all[i]
}

func TestNoStrategyEarnsMoreThanHonestPlay(t *testing.T) {
	for _, share := range shares {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			setting, all := tournament.Setting{Share: share, Epochs: sized(4, 1000)}, tournament.Strategies()
			honest := tournament.Play(t, all[0], setting)
			rows := table(t, "| strategy | earns % | others earn % | peak weight % | checks % | padded paid | expected | displaced | keepers' samples % | delay % of escalation |", len(all))
			for i, s := range all {
				t.Run(s.Name, func(t *testing.T) {
					t.Parallel()
					r := tournament.Play(t, s, setting)
					if r.Cartel > honest.Cartel {
						t.Errorf("it earns %d, and honest play %d", r.Cartel, honest.Cartel)
					}
					if r.Displaced > 0 && !s.Crowded {
						t.Errorf("%d honest claims were displaced", r.Displaced)
					}
					if r.Padded > 0 && s.OnOwn == nil {
						wantCount(t, "padded claims paid", r.Padded, r.PaddedExpected)
					}
					rows[i] = fmt.Sprintf("| %s | %.1f | %.1f | %.1f | %.0f | %d | %.1f | %d | %.0f | %.0f |", s.Name,
						percent(r.Cartel, honest.Cartel), percent(r.Others, honest.Others), 100*r.PeakShare, percent(int64(r.Checks), int64(honest.Checks)),
						r.Padded, r.PaddedExpected, r.Displaced, percent(int64(r.KeeperSamples), int64(honest.KeeperSamples)), percent(r.DelayMs, int64(setting.Epochs)*60_000))
				})
			}
		})
	}
}

func TestACartelThatAbstainsGainsNoWeightShareOver50Epochs(t *testing.T) {
	for _, share := range shares {
		r := tournament.Play(t, strategy(t, "abstaining on all others"), tournament.Setting{Share: share, Epochs: 50})
		if math.Abs(r.PeakShare-share) > 1e-9 {
			t.Errorf("from %v of the weight it reached %v", share, r.PeakShare)
		}
	}
}

// The strategies that only a fee or a bond makes worse than honest play, or than doing nothing.
func TestWhatEachFeeAndBondDeters(t *testing.T) {
	names := []string{"honest", "dust claims", "displacing newcomers with dust", "displacing newcomers with fakes", "fakes, all opened and backed", "padding 1%", "lazy, with bait", "rotating keys, accusing"}
	type stakes struct{ fee, fixed, perUnit uint64 }
	none := stakes{0, 1, 0}
	tried := sized([]stakes{none}, []stakes{none, {100, 10_000, 20}, {1500, 10_000, 20}, {2500, 10_000, 20}, {1500, 1, 20}, {1500, 100_000, 20}, {1500, 10_000, 0}, {1500, 10_000, 10}, {1500, 10_000, 40}})
	rows := table(t, "| fee | bond_fixed | bond_per_unit | "+strings.Join(names, " | ")+" |", len(tried))
	for i, s := range tried {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			t.Parallel()
			setting := tournament.Setting{Share: 0.499, Epochs: sized(4, 100), Tune: func(p *pb.Params) { p.Fee, p.BondFixed, p.BondPerUnit = s.fee, s.fixed, s.perUnit }}
			rows[i] = fmt.Sprintf("| %d | %d | %d |", s.fee, s.fixed, s.perUnit)
			var honest int64
			for _, name := range names {
				earned := tournament.Play(t, strategy(t, name), setting).Cartel
				if name == "honest" {
					honest = earned
				}
				if earned > honest {
					t.Errorf("%s earns %d, and honest play %d", name, earned, honest)
				}
				rows[i] += fmt.Sprintf(" %.1f |", percent(earned, honest))
			}
		})
	}
}

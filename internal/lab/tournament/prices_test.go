package tournament_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/lab/tournament"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	productionHosts = 4000
	lateDust        = "dust, opened at the last moment"
)

func seconds(ms int64) int64 { return (ms + 999) / 1000 }

func TestNoStrategyPushesSettlementPastThePeriodAt4000Hosts(t *testing.T) {
	t.Parallel()
	all := sized([]tournament.Strategy{strategy(t, lateDust)}, tournament.Strategies())
	rows := table(t, "| strategy | claims | keepers' samples an epoch | longest epoch, s |", len(all))
	for i, s := range all {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			// A strategy that changes from epoch to epoch is played until its flood has come.
			setting := tournament.Setting{Hosts: productionHosts, Share: half, Epochs: 1}
			if s.Split != tournament.Dust && s.Fakes.Score == 0 {
				setting.Epochs = 4
			}
			r := tournament.Play(t, s, setting)
			if period := protocol.PeriodMs(protocol.DefaultParams()); r.LongestMs > period {
				t.Errorf("an epoch took %d ms, and the period is %d", r.LongestMs, period)
			}
			samples := r.KeeperSamples / uint64(setting.Epochs)
			rows[i] = fmt.Sprintf("| %s | %d | %d | %d |", s.Name, r.Claims, samples, seconds(r.LongestMs))
		})
	}
}

// Dust that is opened at the last moment leaves keepers half the escalation window for all its samples.
// Dust that is opened at the midpoint leaves honest validators half the validation window.
func TestALowerMinimumScoreLetsDustOverrunThePeriod(t *testing.T) {
	t.Parallel()
	// The quick form has a hundredth of the hosts, and keepers that are as much slower.
	hosts, defaults := sized(productionHosts/100, productionHosts), protocol.DefaultParams()
	sampleTimes := sized([]time.Duration{100 * tournament.DefaultSampleTime}, []time.Duration{
		tournament.DefaultSampleTime, 830 * time.Microsecond, 2150 * time.Microsecond, 5300 * time.Microsecond,
	})
	minScores := sized([]uint64{1 << 15, 1 << 16}, []uint64{1 << 14, 1 << 15, 1 << 16, 1 << 17})
	header := fmt.Sprintf("| min_score | claims | longest epoch, s, at %v a sample | others earn %% |", sampleTimes)
	rows := table(t, header, len(minScores))
	for i, minScore := range minScores {
		t.Run(fmt.Sprint(minScore), func(t *testing.T) {
			t.Parallel()
			setting := tournament.Setting{Hosts: hosts, Share: half, Epochs: 1}
			setting.Tune = func(p *pb.Params) { p.MinScore = minScore }
			honest := tournament.Play(t, tournament.Strategy{}, setting)
			r := tournament.Play(t, strategy(t, "dust, opened at the midpoint, abstaining"), setting)
			var longest []int64
			for _, setting.SampleTime = range sampleTimes {
				longest = append(longest, seconds(tournament.Play(t, strategy(t, lateDust), setting).LongestMs))
			}
			overruns := longest[0] > seconds(protocol.PeriodMs(defaults))
			if overruns != (minScore < defaults.GetMinScore()) {
				t.Errorf("an epoch took %d s", longest[0])
			}
			if minScore >= defaults.GetMinScore() && r.Others.Net != honest.Others.Net {
				t.Errorf("honest hosts earn %d beside dust, and %d without", r.Others.Net, honest.Others.Net)
			}
			others := percent(r.Others.Net, honest.Others.Net)
			rows[i] = fmt.Sprintf("| %d | %d | %d | %.1f |", minScore, r.Claims, longest, others)
		})
	}
}

// These strategies are made worse than honest play, or than doing nothing, only by a fee or a bond.
func TestWhatEachFeeAndBondDeters(t *testing.T) {
	t.Parallel()
	names := []string{
		"dust", "huge fakes in every place, unopened", "fakes, opened and backed", "padding 1%",
		"padding 1%, as dust, only the lucky opened", "lazy, with bait",
	}
	type stakes struct{ fee, fixed, perUnit uint64 }
	none := stakes{0, 1, 0}
	tried := sized([]stakes{none}, []stakes{
		none, {1500, 10_000, 20}, {4000, 10_000, 20}, {16_000, 10_000, 20}, {64_000, 10_000, 20}, {164_000, 10_000, 20},
		{16_000, 1, 20}, {16_000, 10_000, 0}, {16_000, 10_000, 10}, {16_000, 10_000, 40},
	})
	rows := table(t, "| fee | bond_fixed | bond_per_unit | "+strings.Join(names, " | ")+" |", len(tried))
	for i, s := range tried {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			t.Parallel()
			setting := small(half)
			// With no fee, pooling machines whose speeds vary would be an honest gain.
			setting.Epochs, setting.Steady = sized(3, 30), true
			setting.Tune = func(p *pb.Params) { p.Fee, p.BondFixed, p.BondPerUnit = s.fee, s.fixed, s.perUnit }
			honest := tournament.Play(t, tournament.Strategy{}, setting).Cartel.Net
			rows[i] = fmt.Sprintf("| %d | %d | %d |", s.fee, s.fixed, s.perUnit)
			for _, name := range names {
				earned := tournament.Play(t, strategy(t, name), setting).Cartel.Net
				if earned > honest {
					t.Errorf("%s earns %d, and honest play %d", name, earned, honest)
				}
				rows[i] += fmt.Sprintf(" %.1f |", percent(earned, honest))
			}
		})
	}
}

package tournament_test

import (
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/lab/tournament"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	productionHosts = 4000
	lateDust        = "dust, opened at the last moment"
)

func seconds(ms int64) int64 { return (ms + 999) / 1000 }

func TestNoStrategyPushesSettlementPastThePeriodAt4000Hosts(t *testing.T) {
	testmode.Full(t)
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

// These strategies are made worse than honest play, or than doing nothing, only by a fee or a bond.
func TestWhatEachFeeAndBondDeters(t *testing.T) {
	testmode.Full(t)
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

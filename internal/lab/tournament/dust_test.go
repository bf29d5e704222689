package tournament_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/lab/tournament"
	"kestrelgrid.example/assay/internal/operator/puzzlecheck"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

const (
	// The market's module takes a millisecond a unit, and 25 in two engines. Its hosts have 800,000 cores.
	unitSeconds, bondedSeconds = 0.001, 0.025
	marketCores                = 800_000
)

// advised returns the settings that `assay puzzle check` advises. Every host has one core, which makes the most claims.
// A few stand for all, with a list that is as much shorter and keepers that are as much slower.
func advised(work time.Duration, hosts int) tournament.Setting {
	advice := puzzlecheck.Advise(puzzlecheck.Timing{Seconds: unitSeconds}, bondedSeconds, nil, puzzlecheck.Options{Work: work, NetworkCores: marketCores})
	scale := marketCores / hosts
	return tournament.Setting{
		Hosts: hosts, Share: half, Epochs: 2, Steady: true, Score: float64(advice.CoreScore), KeeperCores: int(advice.KeeperCores),
		SampleTime: time.Duration(float64(scale) * vote.MeanSample(unitSeconds, bondedSeconds) * float64(time.Second)),
		Tune: func(p *pb.Params) {
			p.WorkMs, p.MinScore, p.MaxClaims, p.Fee = work.Milliseconds(), advice.MinScore, advice.MaxClaims/uint32(scale), advice.Fee
		},
	}
}

func periodMs(work time.Duration) int64 {
	params := protocol.DefaultParams()
	params.WorkMs = work.Milliseconds()
	return protocol.PeriodMs(params)
}

func TestWithTheAdvisedSettingsNoCartelMakesAnEpochLateOrGains(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	var all []tournament.Strategy
	for _, s := range tournament.Strategies() {
		if *full || strings.HasPrefix(s.Name, "dust") && s.OpensAt != tournament.AtSeed {
			all = append(all, s)
		}
	}
	for _, work := range []time.Duration{10 * time.Minute, time.Minute} {
		t.Run(fmt.Sprint(work), func(t *testing.T) {
			setting := advised(work, sized(80, 400))
			setting.Epochs = sized(2, 6)
			honestPlay := &baselines{setting: setting}
			rows := table(t, "| strategy | earns % | others earn % | displaced | longest epoch, s |", len(all))
			for i, s := range all {
				t.Run(s.Name, func(t *testing.T) {
					t.Parallel()
					r, honest := tournament.Play(t, s, setting), honestPlay.under(t, s.Events)
					if r.LongestMs > periodMs(work) {
						t.Errorf("an epoch took %d ms, and the period is %d", r.LongestMs, periodMs(work))
					}
					checkGain(t, s, r, honest)
					if s.Flood.From == tournament.Nothing && !s.Fakes.InEveryPlace && s.Bug != tournament.ValidatorsBug {
						checkHarm(t, r, honest)
					}
					rows[i] = fmt.Sprintf("| %s | %.1f | %.1f | %d | %d |", s.Name,
						percent(r.Cartel.Net, honest.Cartel.Net), percent(r.Others.Net, honest.Others.Net), r.Displaced, seconds(r.LongestMs))
				})
			}
		})
	}
}

// These are a hundredth of the hosts, with keepers that are as much slower.
func TestWithTheDefaultSettingsDustMakesNoEpochLateAndCostsNobody(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	defaults := protocol.DefaultParams()
	setting := tournament.Setting{Hosts: productionHosts / 100, Share: half, Epochs: 1}
	setting.Tune = func(p *pb.Params) { p.MinScore = defaults.GetMinScore() }
	honest, r := tournament.Play(t, tournament.Strategy{}, setting), tournament.Play(t, strategy(t, "dust, opened at the midpoint, abstaining"), setting)
	if r.Others.Net != honest.Others.Net {
		t.Errorf("honest hosts earn %d beside dust, and %d without", r.Others.Net, honest.Others.Net)
	}
	setting.SampleTime = 100 * tournament.DefaultSampleTime
	if longestMs := tournament.Play(t, strategy(t, lateDust), setting).LongestMs; longestMs > protocol.PeriodMs(defaults) {
		t.Errorf("an epoch took %d ms", longestMs)
	}
}

// This is why the advice names the keepers' cores.
func TestWithSmallerKeepersDustMakesAnEpochLateButCostsNoHostItsPay(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const work = 10 * time.Minute
	setting := advised(work, sized(80, 400))
	setting.KeeperCores = 8
	honest, r := tournament.Play(t, tournament.Strategy{}, setting), tournament.Play(t, strategy(t, "dust, opened at the last moment, abstaining"), setting)
	t.Logf("an epoch takes %d s, and with honest play %d s", seconds(r.LongestMs), seconds(honest.LongestMs))
	if r.LongestMs <= periodMs(work) {
		t.Error("the advice asks for more cores than are needed")
	}
	checkHarm(t, r, honest)
}

func TestDustDisplacesNoOneCoreNewcomer(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	setting := advised(10*time.Minute, 80)
	// Machines change their owners, and so their keys.
	setting.Steady, setting.Epochs = false, 9
	if r := tournament.Play(t, strategy(t, "dust"), setting); r.Displaced > 0 || r.Claims < 95 {
		t.Errorf("%d claims displaced %d honest ones", r.Claims, r.Displaced)
	}
}

package tournament_test

import (
	"flag"
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/lab/tournament"
	"kestrelgrid.example/assay/internal/support/testmode"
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

const half = 0.499

var shares = []float64{0.33, 0.45, half}

// table collects one row from each parallel subtest, and logs them in order once all are done.
func table(t *testing.T, header string, n int) []string {
	rows := make([]string, n)
	t.Cleanup(func() { t.Logf("\n%s\n%s", header, strings.Join(rows, "\n")) })
	return rows
}

func percent[T int | int64 | uint64](part, whole T) float64 {
	return 100 * float64(part) / float64(whole)
}

// wantCount fails unless a count of rare events is within four standard deviations of its mean.
func wantCount(t *testing.T, what string, got int, mean float64) {
	t.Helper()
	if math.Abs(float64(got)-mean) > 4*math.Sqrt(mean)+1 {
		t.Errorf("%s: %d, where the odds give %.1f", what, got, mean)
	}
}

func strategy(t *testing.T, name string) tournament.Strategy {
	t.Helper()
	for _, s := range tournament.Strategies() {
		if s.Name == name {
			return s
		}
	}
	t.Fatalf("no strategy is named %q", name)
	return tournament.Strategy{}
}

// small is a hundredth of the production network, or in the quick form less.
func small(share float64) tournament.Setting {
	return tournament.Setting{Hosts: sized(16, 40), Share: share, Epochs: sized(10, 100)}
}

// baselines plays honestly once under each kind of events.
type baselines struct {
	setting tournament.Setting
	results sync.Map
}

func (b *baselines) under(t *testing.T, events tournament.Events) tournament.Result {
	if r, ok := b.results.Load(events); ok {
		return r.(tournament.Result)
	}
	r := tournament.Play(t, tournament.Strategy{Events: events}, b.setting)
	b.results.Store(events, r)
	return r
}

func TestNoStrategyEarnsMoreThanHonestPlay(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const header = "| strategy | earns % | others earn % | peak weight % | slots voted % | padded paid | expected | " +
		"displaced | keepers' samples an epoch |"
	for _, share := range sized([]float64{0.33, half}, shares) {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			all, honestPlay := tournament.Strategies(), &baselines{setting: small(share)}
			rows := table(t, header, len(all))
			for i, s := range all {
				t.Run(s.Name, func(t *testing.T) {
					t.Parallel()
					r, honest := tournament.Play(t, s, small(share)), honestPlay.under(t, s.Events)
					checkEarnings(t, s, r, honest)
					if s.Flood.From == tournament.Nothing && !s.Fakes.InEveryPlace {
						checkHarm(t, r, honest)
					}
					rows[i] = row(s, r, honest)
				})
			}
		})
	}
}

func row(s tournament.Strategy, r, honest tournament.Result) string {
	return fmt.Sprintf("| %s | %.2f | %.2f | %.1f | %.0f | %d | %.1f | %d | %d |",
		s.Name, percent(r.Cartel.Net, honest.Cartel.Net), percent(r.Others.Net, honest.Others.Net), 100*r.PeakShare,
		percent(r.Cartel.Slots, honest.Cartel.Slots), r.Padded, r.PaddedExpected, r.Displaced, r.KeeperSamples/uint64(len(r.Epochs)))
}

func checkEarnings(t *testing.T, s tournament.Strategy, r, honest tournament.Result) {
	t.Helper()
	// Fees take 0.16% of its work's worth, and speeds that vary a tenth of a percent.
	if share := percent(honest.Cartel.Net, honest.Cartel.Worth); share < 99.5 {
		t.Errorf("honest play gets %.2f%% of its work's worth, so it is too easy to beat", share)
	}
	checkGain(t, s, r, honest)
}

func checkGain(t *testing.T, s tournament.Strategy, r, honest tournament.Result) {
	t.Helper()
	most := map[tournament.Outcome]int64{
		tournament.Loses: honest.Cartel.Net - 1, tournament.Ties: honest.Cartel.Net, tournament.Gains: r.Cartel.Worth,
	}[s.Expect]
	if r.Cartel.Net > most {
		t.Errorf("it earns %d, and honest play %d", r.Cartel.Net, honest.Cartel.Net)
	}
	switch {
	case s.Bug == tournament.EveryonesBug && float64(r.Padded) <= r.PaddedExpected: // fewer pass once keepers have found it
	case s.PadPercent > 0 && !s.Colludes:
		wantCount(t, "padded claims paid", r.Padded, r.PaddedExpected)
	}
	if r.FalseCalls > 0 && s.Fakes.Score > 0 {
		t.Errorf("%d fakes got a second committee", r.FalseCalls)
	}
}

// The first settlement scales the weights by the pace of all that score, so the cartel's moves a little pay.
const leastOthersPercent = 99.9

func checkOthersPay(t *testing.T, r, honest tournament.Result) {
	t.Helper()
	if r.Displaced > 0 {
		t.Errorf("%d honest claims were displaced", r.Displaced)
	}
	if share := percent(r.Others.Net, honest.Others.Net); share < leastOthersPercent {
		t.Errorf("honest hosts get %.2f%% of what they get beside honest play", share)
	}
}

// checkHarm checks what a strategy that keeps nobody out does to honest hosts.
func checkHarm(t *testing.T, r, honest tournament.Result) {
	t.Helper()
	checkOthersPay(t, r, honest)
	// No machine counts twice. The 1% allows for padding that gets through, and for speeds that vary.
	if r.PeakShare > 1.01*honest.PeakShare {
		t.Errorf("it reaches %v of the weight, and honest play %v", r.PeakShare, honest.PeakShare)
	}
}

// These lie between the listed strategies, and have no rows of their own.
func TestNoVariantOfAStrategyEarnsMoreThanHonestPlay(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	timed := func(name string, at tournament.Moment) tournament.Strategy {
		s := strategy(t, name)
		s.VotesAt = at
		return s
	}
	setting := small(half)
	honest := tournament.Play(t, tournament.Strategy{}, setting)
	for name, s := range map[string]tournament.Strategy{
		"padding 2%":                    {PadPercent: 2},
		"padding 25%":                   {PadPercent: 25},
		"padding 50%":                   {PadPercent: 50},
		"padding 1%, as dust":           {PadPercent: 1, Split: tournament.Dust},
		"opening past the midpoint":     {OpensAt: tournament.PastMidpoint, Expect: tournament.Ties},
		"calling false at the deadline": timed("calling all others false", tournament.AtDeadline),
		"copying tags at once":          timed("copying tags", tournament.AtSeed),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := tournament.Play(t, s, setting)
			checkEarnings(t, s, r, honest)
			checkHarm(t, r, honest)
		})
	}
}

func TestDustThatOverfillsTheListDisplacesNoHonestHost(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	dust, setting := strategy(t, "dust"), small(half)
	honest := tournament.Play(t, tournament.Strategy{}, setting)
	// Speeds vary, so a fifth fewer places than the fullest epoch needs is too few in every epoch.
	places := tournament.Play(t, dust, setting).Claims * 4 / 5
	setting.Tune = func(p *pb.Params) { p.MaxClaims = uint32(places) }
	r := tournament.Play(t, dust, setting)
	if r.Claims != places || r.Displaced > 0 {
		t.Errorf("%d claims filled %d places, and %d honest ones were displaced", r.Claims, places, r.Displaced)
	}
	checkEarnings(t, dust, r, honest)
}

func TestACartelThatAbstainsGainsNoWeightShareOver50Epochs(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for _, share := range shares {
		setting := tournament.Setting{Hosts: 8, Share: share, Epochs: 50}
		r := tournament.Play(t, strategy(t, "abstaining on all others"), setting)
		if honest := tournament.Play(t, tournament.Strategy{}, setting); r.PeakShare != honest.PeakShare {
			t.Errorf("it reached %v of the weight, and by honest play %v", r.PeakShare, honest.PeakShare)
		}
	}
}

package tournament_test

import (
	"flag"
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/tournament"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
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
	return tournament.Setting{Hosts: sized(16, 40), Share: share, Epochs: sized(10, 100), Closing: sized(8, 24)}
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
	const header = "| strategy | earns % | left unpaid % | others earn % | left unpaid % | peak weight % | carried | " +
		"slots voted % | checks % | padded paid | expected | displaced | keepers' samples % |"
	for _, share := range shares {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			all, honestPlay := tournament.Strategies(), &baselines{setting: small(share)}
			rows := table(t, header, len(all))
			for i, s := range all {
				t.Run(s.Name, func(t *testing.T) {
					t.Parallel()
					r, honest := tournament.Play(t, s, small(share)), honestPlay.under(t, s.Events)
					checkEarnings(t, s, small(share), r, honest)
					if s.Flood.From == tournament.Nothing && s.Fakes != tournament.HugeFakes {
						checkHarm(t, r, honest)
					}
					rows[i] = row(s, r, honest)
				})
			}
		})
	}
}

func row(s tournament.Strategy, r, honest tournament.Result) string {
	return fmt.Sprintf("| %s | %.2f | %.2f | %.2f | %.2f | %.1f | %d | %.0f | %.0f | %d | %.1f | %d | %.0f |",
		s.Name, percent(r.Cartel.Net, honest.Cartel.Net), percent(r.Cartel.Unpaid, honest.Cartel.Net),
		percent(r.Others.Net, honest.Others.Net), percent(r.Others.Unpaid, honest.Others.Net),
		100*r.PeakShare, r.Carried, percent(r.Cartel.Slots, honest.Cartel.Slots), percent(r.Checks, honest.Checks),
		r.Padded, r.PaddedExpected, r.Displaced, percent(r.KeeperSamples, honest.KeeperSamples))
}

func checkEarnings(t *testing.T, s tournament.Strategy, setting tournament.Setting, r, honest tournament.Result) {
	t.Helper()
	if unpaid := honest.Cartel.Unpaid + honest.Others.Unpaid; unpaid > 0 {
		t.Errorf("honest play leaves %d unpaid, so it is too easy to beat", unpaid)
	}
	most := honest.Cartel.Net
	switch {
	case s.Expect == tournament.Loses:
		most--
	case s.Expect == tournament.Gains && s.RaisesLast:
		most += most / 590 // one more second of work after 599, and no more fees
	case s.Expect == tournament.Gains:
		savedFees := setting.Epochs * int(float64(setting.Hosts)*setting.Share)
		most += int64(savedFees) * int64(protocol.DefaultParams().GetFee())
	}
	if r.Cartel.Net > most {
		t.Errorf("it earns %d, and honest play %d", r.Cartel.Net, honest.Cartel.Net)
	}
	if s.PadPercent > 0 && s.OnOwn == nil {
		wantCount(t, "padded claims paid", r.Padded, r.PaddedExpected)
	}
}

// checkHarm checks what a strategy that keeps nobody out does to honest hosts.
func checkHarm(t *testing.T, r, honest tournament.Result) {
	t.Helper()
	if r.Displaced > 0 {
		t.Errorf("%d honest claims were displaced", r.Displaced)
	}
	// Only a host that leaves before scores are the weights again is left with pay that it cannot collect.
	if r.Others.Net+r.Others.Unpaid != honest.Others.Net || r.Carried == 0 && r.Others.Unpaid > 0 {
		t.Errorf("honest hosts get %+v beside it, and %+v beside honest play", r.Others, honest.Others)
	}
	// No machine counts twice. The 1% allows for padding that gets through, and for weights of the first table.
	if percent(r.PeakWeight, honest.PeakWeight) > 101 {
		t.Errorf("it reaches a weight of %d, and honest play %d", r.PeakWeight, honest.PeakWeight)
	}
	// Only a blend, which holds back honest newcomers, may raise its share.
	if r.Carried == 0 && r.PeakShare > 1.01*honest.PeakShare {
		t.Errorf("it reaches %v of the weight, and honest play %v", r.PeakShare, honest.PeakShare)
	}
}

// These lie between the listed strategies, and have no rows of their own.
func TestNoVariantOfAStrategyEarnsMoreThanHonestPlay(t *testing.T) {
	t.Parallel()
	timed := func(name string, at tournament.Moment) tournament.Strategy {
		s := strategy(t, name)
		s.VotesAt = at
		return s
	}
	setting := small(half)
	honest := tournament.Play(t, tournament.Strategy{}, setting)
	for name, s := range map[string]tournament.Strategy{
		"padding 2%":                   {PadPercent: 2},
		"padding 25%":                  {PadPercent: 25},
		"padding 50%":                  {PadPercent: 50},
		"padding 1%, as dust":          {PadPercent: 1, Split: tournament.Dust},
		"opening past the midpoint":    {OpensAt: tournament.PastMidpoint, Expect: tournament.Ties},
		"accusing all at the deadline": timed("accusing all others", tournament.AtDeadline),
		"accusing one in 8 at once":    timed("accusing one in 8 at the deadline", tournament.AtSeed),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := tournament.Play(t, s, setting)
			checkEarnings(t, s, setting, r, honest)
			checkHarm(t, r, honest)
		})
	}
}

func TestDustThatOverfillsTheListDisplacesNoHonestHost(t *testing.T) {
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
	checkEarnings(t, dust, setting, r, honest)
}

// Blends hold back a newcomer's pay. Those that stay must get it once scores are the weights again.
func TestHonestHostsArePaidInFullAfterBlends(t *testing.T) {
	t.Parallel()
	setting := tournament.Setting{Hosts: 16, Share: half, Epochs: 7, Closing: 16}
	r := tournament.Play(t, strategy(t, "two sets of keys, serving"), setting)
	honest := tournament.Play(t, tournament.Strategy{}, setting)
	if r.Carried < setting.Epochs-1 || r.Others.Net != honest.Others.Net {
		t.Errorf("after %d blends they earned %d, and with none %d", r.Carried, r.Others.Net, honest.Others.Net)
	}
}

func TestACartelThatAbstainsGainsNoWeightShareOver50Epochs(t *testing.T) {
	t.Parallel()
	for _, share := range shares {
		setting := tournament.Setting{Hosts: 8, Share: share, Epochs: 50}
		r := tournament.Play(t, strategy(t, "abstaining on all others"), setting)
		if honest := tournament.Play(t, tournament.Strategy{}, setting); r.PeakShare != honest.PeakShare {
			t.Errorf("it reached %v of the weight, and by honest play %v", r.PeakShare, honest.PeakShare)
		}
	}
}

// A blend leaves those who are shut out four fifths of their weight. Speeds vary a little besides.
func TestOneFloodMovesTheTableAFifthOfTheWay(t *testing.T) {
	const kept, slack = 0.8, 1.03
	var floods []tournament.Strategy
	for _, s := range tournament.Strategies() {
		// In other units, nothing shows that an accepted score is too low. docs/security.md lists that risk.
		otherUnits := s.Flood.In.First == 1 || s.Events.CostDoublesIn > 0
		single := s.Flood.In.First > 0 && s.Flood.In.First == s.Flood.In.Last
		if single && (s.Flood.From != tournament.Raising || !otherUnits) {
			floods = append(floods, s)
		}
	}
	rows := table(t, "| flood | peak weight % from 1% | from 49.9% |", len(floods))
	for i, s := range floods {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			rows[i] = "| " + s.Name + " |"
			for _, share := range []float64{0.01, half} {
				setting := tournament.Setting{Hosts: sized(16, 400), Share: share, Epochs: s.Flood.In.Last + 1}
				peak := tournament.Play(t, s, setting).PeakShare
				if most := slack * share / (share + kept*(1-share)); peak > most {
					t.Errorf("from %v of the weight it reached %v", share, peak)
				}
				rows[i] += fmt.Sprintf(" %.2f |", 100*peak)
			}
		})
	}
}

package tournament_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/lab/tournament"
	"kestrelgrid.example/assay/internal/support/testmode"
)

var (
	onTheGrid  = tournament.Events{ShortWork: true}
	bySurprise = tournament.Events{ShortWork: true, Surprise: true}
)

// lurking returns the schedule of a machine that waits for the work at some times, and stays for any that it sees begin.
func lurking(waits func(o tournament.Outlook) bool) tournament.Schedule {
	return func(o tournament.Outlook) bool {
		o.Open, o.Overdue = o.Open-o.Worked, o.Overdue-o.Worked
		return !o.Sealed && waits(o)
	}
}

func onCall(start time.Duration) tournament.Schedule {
	return func(o tournament.Outlook) bool { return o.Working && o.Worked >= start }
}

var (
	whenDue         = lurking(func(o tournament.Outlook) bool { return o.Overdue.Abs() < 4*time.Minute })
	afterSettlement = lurking(func(o tournament.Outlook) bool { return o.Open <= 3*time.Minute })
	untilTheSeal    = lurking(func(tournament.Outlook) bool { return true })
)

func longMatch() tournament.Setting {
	return tournament.Setting{Hosts: 4, Share: 0.25, Epochs: sized(300, 5000), Steady: true}
}

// payAndUptime returns what a strategy's schedule earns, in percent of machines that always run, and how much of the time it runs.
func payAndUptime(t *testing.T, s tournament.Strategy, honestPlay *baselines) (pay, uptime float64) {
	r := tournament.Play(t, s, honestPlay.setting)
	pay = percent(r.Cartel.Net, honestPlay.under(t, onTheGrid).Cartel.Net)
	if s.Borrows > 0 {
		pay = (pay - 100) / s.Borrows
	}
	return pay, 100 * r.Up.Seconds() / r.Elapsed.Seconds()
}

func TestAMachineThatIsUpATenthOfTheTimeEarnsUnderAQuarter(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	all := []tournament.Strategy{
		{Name: "round the time when the epoch is due", Up: whenDue},
		{Name: "just after each settlement", Up: afterSettlement},
		{Name: "the same, stretching every epoch", Up: afterSettlement, OpensAt: tournament.AtAbandonment},
		{Name: "once the epoch is long overdue", Up: lurking(func(o tournament.Outlook) bool { return o.Overdue > 17*time.Minute })},
		{Name: "for one run of epochs in seven", Up: lurking(func(o tournament.Outlook) bool { return o.Epoch%300 < 45 })},
		{Name: "for one in five, stretching them", Up: lurking(func(o tournament.Outlook) bool { return o.Epoch%300 < 60 }), OpensAt: tournament.AtAbandonment},
		{Name: "for one second in ten", Up: func(o tournament.Outlook) bool { return o.Open/time.Second%10 == 0 }},
		{Name: "borrowed, just after each settlement", Up: afterSettlement, Borrows: 3},
	}
	rows, honestPlay := table(t, "| schedule | up % | pay % | pay at a tenth % |", len(all)), &baselines{setting: longMatch()}
	honestPlay.under(t, onTheGrid)
	for i, s := range all {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			s.Events = bySurprise
			pay, uptime := payAndUptime(t, s, honestPlay)
			if uptime < 5 || uptime > 16 || pay/uptime >= 2.5 {
				t.Errorf("it is up %.1f%% of the time, and earns %.1f%%", uptime, pay)
			}
			rows[i] = fmt.Sprintf("| %s | %.1f | %.1f | %.1f |", s.Name, uptime, pay, 10*pay/uptime)
		})
	}
}

// These are the figures of docs/market.md, and the control of the test above.
func TestWhatSurpriseCannotStop(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	honestPlay := &baselines{setting: longMatch()}
	for _, c := range []struct {
		tournament.Strategy
		pay, uptime float64
	}{
		{tournament.Strategy{Name: "up for the work, with no surprise", Events: onTheGrid, Up: lurking(func(o tournament.Outlook) bool { return o.Overdue >= 0 })}, 100, 3},
		{tournament.Strategy{Name: "off from the seal to the settlement", Events: bySurprise, Up: untilTheSeal}, 100, 67},
		{tournament.Strategy{Name: "the same, stretching every epoch", Events: bySurprise, Up: untilTheSeal, OpensAt: tournament.AtAbandonment}, 100, 50},
		{tournament.Strategy{Name: "on call, and ready in 6 s", Events: bySurprise, Up: onCall(6 * time.Second)}, 90, 3},
		{tournament.Strategy{Name: "on call, and ready in 45 s", Events: bySurprise, Up: onCall(45 * time.Second)}, 24, 1},
	} {
		pay, uptime := payAndUptime(t, c.Strategy, honestPlay)
		t.Logf("| %s | %.1f | %.1f |", c.Name, uptime, pay)
		if math.Abs(pay-c.pay) > 1 || math.Abs(uptime-c.uptime) > 5 {
			t.Errorf("%s: it is up %.1f%% of the time and earns %.1f%%, not %v%% and %v%%", c.Name, uptime, pay, c.uptime, c.pay)
		}
	}
}

func TestUnderAPoolNeitherRestingRivalsNorASurgePays(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	setting, pool := small(0.33), tournament.Events{Pool: true}
	setting.Steady = true
	honest := tournament.Play(t, tournament.Strategy{Events: pool}, setting)
	renting := tournament.Move{LeasesRivals: true, RivalsRest: true}
	for _, s := range []tournament.Strategy{
		{Name: "renting all rivals for 3 epochs", First: []tournament.Move{{}, renting, renting, renting}, Expect: tournament.Ties},
		{Name: "hiring as many machines again, once", First: []tournament.Move{{}, {Surge: 1}}},
		{Name: "hiring 30 times as many, once", First: []tournament.Move{{}, {Surge: 30}}},
	} {
		s.Events = pool
		r := tournament.Play(t, s, setting)
		checkGain(t, s, r, honest)
		t.Log(row(s, r, honest))
	}
}

// A flood can keep the rate from falling further, by keeping out a record. It can never raise it.
func TestKeepingOthersOutOfAPoolRaisesNoPay(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	pool := tournament.Events{Pool: true}
	for _, steady := range []bool{true, false} {
		setting := small(half)
		setting.Steady = steady
		honest := tournament.Play(t, tournament.Strategy{Events: pool}, setting)
		for _, s := range tournament.Strategies() {
			if s.Flood.In.First == 0 {
				continue
			}
			s.Events = pool
			r := tournament.Play(t, s, setting)
			before, last := honest.Epochs[s.Flood.In.First-2], honest.Epochs[setting.Epochs-1]
			if gain, fall := percent(r.Cartel.Net, honest.Cartel.Net), percent(last.GetPeakPace(), before.GetPeakPace()); gain > fall || steady && gain > 100 {
				t.Errorf("%s earns %.2f%% of honest play, whose peak came to %.2f%%", s.Name, gain, fall)
			}
			t.Log("steady:", steady, row(s, r, honest))
		}
	}
}

// journal/what-a-cheat-still-gains.md has these figures under the one cure that is known.
func TestUnderAPoolAFloodGainsOnlyTheWorkThatItHidesAndOthersFaultsCostNothing(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const joinIn = 4
	pool := tournament.Events{Pool: true}
	keptOut := func(share float64, from tournament.Step, in tournament.Epochs) int64 {
		s := tournament.Strategy{Events: pool, Flood: tournament.Flood{From: from, Share: share, In: in}}
		return tournament.Play(t, s, tournament.Setting{Hosts: 40, Share: half, Epochs: sized(20, 100), Score: 1_000_000}).Cartel.Net
	}
	calm, grown := keptOut(0, tournament.Nothing, tournament.Epochs{}), keptOut(0.2, tournament.Claiming, tournament.Epochs{Last: joinIn - 1})
	for _, c := range []struct {
		name        string
		got, beside int64
		least, most float64
	}{
		{"a cartel keeps all others from raising", keptOut(1, tournament.Raising, tournament.Epochs{First: joinIn}), calm, 0, 101},
		{"a cartel keeps out newcomers with a tenth of the work", keptOut(0.2, tournament.Claiming, tournament.Epochs{}), grown, 0, 111},
		{"honest hosts work on while the others are down", keptOut(1, tournament.Claiming, tournament.Epochs{First: joinIn}), calm, 100, 101},
	} {
		pay := percent(c.got, c.beside)
		if pay < c.least || pay > c.most {
			t.Errorf("when %s, they earn %.2f%%", c.name, pay)
		}
		t.Logf("| %s | %.2f |", c.name, pay)
	}
}

package virtual_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/lab/testnet/report"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/lab/testnet/soak"
	"kestrelgrid.example/assay/internal/lab/testnet/virtual"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
)

var (
	schedules = flag.Int64("schedules", testmode.Pick[int64](1, 4), "how many schedules TestBadDays plays")
	firstSeed = flag.Int64("first", 1, "the seed of the first schedule")
	market    = flag.Bool("market", false, "add surprise and a reward pool to those schedules")
	file      = flag.String("scenario", "", "a scenario for TestAFile to play in place of a calm epoch")
	keep      = flag.String("keep", "", "a folder that keeps each run's history and logs")
)

// play fails the test unless every promise held, and honest hosts got their pay.
func play(t *testing.T, s *scenario.Scenario, procedures ...virtual.Procedure) *report.Report {
	r := playOut(t, s, procedures...)
	if failure := soak.Judge(s, r, nil); failure != "" {
		t.Error(failure)
	}
	return r
}

func playOut(t *testing.T, s *scenario.Scenario, procedures ...virtual.Procedure) (r *report.Report) {
	dir := t.TempDir()
	if *keep != "" {
		dir = filepath.Join(*keep, t.Name())
	}
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // the last timers and connections end
		var err error
		r, err = virtual.Play(t.Context(), s, dir, t.Output(), procedures...)
		if err != nil {
			t.Error(err)
		}
	})
	if r == nil {
		t.FailNow()
	}
	t.Logf("lost %.3f%%, and one host %.2f%%; %.1f connections a host; %s",
		100*r.HonestPayLost, 100*r.HonestPayLostWorst, r.ConnectionsPerHost, r.HonestPayLostBy.Describe(r.HonestCalmPay))
	return r
}

// oneEpoch has a place for the number of relays, the hosts' delay and the faults.
const oneEpoch = `steady_work = true
swarms = 1
relays = %d
network = {keeper_delay = "40ms", host_delay = "%v"}
timing = {work = "60s", validation = "16s", escalation = "16s"}
puzzle = {cost = 1}
hosts = {count = 20, mean_score = 20000}
fault = [%s]`

func withFault(t *testing.T, relays int, hostDelay time.Duration, fault string) *scenario.Scenario {
	s, err := scenario.Parse(fmt.Appendf(nil, oneEpoch, relays, hostDelay, fault), "")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestASlowCommitOfTheChallengeCostsNoPay(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := withFault(t, 0, 100*time.Millisecond, `{epoch = 1, action = "delay", target = "all", at = "work-1s", by = "100ms", for = "15s"}`)
	play(t, s)
}

func TestTwoRelaysThatFreezeBeforeTheClosingPostCostNoPay(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	// The scenario's seed gives each of the two faults another relay.
	const freeze = `{epoch = 1, action = "pause", target = "relay", at = "seal-700ms", for = "5s"},`
	play(t, withFault(t, 3, 100*time.Millisecond, freeze+freeze))
}

func TestASiteThatFreezesUnderTheClosingPostCostsNoPay(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const freeze = `{epoch = 1, action = "pause", target = "follower", at = "seal-420ms", for = "5s"},
		{epoch = 1, action = "pause", target = "leader", at = "seal-410ms", for = "5s"},
		{epoch = 1, action = "pause", target = "relay", at = "seal-400ms", for = "5s"}`
	play(t, withFault(t, 2, 10*time.Millisecond, freeze))
}

func TestHonestHostsLoseNoPay(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	fault := func(action, target, at string) string {
		return fmt.Sprintf(`{epoch = 1, action = %q, target = %q, at = %q, for = "5s"}`, action, target, at)
	}
	for name, c := range map[string]struct {
		relays int
		delay  time.Duration
		fault  string
	}{
		"to their distance":                       {0, 300 * time.Millisecond, ""},
		"to a relay that freezes before the seal": {2, 100 * time.Millisecond, fault("pause", "relay", "seal-1s")},
		"to a leader that freezes at the seal":    {0, 100 * time.Millisecond, fault("pause", "leader", "seal-400ms")},
		"to one of two relays that drops posts":   {2, 100 * time.Millisecond, fault("drop_posts", "relay", "seal-3s")},
		"to a relay that holds and forges news": {2, 100 * time.Millisecond, `{epoch = 1, action = "hold_news", target = "relay", at = "work-1s", for = "30s"},
			{epoch = 1, action = "forge_news", target = "relay", at = "seal-20s"}`},
		"to disks that stall over the seal": {0, 100 * time.Millisecond, fault("hang_disk", "majority", "seal-600ms")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, withFault(t, c.relays, c.delay, c.fault))
		})
	}
}

func TestAColdStartCostsNoPay(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := withFault(t, 0, 300*time.Millisecond, "")
	s.ColdStart = true
	if r := play(t, s); r.HonestPayLostWorst > 0.005 {
		t.Errorf("a host lost %.2f%% of its pay", 100*r.HonestPayLostWorst)
	}
}

func TestHostsAreAsFarAwayWhoeverDelaysThem(t *testing.T) {
	testmode.Full(t)
	const delay = 300 * time.Millisecond
	for _, inSwarms := range []bool{false, true} {
		s, err := scenario.Parse(fmt.Appendf(nil, oneEpoch, 0, delay, ""), "")
		if err != nil {
			t.Fatal(err)
		}
		s.Network.InSwarms = inSwarms
		wait := time.Duration(play(t, s).Epochs[0].ClaimAckMS.P50) * time.Millisecond
		if wait < 2*delay || wait >= 3*delay {
			t.Errorf("with in_swarms = %v a claim waited %v, at %v each way", inSwarms, wait, delay)
		}
	}
}

func TestHostsMayBeUnequallyFarAway(t *testing.T) {
	testmode.Full(t)
	const nearest, farthest = 10 * time.Millisecond, 300 * time.Millisecond
	s, err := scenario.Parse(fmt.Appendf(nil, oneEpoch, 0, farthest, ""), "")
	if err != nil {
		t.Fatal(err)
	}
	s.Network.InSwarms, s.Network.NearestHost.Duration = true, nearest
	wait := time.Duration(play(t, s).Epochs[0].ClaimAckMS.P50) * time.Millisecond
	if wait < farthest/2 || wait >= 2*farthest {
		t.Errorf("the middle claim waited %v, at %v to %v each way", wait, nearest, farthest)
	}
}

func TestBadDays(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*schedules; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := scenario.GenerateBadDay(seed)
			if *market {
				s = scenario.AsMarket(s)
			}
			play(t, s)
		})
	}
}

func TestBadDaysOfSixKeepers(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for seed := range int64(2) {
		t.Run(fmt.Sprint(scenario.FirstSeedOfSix+seed), func(t *testing.T) {
			t.Parallel()
			play(t, scenario.GenerateBadDay(scenario.FirstSeedOfSix+seed))
		})
	}
}

// Most keepers die 46 ms after the challenge. journal/bugs/103c-late-challenges.md has why the work starts again.
func TestKnownIssueAnOutageJustAfterTheChallengeRestartsTheWork(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	knownbug.WantEveryTime(t, 6, func() (bool, string) {
		s := scenario.GenerateBadDay(72)
		r := playOut(t, s)
		attempts := r.Epochs[0].Attempts
		r.Epochs[0].Attempts = 1
		if failure := soak.Judge(s, r, nil); failure != "" {
			t.Fatal(failure)
		}
		return attempts == 1, "the work started again"
	})
}

// One of two relays forges news from 2.4 s before the challenge of epoch 2.
func TestKnownIssueARelayThatForgesNewsDelaysTheChallenge(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	knownbug.WantEveryTime(t, 6, func() (bool, string) {
		s := scenario.GenerateBadDay(1072)
		failure := soak.Judge(s, playOut(t, s), nil)
		return failure == "", failure
	})
}

// The leader loses packets at the challenge of epoch 2. The later runs play that fault alone, as packets are lost by chance.
func TestALeaderThatLosesPacketsAtTheChallengeCostsNoPay(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const runsAlone = 39
	s := scenario.GenerateBadDay(56)
	play(t, s)
	loss := s.Faults[slices.IndexFunc(s.Faults, func(f scenario.Fault) bool { return f.Action == scenario.Loss })]
	loss.Epoch = 1
	s.Epochs, s.Faults = 1, []scenario.Fault{loss}
	for run := range runsAlone {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			play(t, s)
		})
	}
}

func TestAFile(t *testing.T) {
	s := withFault(t, 0, 0, "")
	if *file == "" {
		testmode.Full(t)
	} else {
		var err error
		if s, err = scenario.Load(*file); err != nil {
			t.Fatal(err)
		}
	}
	report.Print(t.Output(), play(t, s))
}

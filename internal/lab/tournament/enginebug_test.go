package tournament_test

import (
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/lab/tournament"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

// Every machine has this score, so that a loss can be counted in claims.
const evenScore = 1_000_000

// Only all 128 samples in two engines would end this. The next test bounds the gain.
func TestKnownIssueASharedEngineBugPassesPadding(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	r := tournament.Play(t, strategy(t, "padding 100%, by a bug in every engine"), small(half))
	knownbug.Want(t, r.Padded == 0, "%d doubled claims are paid", r.Padded)
}

// journal/bonded-by-votes.md has this table, from -full.
func TestASharedEngineBugGainsAboutOneClaimBeforeKeepersFindIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	doubling := strategy(t, "padding 100%, by a bug in every engine")
	noWork := tournament.Strategy{
		Name: "no work, and no validator runs a second engine", Events: doubling.Events, Bug: tournament.EveryonesBug,
		Fakes: tournament.Fakes{Score: evenScore}, OpensOnlyLucky: true, Colludes: true, OthersSkipSecondEngine: true,
	}
	cheats := []tournament.Strategy{strategy(t, "padding 10%, by a bug in every engine"), doubling, noWork}
	rows := table(t, "| strategy | unearned score that is paid, in claims: mean | most |", len(cheats))
	for i, s := range cheats {
		var sum, most float64
		matches := sized(2, 20)
		for seed := range uint64(matches) {
			r := tournament.Play(t, s, tournament.Setting{Hosts: 16, Share: half, Epochs: sized(3, 10), Score: evenScore, Seed: seed})
			sum, most = sum+float64(r.PaddedScore)/evenScore, max(most, float64(r.PaddedScore)/evenScore)
		}
		if most > 2 {
			t.Errorf("%s is paid for %.1f claims' worth of work that it did not do", s.Name, most)
		}
		rows[i] = fmt.Sprintf("| %s | %.2f | %.2f |", s.Name, sum/float64(matches), most)
	}
}

func TestBaitForARunnersBugCostsValidatorsNoPay(t *testing.T) {
	t.Parallel()
	s := strategy(t, "bait for a bug in validators' runners")
	setting := tournament.Setting{Hosts: 8, Share: half, Epochs: 2}
	r, honest := tournament.Play(t, s, setting), tournament.Play(t, tournament.Strategy{Events: s.Events}, setting)
	checkOthersPay(t, r, honest)
}

func TestInvalidVotesSlowTheKeepersNoMoreThanSilence(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	invalid := strategy(t, "on a module, voting invalid to slow the keepers")
	silent := strategy(t, "abstaining on all others")
	silent.Events = invalid.Events
	shares := sized([]float64{0.01, 0.25}, []float64{0.01, 0.1, 0.25, 0.33, half})
	rows := table(t, "| share | keepers' work a claim, rules 6 | rules 7 | if the cartel is silent |", len(shares))
	for i, share := range shares {
		setting := tournament.Setting{Hosts: sized(16, 400), Share: share, Epochs: 1}
		work := func(s tournament.Strategy, rules uint32) float64 {
			setting.Rules = rules
			r := tournament.Play(t, s, setting)
			return float64(r.KeeperWork) / float64(r.Claims)
		}
		before, now, ifSilent := work(invalid, protocol.Version6), work(invalid, protocol.Version7), work(silent, protocol.Version7)
		if now > before || now > 1.1*ifSilent {
			t.Errorf("with %v of the weight it costs keepers %.1f samples a claim: %.1f under rules 6, and %.1f by silence", share, now, before, ifSilent)
		}
		rows[i] = fmt.Sprintf("| %v | %.1f | %.1f | %.1f |", share, before, now, ifSilent)
	}
}

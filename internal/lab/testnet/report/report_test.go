package report

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/history/historytest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func same[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s: got %+v, want %+v", what, got, want)
	}
}

func TestFiguresOfASoundRun(t *testing.T) {
	r := New(historytest.New(t))
	same(t, "violations", r.Violations, []Violation{})
	e := r.Epochs[1]
	same(t, "honest", e.Honest, Claims{Claims: 40, Passed: 39, Undecided: 1, Upheld: 1, ResolvedBy: map[string]int{"second_committee": 1}})
	same(t, "fake", e.Fake, Claims{Claims: 2, Refused: 1, Failed: 1, ResolvedBy: map[string]int{}})
	same(t, "punished", [2]int{e.HonestHostsPunished, e.CheatsPunished}, [2]int{0, 1})
	same(t, "share", e.AttackerWeightShare, WeightShare{Before: 0.025, After: 0.025})
	same(t, "effort", [3]uint64{e.ValidatorChecks, e.ValidatorSamples, e.KeeperSamples}, [3]uint64{78, 78 * 128, 82})
	// The undecided claim is final at its resolution, not at its verdict.
	same(t, "final", e.HonestFinalS, Spread{P50: 0.205, P99: 1.205, Max: 1.205})
	same(t, "verdict", e.HonestVerdictS, Spread{P50: 0.205, P99: 1.006, Max: 1.006})
	same(t, "keepers", [2]float64{e.KeeperSampleShare, e.KeeperCPUMSPerHost}, [2]float64{0.0156, 0.3})
	same(t, "ack", e.AckMS, Spread{P50: 5, P99: 5, Max: 5})
}

func TestAnAcceptedClaimIsFinalBeforeItsVerdict(t *testing.T) {
	h := historytest.New(t)
	for host, role := range h.Roles {
		if host != historytest.Early {
			role.Behaviour = "fake"
		}
	}
	e := New(h).Epochs[0]
	same(t, "final, verdict", [2]float64{e.HonestFinalS.Max, e.HonestVerdictS.Max}, [2]float64{0.055, 0.205})
}

func TestARestartedKeeperCountsItsCPUTimeFromTheRestart(t *testing.T) {
	h := historytest.New(t)
	restarted := h.Epochs[0].KeeperUsages[1].GetKeeperUsage()
	restarted.StartedUs, restarted.CpuUs = 1, 3*(historytest.Fake+1)*historytest.KeeperCPUUs
	same(t, "for each host", New(h).Epochs[0].KeeperCPUMSPerHost, 0.5)
}

func TestHarmToHonestHostsIsCounted(t *testing.T) {
	h := historytest.New(t)
	_, hosts := h.Epochs[0].Settled()
	hosts[historytest.Silent].Payout.Burnt = 1
	hosts[historytest.Colluder].Payout = &pb.Payout{Burnt: 1}
	hosts[historytest.Upheld].Claim.Resolution = nil
	hosts[2].Claim = nil
	e := New(h).Epochs[0]
	same(t, "punished, open, refused, without claim",
		[4]int{e.HonestHostsPunished, e.OpenAfterSettlement, e.Honest.Refused, e.HonestHostsWithoutClaim}, [4]int{1, 1, 1, 1})
	same(t, "share after", e.AttackerWeightShare.After, 0)
}

func TestHostsThatAreShutOutAreCountedApart(t *testing.T) {
	h := historytest.New(t)
	_, hosts := h.Epochs[0].Settled()
	h.Roles[2].Behaviour, hosts[2].Claim = "cannot_claim", nil
	h.Roles[3].Behaviour, hosts[3].Claim.Verdict = "cannot_open", nil
	hosts[2].Payout.NextWeight, hosts[3].Payout.NextWeight = 0, 0
	e := New(h).Epochs[0]
	same(t, "without claim, shut out", [2]int{e.HonestHostsWithoutClaim, e.HonestClaimsShutOut}, [2]int{0, 1})
	same(t, "accepted share", e.AcceptedWeightShare, WeightShare{Before: 0.95, After: 1})
}

func TestConnectionsAreSharedOutAmongHostsWithWeight(t *testing.T) {
	h := historytest.New(t)
	h.Connections = 50
	same(t, "for each host", New(h).ConnectionsPerHost, 1.25)
}

func TestOnlyWillingVotersCountAsShortOfReward(t *testing.T) {
	h := historytest.New(t)
	_, hosts := h.Epochs[0].Settled()
	for _, host := range hosts {
		host.Payout.SlotsOwed = host.GetPayout().GetSlotsDone()
	}
	for _, i := range []int{historytest.Silent, historytest.Colluder, 2} {
		hosts[i].Payout.SlotsOwed++
	}
	same(t, "short of reward", New(h).Epochs[0].HonestHostsShortOfReward, 1)
}

func TestAWaitForAReceiptIncludesFailedTries(t *testing.T) {
	h := historytest.New(t)
	e := h.Epochs[0]
	failed := &history.Ballot{Sent: e.Ballots[0].Sent, Refusal: pb.Reason_REASON_UNAVAILABLE, TookUs: 2e6}
	e.Ballots = append([]*history.Ballot{failed}, e.Ballots...)
	same(t, "longest wait", New(h).Epochs[0].AckMS.Max, 2005)
}

func TestPercentilesAreByNearestRank(t *testing.T) {
	var values []int64
	for v := int64(200); v > 0; v-- {
		values = append(values, v)
	}
	same(t, "of 200", spreadOf(values, 1), Spread{P50: 100, P99: 198, Max: 200})
	same(t, "of one", spreadOf([]int64{7}, 1), Spread{P50: 7, P99: 7, Max: 7})
	same(t, "of none", spreadOf(nil, 1), Spread{})
}

func TestJSONHasTheNamesThatScriptsUse(t *testing.T) {
	text, err := json.Marshal(New(historytest.New(t)))
	if err != nil {
		t.Fatal(err)
	}
	for name := range strings.FieldsSeq(`violations host_processes keeper_peak_rss_mb host_peak_rss_mb keeper_cpu_s epochs epoch
		honest fake claims refused passed failed undecided upheld rejected abandoned open_after_settlement honest_hosts_punished
		attacker_weight_share before after validator_checks validator_samples keeper_samples honest_final_s honest_verdict_s ack_ms p50 p99 max`) {
		if !strings.Contains(string(text), `"`+name+`":`) {
			t.Errorf("%s is missing", name)
		}
	}
}

func TestViolationsArePrintedUnderTheirPromise(t *testing.T) {
	h := historytest.New(t)
	h.Epochs[0].Ballots = h.Epochs[0].Ballots[1:]
	var text strings.Builder
	Print(&text, New(h))
	_, rest, _ := strings.Cut(text.String(), "P2")
	under, _, _ := strings.Cut(rest, "P3")
	for _, want := range []string{"BROKEN", "never sent", " more\n"} {
		if !strings.Contains(under, want) {
			t.Errorf("%q is not under P2 in:\n%s", want, &text)
		}
	}
}

func TestAPromiseThatWasNotObservedIsNotCalledBroken(t *testing.T) {
	h := historytest.New(t)
	h.Epochs[1].Observers = nil
	var text strings.Builder
	Print(&text, New(h))
	same(t, "not shown", strings.Count(text.String(), "NOT SHOWN"), 10)
	same(t, "broken", strings.Count(text.String(), "BROKEN"), 0)
}

//go:build external && linux

package deploy

import (
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

// awaitSettlement waits until the first keeper reports on the epoch before the open one.
func (n *network) awaitSettlement() {
	open := float64(n.Epoch().GetNumber())
	n.await(n.nodes[0], "assay_keeper_archived_epoch", open-1)
	n.Until("the keeper reports the settled epoch", func() bool { return strings.Contains(n.nodes[0].metrics(), "assay_keeper_work_rate") })
}

// play settles the open epoch with the claims of some hosts, and the votes of some.
func (n *network) play(claimants, voters []*keepertest.Host) {
	e := n.Seal(claimants...)
	n.Open(e, claimants...)
	n.Vote(e, voters...)
	n.RunTo(e.GetNumber()+1, pb.Phase_PHASE_WORK)
	n.awaitSettlement()
}

// change gives the open epoch other settings.
func (n *network) change(edit func(*pb.Params)) {
	get(n.AsOperator().ChangeParamsAtOnce(n.t.Context(), func(p *pb.Params) ([]byte, error) {
		edit(p)
		return nil, nil
	}))
	n.RunTo(n.Epoch().GetNumber(), pb.Phase_PHASE_WORK)
}

func TestACalmNetworkRaisesNoAlert(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 3})
	p := n.prometheus()
	n.addRelay()
	var hosts []*node
	for key := range n.Hosts {
		hosts = append(hosts, n.addHost(key, host.Plan{Target: keepertest.Score}, nil))
	}
	const longestWait = 16 // minutes, of any rule
	for epoch := uint64(1); epoch <= 2; epoch++ {
		n.RunTo(epoch, pb.Phase_PHASE_WORK)
		for _, h := range hosts {
			n.await(h, "assay_host_epoch", float64(epoch))
			n.await(h, "assay_host_score", keepertest.Score)
		}
		n.await(n.nodes[0], "assay_keeper_archived_epoch", float64(epoch-1))
		p.scrape(longestWait)
		n.RunTo(epoch, pb.Phase_PHASE_VALIDATION)
		n.Until("every claim has passed", func() bool { return int(n.Epoch().GetCounts().GetPassed()) == len(hosts) })
		p.scrape(longestWait)

		n.Stop(3)
		p.scrape(1)
		n.Start(3)
		n.awaitKeepers()
		n.await(n.nodes[3], "assay_relay_ready", 1)
	}
	get(n.AsOperator().Hold(t.Context(), 3))
	n.RunTo(3, pb.Phase_PHASE_WAITING)
	n.awaitSettlement()
	n.await(n.nodes[1], "assay_keeper_archived_epoch", 2)
	n.await(n.nodes[2], "assay_keeper_archived_epoch", 2)
	p.scrape(longestWait).wantNoneEver()
}

func TestSilentWeightAlertsUntilTheNextSettlementAndThroughARestart(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Hosts: 5})
	n.play(n.Hosts, n.Hosts[:3])
	n.prometheus().scrape(1).wantFiring("AssayManyUndecided")

	n.Stop(1)
	n.Start(1)
	n.awaitKeepers()
	n.awaitSettlement()
	p := n.prometheus()
	p.scrape(1).wantFiring("AssayManyUndecided")

	n.play(n.Hosts, n.Hosts)
	p.scrape(1).wantFiring()
}

func TestAbsentWeightAlertsFromTheFirstEpochUntilItReturns(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Hosts: 16})
	p := n.prometheus()
	n.play(n.Hosts[1:], n.Hosts)
	p.scrape(1).wantFiring("AssayWeightUnbacked")
	n.Stop(1)
	p.scrape(1).wantFiring("AssayWeightUnbacked")
	n.Start(1)
	n.awaitKeepers()
	n.play(n.Hosts, n.Hosts)
	p.scrape(1).wantFiring()
}

func TestWorkThatFallsTooSlowlyToLeaveWeightUnbackedAlerts(t *testing.T) {
	t.Parallel()
	// One more host is shut out every third epoch. Each holds 2.6% of the weight, so four are just over a tenth.
	n := newNetwork(t, keepertest.Options{Hosts: 39})
	p := n.prometheus()
	for _, absent := range []int{0, 1, 1, 1, 2, 2, 2, 3, 3, 3, 3} {
		n.play(n.Hosts[absent:], n.Hosts)
		p.scrape(1)
	}
	p.wantNoneEver()
	n.play(n.Hosts[4:], n.Hosts)
	p.scrape(1).wantFiring("AssayWorkFell")
}

func TestOnlyAFallInRealWorkAlertsWhenTheSettingsChange(t *testing.T) {
	t.Parallel()
	// A host that claims has the same score whatever the settings.
	unbacked, both := []string{"AssayWeightUnbacked"}, []string{"AssayWeightUnbacked", "AssayWorkFell"}
	for name, c := range map[string]struct {
		edit   func(*pb.Params)
		absent int
		firing []string
	}{
		"the same pace at half the cost":   {func(p *pb.Params) { p.Cost /= 2 }, 0, both},
		"the same pace in twice the time":  {func(p *pb.Params) { p.WorkMs *= 2 }, 0, both},
		"the same pace with twice both":    {func(p *pb.Params) { p.Cost, p.WorkMs = 2*p.GetCost(), 2*p.GetWorkMs() }, 0, nil},
		"half the hosts at twice the cost": {func(p *pb.Params) { p.Cost *= 2 }, 2, unbacked},
		"another puzzle with a lower cost": {func(p *pb.Params) { p.Puzzle, p.Cost = puzzle.KindArgon2id, 8 }, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, keepertest.Options{})
			p := n.prometheus()
			n.change(func(p *pb.Params) { p.Cost = 64 })
			n.play(n.Hosts, n.Hosts)
			p.scrape(1)
			n.change(c.edit)
			n.play(n.Hosts[c.absent:], n.Hosts)
			p.scrape(1).wantFiring(c.firing...)
		})
	}
}

func TestALeaderThatProposesNothingAlertsInEveryPhase(t *testing.T) {
	t.Parallel()
	for phase, alert := range map[pb.Phase]string{
		pb.Phase_PHASE_WAITING: "AssayEpochNotBegun", pb.Phase_PHASE_WORK: "AssayEpochOverdue", pb.Phase_PHASE_VALIDATION: "AssayEpochOverdue",
	} {
		t.Run(pb.Word(phase), func(t *testing.T) {
			t.Parallel()
			var f faults
			n := newNetwork(t, keepertest.Options{Configure: f.configure})
			n.change(func(p *pb.Params) { p.PeriodMs = (5 * time.Minute).Milliseconds() })
			if phase != pb.Phase_PHASE_WORK {
				e := n.Seal(n.Hosts...)
				n.Open(e, n.Hosts...)
				n.Vote(e, n.Hosts...)
			}
			if phase == pb.Phase_PHASE_WAITING {
				n.RunTo(2, phase)
				n.awaitSettlement()
			}
			f.mute.Store(true)
			n.prometheus().scrape(3).wantNoneEver()
			f.moveClock(n, 10*time.Minute)
			n.prometheus().scrape(2).wantFiring(alert)
		})
	}
}

func TestAnEpochThatOutagesProlongIsOverdueUntilItSettles(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{})
	n.Seal(n.Hosts...)
	n.Advance(time.Hour)
	n.RunTo(1, pb.Phase_PHASE_ESCALATION)
	n.prometheus().scrape(2).wantFiring("AssayEpochOverdue")
	n.RunTo(2, pb.Phase_PHASE_WORK)
	n.await(n.nodes[0], "assay_keeper_overdue_seconds", 0)
}

func TestAModuleThatFailsAlertsUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{})
	p := n.prometheus()
	n.UseModule(wasmtest.Traps())
	n.await(n.nodes[0], "assay_keeper_module_fails", 1)
	p.scrape(1).wantFiring("AssayModuleFails")
	n.UseModule(wasmtest.Mix())
	n.await(n.nodes[0], "assay_keeper_module_fails", 0)
	p.scrape(1).wantFiring()
}

func TestAPoolThatAPastPeakHoldsDownAlertsUntilItIsReset(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{})
	n.change(func(p *pb.Params) { p.RewardPool = keepertest.Score * p.GetRewardPerUnit() })
	n.play(n.Hosts, n.Hosts)
	n.play(n.Hosts[2:], n.Hosts)
	p := n.prometheus()
	p.scrape(1).wantFiring("AssayPoolUnderpays", "AssayWeightUnbacked")
	n.change(func(p *pb.Params) { p.PoolResets++ })
	n.play(n.Hosts[2:], n.Hosts)
	p.scrape(1).wantFiring("AssayWeightUnbacked")
}

func TestWeightThatStaysBelowItsPeakAlertsUntilThatIsReset(t *testing.T) {
	t.Parallel()
	const hours = 60
	n := newNetwork(t, keepertest.Options{})
	n.play(n.Hosts, n.Hosts)
	for range 4 {
		n.play(n.Hosts[2:], n.Hosts[2:])
	}
	p := n.prometheus()
	const alert = `ALERTS{alertstate="firing",alertname="AssayWeightBelowPeak"}`
	p.scrape(5*hours).want(alert, nil)
	p.scrape(2*hours).want(alert, []string{"AssayWeightBelowPeak"})
	get(0, n.AsOperator().ResetPeak(t.Context()))
	n.play(n.Hosts[2:], n.Hosts[2:])
	n.play(n.Hosts[2:], n.Hosts[2:])
	p.scrape(1).want(alert, nil)
}

func TestLeasedHostsAlertOnlyOnceTheyAreMany(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{})
	p := n.prometheus()
	n.play(n.Hosts, n.Hosts)
	p.scrape(1)
	get(n.AsOperator().Lease(t.Context(), "rent", []string{"host-0", "host-1"}, 5))
	n.play(n.Hosts[1:], n.Hosts)
	p.scrape(1).wantFiring()
	n.play(n.Hosts[2:], n.Hosts)
	p.scrape(1).wantFiring("AssayMuchExcused")
}

func TestALeasedNewcomerRaisesNoAlertOfFallenWork(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Newcomers: 1, Measured: true})
	p := n.prometheus()
	rateAfter := func(claimants []*keepertest.Host) float64 {
		n.play(claimants, n.Hosts)
		p.scrape(1)
		return n.nodes[0].value("assay_keeper_work_rate")
	}
	peak := rateAfter(n.Hosts)
	get(n.AsOperator().Lease(t.Context(), "old", []string{"host-0"}, 5))
	if rate := rateAfter(n.Hosts[1:]); rate != peak || peak == 0 {
		t.Fatalf("leasing a host of full weight took the work rate from %v to %v", peak, rate)
	}
	get(n.AsOperator().Lease(t.Context(), "new", []string{"host-4"}, 5))
	rateAfter(n.Hosts[:4])
	p.wantNoneEver()
	// A host that stops with no lease still does.
	rateAfter([]*keepertest.Host{n.Hosts[0], n.Hosts[2], n.Hosts[3]})
	p.wantFiring("AssayWeightUnbacked", "AssayWorkFell")
}

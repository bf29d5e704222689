//go:build external && linux

package deploy

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/host/hooks"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

const contactAge = "assay_host_contact_age_seconds"

// scrapeSilence records the hosts' time without contact as rising, once it has really risen.
func (n *network) scrapeSilence(h *node, minutes int) *prometheus {
	p := n.prometheus()
	start := h.value(contactAge)
	n.Until("the host counts its silence", func() bool { return h.value(contactAge) > start })
	for minute := range minutes {
		p.scrape(1)
		for series := range p.minutes[minute] {
			if strings.HasPrefix(series, contactAge) {
				p.minutes[minute][series] += (time.Duration(minute) * time.Minute).Seconds()
			}
		}
	}
	return p
}

func TestAHostThatHasNeverReachedAKeeperOrIsDownAlerts(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{})
	n.Stop(1)
	n.nodes = nil
	h := n.addHost(0, host.Plan{}, nil)
	n.scrapeSilence(h, 5).wantFiring("AssayHostCutOff")
	h.stop()
	n.prometheus().scrape(3).wantFiring("AssayHostCutOff")
}

// olderBuild says that it follows the rules before these.
type olderBuild struct{ host.API }

func (b olderBuild) Watch(ctx context.Context, request *pb.WatchRequest) (*pb.WatchResponse, error) {
	request.Rules = protocol.HostRules - 1
	return b.API.Watch(ctx, request)
}

func TestAnOutdatedHostAlertsAsThatAlone(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{})
	h := n.addHost(0, host.Plan{}, olderBuild{n.Client})
	n.await(h, "assay_host_outdated", 1)
	n.scrapeSilence(h, 5).wantFiring("AssayHostOutdated")
}

func TestAKeyThatRunsTwiceAlerts(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{})
	h := n.addHost(0, host.Plan{Target: keepertest.Score}, nil)
	n.await(h, "assay_host_score", keepertest.Score)
	n.RunTo(2, pb.Phase_PHASE_WORK)
	twin := n.addHost(0, host.Plan{Target: 2 * keepertest.Score}, nil)
	n.await(twin, "assay_host_score", 2*keepertest.Score)
	n.RunTo(2, pb.Phase_PHASE_VALIDATION)
	n.await(h, "assay_host_key_elsewhere", 1)
	// The keeper has alerts of its own, as the other hosts were absent from epoch 1.
	n.prometheus().scrape(1).wantFiring("AssayHostKeyElsewhere", "AssayManyUndecided", "AssayWeightUnbacked")
}

func TestAnAddressThatAThiefSignsAlertsBeforeItIsInForce(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{})
	n.TakeAddresses(72 * time.Hour)
	h := n.addHost(0, host.Plan{Target: keepertest.Score}, nil)
	n.nodes = []*node{h}
	n.await(h, "assay_host_score", keepertest.Score)
	p := n.prometheus().scrape(1)
	p.wantFiring()
	get(0, n.Client.Instruct(t.Context(), n.Hosts[0].Signer, n.AddressOf(n.Hosts[0].Public(), "thief")))
	n.RunTo(1, pb.Phase_PHASE_VALIDATION)
	n.await(h, "assay_host_address_changing", 1)
	p.scrape(1).wantFiring("AssayHostAddressChanging")
}

// flakyCore computes every unit wrongly while broken is set.
type flakyCore struct {
	puzzle.Puzzle
	broken *atomic.Bool
}

func (c flakyCore) Unit(job puzzle.Job, i uint64) puzzle.Output {
	if c.broken.Load() {
		return puzzle.Output{}
	}
	return c.Puzzle.Unit(job, i)
}

func TestAHostThatMiscomputesBeforeTheFirstScrapeAlerts(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{})
	var broken atomic.Bool
	h := n.addHost(0, host.Plan{Target: keepertest.Score, Work: func(p puzzle.Puzzle) puzzle.Puzzle { return flakyCore{p, &broken} }}, nil)
	n.await(h, "assay_host_score", keepertest.Score)
	broken.Store(true)
	n.RunTo(1, pb.Phase_PHASE_VALIDATION)
	n.Until("it has found a fault", func() bool { return h.value("assay_host_faults_total") > 0 })
	n.prometheus().scrape(1).wantFiring("AssayHostMiscomputes")
}

func TestAHostWithTooFewCoresForItsChecksAlerts(t *testing.T) {
	t.Parallel()
	var f faults
	n := newNetwork(t, keepertest.Options{Hosts: 8, Configure: f.configure})
	// The host's share is about 600 samples of 16 million hashes each, which is minutes of work for one core.
	n.change(func(p *pb.Params) { p.Cost = 1 << 24 })
	// The others' work would take as long, so it is made up, and the keeper is kept from ruling on it.
	e, trees := n.Epoch(), map[*keepertest.Host]*puzzle.Tree{}
	for _, h := range n.Hosts[1:] {
		trees[h] = protocol.Layout(e).NewTree(puzzle.NewSalt(h.Network, 1, h.Public()), make([]byte, keepertest.Score*puzzle.OutputSize))
		claim := &pb.Claim{Epoch: 1, Challenge: e.GetChallenge(), Score: keepertest.Score, Root: trees[h].Root()}
		get(n.Client.PostClaim(t.Context(), &pb.PostClaimRequest{Claim: h.Signer.Claim(claim)}))
	}
	seal := n.RunTo(1, pb.Phase_PHASE_VALIDATION).GetSeal().GetId()
	f.dropRulings.Store(true)
	for h, tree := range trees {
		opening := &pb.Opening{Epoch: 1, SealId: seal, Score: keepertest.Score, Root: tree.Root()}
		opening.Outputs, opening.Proof = tree.Open(puzzle.Pick(seal, h.Public(), keepertest.Score))
		get(n.Client.PostOpening(t.Context(), &pb.PostOpeningRequest{Opening: h.Signer.Opening(opening)}))
	}
	n.await(n.addHost(0, host.Plan{}, nil), "assay_host_behind", 1)
	n.prometheus().scrape(2).wantFiring("AssayHostBehind")
}

func TestAHostWhoseBondBurnsAlertsAlsoAfterARestart(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 3, Hosts: 16})
	// The host gets the same wrong outputs each time, so its own check lets the claim through.
	var broken atomic.Bool
	broken.Store(true)
	h := n.addHost(0, host.Plan{Target: keepertest.Score, Work: func(p puzzle.Puzzle) puzzle.Puzzle { return flakyCore{p, &broken} }}, nil)
	n.nodes = []*node{h}
	n.await(h, "assay_host_score", keepertest.Score)
	p := n.prometheus().scrape(2)
	p.wantFiring()
	n.RunTo(1, pb.Phase_PHASE_VALIDATION)
	n.await(h, "assay_host_opened", 1)
	n.RunTo(2, pb.Phase_PHASE_WORK)
	burnt := get(n.Client.GetHost(t.Context(), &pb.GetHostRequest{Epoch: 1, Host: "host-0"})).GetHost().GetPayout().GetBurnt()
	n.await(h, "assay_host_burnt_total", float64(burnt))
	p.scrape(1).wantFiring("AssayHostBondBurnt")

	h.stop()
	n.nodes = nil
	// Epochs pass while it is down.
	n.RunTo(4, pb.Phase_PHASE_WORK)
	n.await(n.addHost(0, host.Plan{}, nil), "assay_host_burnt_total", float64(burnt))
	n.prometheus().scrape(1).wantFiring("AssayHostBondBurnt")
}

func TestAHostThatIsShortOfFundsAlertsUntilItIsCredited(t *testing.T) {
	t.Parallel()
	const minutes = 6
	n := newNetwork(t, keepertest.Options{Newcomers: 1})
	transfer := func(id string, amount uint64, direction operator.Direction) {
		get(n.AsOperator().Transfer(t.Context(), id, []csvfile.Amount{{Name: "host-4", Amount: amount}}, direction))
	}
	n.nodes = nil
	p := n.prometheus()
	// The host learns of its funds with each phase at the latest.
	playEpoch := func(h *node, epoch, score uint64) {
		n.RunTo(epoch, pb.Phase_PHASE_WORK)
		n.await(h, "assay_host_epoch", float64(epoch))
		n.await(h, "assay_host_score", float64(score))
		n.RunTo(epoch, pb.Phase_PHASE_VALIDATION)
		n.await(h, "assay_host_opened", 1)
	}

	transfer("all", ledgertest.Funds, operator.Debit)
	h := n.addHost(4, host.Plan{Target: 2 * keepertest.Score}, nil)
	n.await(h, "assay_host_ready", 1)
	p.scrape(minutes).wantFiring("AssayHostLowFunds")

	h.stop()
	n.nodes = nil
	transfer("half", protocol.Stake(n.Epoch().GetParams(), keepertest.Score), operator.Credit)
	h = n.addHost(4, host.Plan{Target: 2 * keepertest.Score}, nil)
	playEpoch(h, 1, keepertest.Score)
	n.prometheus().scrape(minutes).wantFiring("AssayHostLowFunds")

	transfer("plenty", ledgertest.Funds, operator.Credit)
	playEpoch(h, 2, 2*keepertest.Score)
	n.prometheus().scrape(minutes).wantFiring()
}

func TestAJobThatCannotBeResumedAlerts(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{})
	job := &hooks.Hooks{Command: []string{"false"}, Log: n.logger()}
	defer job.Start(t.Context())()
	n.await(n.addHost(0, host.Plan{}, nil, func(c *host.Config) { c.Job = job }), "assay_host_job_stuck", 1)
	n.prometheus().scrape(2).wantFiring("AssayHostJobStuck")
}

func TestAHostThatMakesNoClaimAlertsUnlessItIsLeased(t *testing.T) {
	t.Parallel()
	const unclaimed = "assay_host_epochs_without_claim"
	n := newNetwork(t, keepertest.Options{Newcomers: 1})
	h := n.addHost(4, host.Plan{Target: keepertest.Score}, nil, func(c *host.Config) { c.Class = new("typo") })
	n.nodes = []*node{h}
	n.Until("three epochs have had no claim", func() bool {
		n.RunTo(n.Epoch().GetNumber()+1, pb.Phase_PHASE_WORK)
		return h.value(unclaimed) >= 3
	})
	n.prometheus().scrape(1).wantFiring("AssayHostNoClaim")
	get(n.AsOperator().Lease(t.Context(), "job", []string{"host-4"}, protocol.MaxLeaseEpochs))
	n.Until("the lease excuses it", func() bool {
		n.RunTo(n.Epoch().GetNumber()+1, pb.Phase_PHASE_WORK)
		return h.value(unclaimed) == 0
	})
	n.prometheus().scrape(1).wantFiring()
}

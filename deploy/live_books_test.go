//go:build external && linux

package deploy

import (
	"fmt"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAJumpInRewardsOrCreditsAlertsAndTheUsualOnesDoNot(t *testing.T) {
	t.Parallel()
	const overAnHour = 62
	n := newNetwork(t, keepertest.Options{})
	p := n.prometheus()
	credit := func(amount uint64) {
		order := &pb.Order{Id: fmt.Sprint(amount), Epoch: n.Epoch().GetNumber(), Transfers: []*pb.Transfer{{Host: n.Hosts[0].Public(), Credit: amount}}}
		get(n.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: n.Operator.Order(order)}))
	}
	n.play(n.Hosts, n.Hosts)
	p.scrape(overAnHour)
	credit(ledgertest.Funds / 10)
	n.play(n.Hosts, n.Hosts)
	p.scrape(overAnHour).wantNoneEver()

	credit(ledgertest.Funds)
	p.scrape(1).wantFiring("AssayFundsJumped")
	p.scrape(overAnHour)
	credit(ledgertest.Funds + 1)
	p.scrape(1).wantFiring()

	n.change(func(p *pb.Params) { p.RewardPerUnit, p.BondPerUnit = 2*p.GetRewardPerUnit(), 2*p.GetBondPerUnit() })
	n.play(n.Hosts, n.Hosts)
	p.scrape(1).wantFiring("AssayRewardsJumped")
}

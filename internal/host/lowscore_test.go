package host

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

func TestAHostStaysShortOfFundsBetweenEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := tunedRecord(t, func(p *pb.Params) { p.PeriodMs = (10 * time.Minute).Milliseconds() }, equalWeights(2)...)
		r.startFrom(0, honest)
		r.net.Hosts = append(r.net.Hosts, r.net.NewHost("unfunded"))
		h := r.start(2, honest)
		r.until(sealed)
		if !h.Status().ShortOfFunds {
			t.Fatal("a host with no account is not short of funds")
		}
		r.settle()
		time.Sleep(time.Minute)
		if s := h.Status(); !s.ShortOfFunds || s.Epoch.GetPhase() != pb.Phase_PHASE_WAITING {
			t.Errorf("in %v, a host with no account is short of funds: %t", s.Epoch.GetPhase(), s.ShortOfFunds)
		}
	})
}

// limitedByFunds returns a record whose host 1 has stopped after an epoch in which its funds limited a greedy plan, and how to start it again.
func limitedByFunds(t *testing.T) (r *record, greedy Plan, restake, dir func(*Config)) {
	t.Helper()
	r = tunedRecord(t, func(p *pb.Params) { p.PeriodMs = (10 * time.Minute).Milliseconds() }, testScore)
	poor := r.net.NewHost("poor")
	r.net.Hosts = append(r.net.Hosts, poor)
	r.write(func() {
		credit := protocol.Stake(r.net.View().Summary().GetParams(), 20*testScore)
		if err := r.net.Order(&pb.Order{Id: "fund", Transfers: []*pb.Transfer{{Host: poor.Public(), Credit: credit}}}).Err; err != nil {
			t.Error(err)
		}
	})
	greedy, restake = Plan{Target: 100 * testScore}, func(c *Config) { c.Restake = true }
	dir = onDisk(memdisk.New())
	r.start(0, honest)
	h := r.start(1, greedy, restake, dir)
	r.settle()
	time.Sleep(time.Minute)
	if !h.Status().ShortOfFunds {
		t.Fatal("a host whose funds limited its score is not short of them")
	}
	h.stop()
	return r, greedy, restake, dir
}

func TestARestartKeepsWhetherFundsLimitedTheScore(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r, greedy, restake, dir := limitedByFunds(t)
		h := r.start(1, greedy, restake, dir)
		time.Sleep(time.Minute)
		if !h.Status().ShortOfFunds {
			t.Error("after a restart, a host whose funds limited its last score is not short of them")
		}
		h.stop()
		h = r.start(1, honest, restake, dir)
		r.wantPaid(r.settle(), 1, testScore)
		h.stop()
		h = r.start(1, greedy, restake, dir)
		time.Sleep(time.Minute)
		if h.Status().ShortOfFunds {
			t.Error("after a restart, a host whose last score was all that it wanted is short of funds")
		}
	})
}

func TestARestartWithATargetThatFundsCoveredEndsTheShortage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, greedy, restake, dir := limitedByFunds(t)
		for _, plan := range []Plan{honest, {Target: greedy.Target / 2}, greedy} {
			h := r.start(1, plan, restake, dir)
			time.Sleep(time.Minute)
			if short := h.Status().ShortOfFunds; short != (plan.Target > honest.Target) {
				t.Errorf("with a target of %d, the host is short of funds: %t", plan.Target, short)
			}
			h.stop()
		}
	})
}

func TestAMarkerWithNoScoreKeepsTheShortage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, greedy, restake, _ := limitedByFunds(t)
		dir := memdisk.New()
		if err := disk.WriteFile(dir, limitedMarker.untagged(), []byte("The funds limited this host's last sealed score.\n")); err != nil {
			t.Fatal(err)
		}
		h := r.start(1, greedy, restake, onDisk(dir))
		time.Sleep(time.Minute)
		if !h.Status().ShortOfFunds {
			t.Error("the marker is ignored")
		}
	})
}

func TestAHostUsesFundsThatCameWhileItAwaitedTheChallenge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const covered, target = 2 * testScore, 8 * testScore
		r := tunedRecord(t, func(p *pb.Params) { p.PeriodMs, p.Cost = 600_000, 128 }, testScore)
		plan := func(epoch uint64) Plan {
			if epoch == 1 {
				return honest
			}
			return Plan{Target: target, Work: func(p puzzle.Puzzle) puzzle.Puzzle { return timedUnits(p, 55*time.Second/target) }}
		}
		r.start(0, Plan{}, oneCore, func(c *Config) { c.Plan = plan })
		params := r.until(sealed).GetParams()
		spare := r.account(0).GetBalance() - protocol.Stake(params, covered)
		transfer := func(id string, row *pb.Transfer) {
			row.Host = r.net.Hosts[0].Public()
			order := r.net.Operator.Order(&pb.Order{Id: id, Epoch: r.until(func(*pb.Epoch) bool { return true }).GetNumber(), Transfers: []*pb.Transfer{row}})
			if err := r.post(t.Context(), &pb.Command{Kind: &pb.Command_Order{Order: order}}).Err; err != nil {
				t.Fatal(err)
			}
		}
		transfer("debit", &pb.Transfer{Debit: spare})
		r.settle()
		time.Sleep(time.Minute)
		transfer("credit", &pb.Transfer{Credit: spare})
		if score := r.net.Hosts[0].In(r.settle()).GetClaim().GetScore(); score != target {
			t.Errorf("it claimed %d of %d", score, target)
		}
	})
}

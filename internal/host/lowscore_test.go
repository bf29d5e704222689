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

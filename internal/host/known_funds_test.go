package host

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestKnownIssueRestartForgetsLimitedScore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := tunedRecord(t, func(p *pb.Params) { p.PeriodMs = (10 * time.Minute).Milliseconds() }, testScore)
		poor := r.net.NewHost("poor")
		r.net.Hosts = append(r.net.Hosts, poor)
		r.write(func() {
			credit := protocol.Stake(r.net.View().Summary().GetParams(), 20*testScore)
			if err := r.net.Order(&pb.Order{Id: "fund", Transfers: []*pb.Transfer{{Host: poor.Public(), Credit: credit}}}).Err; err != nil {
				t.Error(err)
			}
		})
		greedy, restake := Plan{Target: 100 * testScore}, func(c *Config) { c.Restake = true }
		r.start(0, honest)
		h := r.start(1, greedy, restake)
		r.settle()
		time.Sleep(time.Minute)
		if !h.Status().ShortOfFunds {
			t.Fatal("a host whose funds limited its score is not short of them")
		}
		h.stop()
		h = r.start(1, greedy, restake)
		time.Sleep(time.Minute)
		short := h.Status().ShortOfFunds
		knownbug.Want(t, short, "after a restart, a host whose funds limited its last score is short of them: %t", short)
	})
}

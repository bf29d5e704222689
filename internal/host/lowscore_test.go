package host

import (
	"testing"
	"testing/synctest"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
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

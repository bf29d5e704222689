package host

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestKnownIssueLowFundsAlertResets(t *testing.T) {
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
		s := h.Status()
		knownbug.Want(t, s.ShortOfFunds, "between epochs, a host with no account is short of funds: %t", s.ShortOfFunds)
	})
}

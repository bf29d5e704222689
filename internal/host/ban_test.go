package host

import (
	"strings"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestABannedHostSaysWhyRestsAndClaimsAgainOnceItIsUnbanned(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r, job := newRecord(t, equalWeights(3)...), new(busyJob)
		banned := r.net.Hosts[0]
		h := r.start(0, honest, job.install)
		r.startFrom(1, honest)
		r.until(working)
		r.write(func() { r.net.Order(&pb.Order{Id: "ban", Bans: []*pb.Ban{{Key: banned.Public(), Reason: "fraud"}}}) })
		r.wantPaid(r.settle(), 0, testScore)
		r.settle()
		pauses := job.pauses.Load()
		r.until(sealed)
		r.write(func() { r.net.Order(&pb.Order{Id: "unban", Unbans: [][]byte{banned.Public()}}) })
		if own := banned.In(r.settle()); own != nil || job.pauses.Load() != pauses {
			t.Errorf("under the ban it has {%v}, and paused its job %d times", own, job.pauses.Load()-pauses)
		}
		if log := h.log.String(); strings.Count(log, "banned this account from epoch 2") < 2 || !strings.Contains(log, "fraud") {
			t.Errorf("its log should give the reason in each epoch:\n%s", log)
		}
		if pace := banned.In(r.settle()).GetPayout().GetPace(); pace != testScore {
			t.Errorf("after the ban its pace is %d", pace)
		}
	})
}

func TestAnUnbanDuringTheWorkLetsAHostWithWeightClaim(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		r := tunedRecord(t, func(p *pb.Params) { p.WorkMs, p.PeriodMs = 60_000, 1_800_000 }, equalWeights(3)...)
		banned, h := r.net.Hosts[0], r.start(0, honest)
		r.startFrom(1, honest)
		r.settle()
		r.write(func() {
			r.net.Order(&pb.Order{Id: "ban", Bans: []*pb.Ban{{Key: banned.Public(), Reason: "a mistake"}}})
		})
		h.stop()
		r.start(0, honest) // it reads the ban
		r.sleepUntil(r.until(working).GetWorkAt() + 3000)
		r.write(func() { r.net.Order(&pb.Order{Id: "unban", Unbans: [][]byte{banned.Public()}}) })
		r.wantPaid(r.settle(), 0, testScore)
	})
}

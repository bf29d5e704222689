package host

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// heldBesideASlowServer returns a held record with one host, one of whose five servers has begun to hold its answers about a standing.
func heldBesideASlowServer(t *testing.T, slow int, options ...func(*Config)) *record {
	r := heldRecord(t, ledgertest.Config{Weights: equalWeights(1)})
	keepers, began := newFiveKeepers(r, false), time.Now()
	keepers.all[slow].lie = altering(func(*pb.WatchResponse) {
		if time.Since(began) > 5*time.Second {
			time.Sleep(6 * time.Second)
		}
	})
	r.start(0, tireless, append(options, keepers.install)...)
	time.Sleep(10 * time.Second)
	return r
}

func worstScoreBesideASlowServer(t *testing.T, restWhenLeased bool) uint64 {
	worst := uint64(tirelessScore)
	for slow := range 5 {
		synctest.Test(t, func(t *testing.T) {
			r := heldBesideASlowServer(t, slow, func(c *Config) { c.RestWhenLeased = restWhenLeased })
			r.release()
			worst = min(worst, r.settledScore())
		})
	}
	return worst
}

func TestASlowServerDelaysNoHostThatRestsWhenLeased(t *testing.T) {
	testmode.Full(t)
	for _, rests := range []bool{false, true} {
		if score := worstScoreBesideASlowServer(t, rests); score < tirelessScore*995/1000 {
			t.Errorf("resting when leased: %v; it is not leased, and has a score of %d of %d", rests, score, tirelessScore)
		}
	}
}

func TestALeaseJustBeforeTheChallengeKeepsTheJobRunningBesideASlowServer(t *testing.T) {
	testmode.Full(t)
	for slow := range 5 {
		synctest.Test(t, func(t *testing.T) {
			job := new(busyJob)
			r := heldBesideASlowServer(t, slow, job.install, func(c *Config) { c.RestWhenLeased = true })
			r.write(func() {
				r.net.Order(&pb.Order{Id: "rent", Leases: []*pb.Lease{{Host: r.net.Hosts[0].Public(), Epochs: 1}}})
			})
			r.release()
			if claim := r.net.Hosts[0].In(r.settle()).GetClaim(); claim != nil || job.pauses.Load() > 0 {
				t.Errorf("with server %d slow, it claimed %d and paused the job %d times", slow, claim.GetScore(), job.pauses.Load())
			}
		})
	}
}

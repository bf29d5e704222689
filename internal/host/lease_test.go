package host

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// worstScoreBesideASlowServer has each of five servers in turn hold its answers about a host's standing, from before the challenge.
func worstScoreBesideASlowServer(t *testing.T, restWhenLeased bool) uint64 {
	worst := uint64(tirelessScore)
	for slow := range 5 {
		synctest.Test(t, func(t *testing.T) {
			r := heldRecord(t, ledgertest.Config{Weights: equalWeights(1)})
			keepers, began := newFiveKeepers(r, false), time.Now()
			keepers.all[slow].lie = altering(func(*pb.WatchResponse) {
				if time.Since(began) > 5*time.Second {
					time.Sleep(6 * time.Second)
				}
			})
			r.start(0, tireless, keepers.install, func(c *Config) { c.RestWhenLeased = restWhenLeased })
			time.Sleep(10 * time.Second)
			r.release()
			worst = min(worst, r.settledScore())
		})
	}
	return worst
}

func TestKnownIssueASlowServerDelaysAHostThatRestsWhenLeased(t *testing.T) {
	testmode.Full(t)
	const least = tirelessScore * 995 / 1000
	if score := worstScoreBesideASlowServer(t, false); score < least {
		t.Errorf("a host that never rests has a score of %d", score)
	}
	score := worstScoreBesideASlowServer(t, true)
	knownbug.Want(t, score >= least, "it is not leased, and has a score of %d of %d", score, tirelessScore)
}

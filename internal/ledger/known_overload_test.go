package ledger_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// This is the log of keepers that work at their full rate, which is too low: every known host
// sent its opening at the seed, and one is taken each second. The log has no gap, so there is no outage.
func TestKnownIssueOverloadedKeepersAbandonHonestClaims(t *testing.T) {
	const hosts, score, openingGapMs = 120, 256, 1000
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, hosts)})
	for _, h := range n.Hosts {
		accept(t, h.Claim(score, score))
	}
	n.Seal()
	var queued []*pb.Command
	for _, h := range n.Hosts {
		queued = append(queued, h.OpeningCommand())
	}
	taken := 0
	for _, opening := range queued {
		n.RunTo(n.Now + openingGapMs)
		if n.Post(opening).Err == nil {
			taken++
		}
	}
	if taken == 0 {
		t.Fatal("no opening was taken")
	}
	knownbug.Want(t, taken == hosts, "%d of %d openings that waited at the keepers came too late", hosts-taken, hosts)
}

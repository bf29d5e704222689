package host

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The host takes the quickest request so far for the runner's latency, and the rest of each later one for work.
func TestKnownIssueRunnerWithUnevenLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const target = 4096
		r := tunedRecord(t, func(*pb.Params) {}, equalWeights(3)...)
		r.startFrom(1, honest)
		var requests atomic.Int64
		played := &playedRunner{spoil: func(ctx context.Context, _ uint64, _ []byte) error {
			if requests.Add(1) == 1 {
				return nil
			}
			return sleep(ctx, 300*time.Millisecond)
		}}
		r.start(0, Plan{Target: target}, played.install, oneCore)
		score := r.settledScore()
		knownbug.Want(t, score == target, "a runner that takes 300 ms for every request but the first scores %d of %d", score, target)
	})
}

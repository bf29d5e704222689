package host

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueRunnerWithLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const target = 4096
		r := newRecord(t, equalWeights(3)...)
		r.startFrom(1, honest)
		played := &playedRunner{spoil: func(ctx context.Context, _ uint64, _ []byte) error { return sleep(ctx, 80*time.Millisecond) }}
		r.start(0, Plan{Target: target}, played.install, oneCore)
		score := r.settledScore()
		knownbug.Want(t, score == target, "a runner that takes 80 ms for any request scores %d of %d", score, target)
	})
}

func TestKnownIssueRunnerZerosBlamedOnModule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := moduleRecord(t, unseenModule(), 3)
		r.startFrom(1, honest)
		played := &playedRunner{spoil: func(_ context.Context, _ uint64, outputs []byte) error {
			clear(outputs)
			return nil
		}}
		h := r.start(0, honest, played.install)
		// A wrong runner may cost one epoch.
		r.settle()
		score, blamed := r.settledScore(), strings.Contains(h.log.String(), "module fails")
		knownbug.Want(t, score == testScore, "in its second epoch it scores %d of %d, and blames the module: %t", score, testScore, blamed)
	})
}

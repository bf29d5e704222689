package checks

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

func TestKnownIssueSoundButSlowSamplesLoseAnHonestClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 3, equalWeights(1), 0)
		w.spoil(w.Hosts[0], w.keepers, func(ctx context.Context, _ *puzzle.Output) error {
			wake.Sleep(ctx, puzzle.UnitLimit+time.Second, nil)
			return ctx.Err()
		})
		w.open(w.Hosts)
		for w.Settled == nil && w.now < time.Hour {
			w.step()
		}
		if w.Settled == nil {
			t.Fatal("the epoch does not end")
		}
		outcome := protocol.FinalFact(w.Hosts[0].In(w.Settled).GetClaim()).GetOutcome()
		knownbug.Want(t, protocol.Accepted(outcome), "the claim has %v", outcome)
	})
}

package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

func TestKnownIssueOneClaimOfSlowUnitsCostsAValidatorItsOtherVotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hosts = 12
		r := newRecord(t, equalWeights(hosts)...)
		r.startFrom(1, honest)
		var slow protocol.Key
		firstClaimIsSlow := afterStep(func(ctx context.Context, checks []vote.Check) error {
			if slow == (protocol.Key{}) {
				slow = checks[0].Host
			}
			if checks[0].Host != slow {
				return nil
			}
			return sleep(ctx, time.Duration(checks[0].Samples.Len())*(puzzle.UnitLimit-time.Second))
		})
		h := r.start(0, honest, oneCore, firstClaimIsSlow)
		r.settle()
		checked := h.Counters().Checks.Load()
		knownbug.Want(t, checked >= hosts-1, "it checked %d of the %d other claims", checked, hosts-1)
	})
}

package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

func TestClaimsOfSlowUnitsCostAValidatorNoOtherVote(t *testing.T) {
	const hosts = 12
	for name, c := range map[string]struct {
		slowClaims  int
		usual, slow time.Duration
	}{
		"one very slow":           {1, 0, puzzle.UnitLimit - time.Second},
		"several, and none quick": {4, 20 * time.Millisecond, 5 * time.Second},
		"all alike":               {0, 20 * time.Millisecond, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := moduleRecord(t, wasmtest.Mix(), hosts)
				r.startFrom(1, honest)
				slow := map[protocol.Key]bool{}
				firstClaimsAreSlow := afterStep(func(ctx context.Context, checks []vote.Check) error {
					if len(slow) < c.slowClaims {
						slow[checks[0].Host] = true
					}
					each := c.usual
					if slow[checks[0].Host] {
						each = c.slow
					}
					return sleep(ctx, time.Duration(samplesIn(checks))*each)
				})
				h := r.start(0, honest, oneCore, firstClaimsAreSlow)
				e := r.settle()
				if checked := h.Counters().Checks.Load(); checked < uint64(hosts-c.slowClaims) {
					t.Errorf("it checked %d of the %d other claims", checked, hosts-c.slowClaims)
				}
				if c.slowClaims == 0 {
					r.wantPaid(e, 0, testScore)
				}
			})
		})
	}
}

package host

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

func TestClaimsOfSlowUnitsCostAValidatorNoOtherVote(t *testing.T) {
	testmode.Full(t)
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

// The rest of such a claim could be as slow to fail. It is still checked, as its host keeps its weight only then.
func TestACheckThatMeetsAFailedSampleIsSetAsideAndThenFinished(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		// Two claims in five sample the failing unit, and with half the weight host 0 checks nearly all their samples.
		weights := equalWeights(32)
		weights[0] *= uint64(len(weights))
		r := serve(t, ledgertest.New(t, ledgertest.Config{Weights: weights, Module: wasmtest.TrapsOn(0)}))
		r.startFrom(1, honest)
		// A claim is set aside if another's sample follows its first failed one.
		failed, setAside, resumed := map[protocol.Key]bool{}, map[protocol.Key]bool{}, 0
		var justFailed protocol.Key
		r.start(0, honest, oneCore, afterStep(func(ctx context.Context, checks []vote.Check) error {
			check := checks[0]
			if setAside[check.Host] {
				resumed++
			}
			setAside[justFailed], justFailed = check.Host != justFailed, protocol.Key{}
			for sample := range check.Samples.Each() {
				if puzzle.Failed(check.Into.At(sample)) && !failed[check.Host] && check.Samples.Len() == 1 {
					failed[check.Host], justFailed = true, check.Host
				}
			}
			return sleep(ctx, time.Millisecond)
		}))
		e := r.settle()
		for _, h := range r.net.Hosts {
			if votes := h.In(e).GetClaim().GetFirstVotes(); bytes.Count(votes, []byte{protocol.SlotValid}) != committee.Slots {
				t.Errorf("the claim of %s has the votes %v", h.Name, votes)
			}
		}
		if resumed == 0 {
			t.Error("no check was set aside at a failed sample, and taken up again")
		}
	})
}

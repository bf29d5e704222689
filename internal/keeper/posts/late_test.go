package posts

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/keeper/health/healthtest"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAClaimThatArrivesAfterTheSealIsDueNeverReachesTheLog(t *testing.T) {
	for lateMs, want := range map[int64]pb.Reason{0: pb.Reason_REASON_UNSPECIFIED, 1: pb.Reason_REASON_OVERLOADED} {
		core := &instantCore{Net: ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})}
		h := core.Hosts[0]
		claim := &pb.PostClaimRequest{Claim: h.ClaimCommand(h.Work(256, 256)).GetClaim()}
		healthtest.Run(t, core.Net, func(t *testing.T, k *healthtest.Keeper) {
			now := func() int64 { return core.View().Summary().GetSealAt() + lateMs }
			s := New(Config{Network: core.Network, Core: core, Latest: k.Latest, Health: k.Health, Now: now, Submitted: func() {}})
			s.Prove = func(context.Context, []*pb.Command, []ledger.Result) []*pb.Acknowledgement {
				return []*pb.Acknowledgement{nil}
			}
			go func() { _ = s.Run(t.Context()) }()
			synctest.Wait()
			start := time.Now()
			_, err := s.PostClaim(t.Context(), claim)
			waited := time.Since(start) > 0
			if late := lateMs > 0; pb.ReasonOf(err) != want || waited != late || (core.submitted.Load() == 0) != late {
				t.Errorf("%d ms late: %v after %v, and %d were logged", lateMs, err, time.Since(start), core.submitted.Load())
			}
		})
	}
}

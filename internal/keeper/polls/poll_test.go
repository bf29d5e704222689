package polls

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/health/healthtest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAValidatorThatWaitsForABriefIsNotWokenByEveryEntry(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1, 0}})
	n.Hosts[1].Claim(256, 256) // a newcomer's claim has no brief until it is opened
	n.Seal()
	healthtest.Run(t, n, func(t *testing.T, k *healthtest.Keeper) {
		go func() {
			for range 2000 {
				time.Sleep(time.Millisecond)
				k.Latest.OnEntry.Fire()
			}
		}()
		k.Looks.Store(0)
		s := &Service{Latest: k.Latest, Health: k.Health}
		answer, err := s.GetBriefs(t.Context(), &pb.GetBriefsRequest{Round: protocol.FirstRound, Claims: []uint32{0}, WaitMs: 3000})
		if looks := k.Looks.Load(); err != nil || len(answer.GetBriefs()) > 0 || looks < 8 || looks > 20 {
			t.Errorf("it looked %d times during 2,000 entries, and got %v, %v", looks, answer, err)
		}
	})
}

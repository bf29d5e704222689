package prover

import (
	"context"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// oneRow is a keeper's copy of the weights, in which one key has so much.
type oneRow uint64

func (weight oneRow) table(epoch uint64) *weights.Table {
	return weights.NewTable(&pb.WeightsHead{Epoch: epoch, Classes: []*pb.ClassWeight{{}}}, []*pb.WeightRow{{Key: make([]byte, 32), Weight: uint64(weight)}})
}

// heldRow is a keeper's oneRow. It can be changed while the keeper answers a request that a majority has already met.
type heldRow struct{ atomic.Uint64 }

func (h *heldRow) Head(_ context.Context, epoch uint64) (*pb.WeightsHead, error) {
	return oneRow(h.Load()).table(epoch).Head, nil
}

func (*heldRow) SettledAfter(context.Context, uint64) uint64 { return 0 }

func (c *cluster) holdWeights(held ...oneRow) {
	for i, k := range c.keepers {
		if k.Weights == nil {
			k.Weights = new(heldRow)
		}
		k.Weights.(*heldRow).Store(uint64(held[i]))
	}
}

// proveWeight has a keeper prove its own copy, and verifies that.
func (c *cluster) proveWeight(t *testing.T, k *keeper) error {
	p := must(oneRow(k.Weights.(*heldRow).Load()).table(5).Prove([32]byte{}))
	if err := k.SignWeights(t.Context(), p.GetTable()); err != nil {
		return err
	}
	must(weights.Verify(c.network, p))
	return nil
}

func TestOneFaultyKeeperGetsNoFalseWeightSignedAndStopsNoTrueOne(t *testing.T) {
	c := newCluster(t, 0, inMemory)
	c.holdWeights(1000, 7, 7)
	if err := c.proveWeight(t, c.keepers[0]); pb.ReasonOf(err) != pb.Reason_REASON_UNAVAILABLE {
		t.Errorf("the false weight gives %v", err)
	}
	if err := c.proveWeight(t, c.keepers[1]); err != nil {
		t.Errorf("the true weight gives %v", err)
	}
}

func TestAKeptSignatureCountsOnlyWholeAndForItsOwnHead(t *testing.T) {
	c := newCluster(t, 0, inMemory)
	c.holdWeights(7, 7, 7)
	k := c.keepers[0]
	must(0, c.proveWeight(t, k))
	// The folder was of another history.
	c.holdWeights(8, 8, 8)
	must(0, c.proveWeight(t, k))
	must(k.signatures.file.WriteAt([]byte("damage"), 5*slotBytes+9))
	must(0, c.proveWeight(t, k))

	k.restart()
	c.keepers[1].down.Store(true)
	c.keepers[2].down.Store(true)
	if err := c.proveWeight(t, k); err != nil {
		t.Errorf("alone, it gives %v", err)
	}
}

package prover

import (
	"context"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAPanicInSigningFailsOnlyThatProof(t *testing.T) {
	k := newCluster(t, 4, inMemory).keepers[0]
	_, _, err := k.signTogether(t.Context(), nil, func(context.Context, *pb.Keeper) (*pb.Cosignature, error) { panic("planted") })
	if err == nil {
		t.Error("keepers that all failed have signed")
	}
	if _, err := k.prove(t.Context(), 0); err != nil {
		t.Error(err)
	}
}

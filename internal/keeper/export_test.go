package keeper

import (
	"context"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// PostAll posts a batch of commands.
func (k *Keeper) PostAll(ctx context.Context, commands []*pb.Command) ([]ledger.Result, error) {
	return k.postAll(ctx, commands)
}

// DamageShare puts a wrong share in the place of the one in memory.
func (k *Keeper) DamageShare(wrong beacon.Share) {
	k.held.Store(&heldShare{wrong, k.announced.Load().roster.GetGeneration()})
}

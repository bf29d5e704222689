package keeper

import "kestrelgrid.example/assay/beacon"

// DamageShare puts a wrong share in the place of the one in memory.
func (k *Keeper) DamageShare(wrong beacon.Share) {
	k.held.Store(&heldShare{wrong, k.announced.Load().roster.GetGeneration()})
}

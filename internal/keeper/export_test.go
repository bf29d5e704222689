package keeper

import (
	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/ledger"
)

// HoldLedger keeps the ledger's lock until release is called, as an apply that is stuck does.
func (k *Keeper) HoldLedger() (release func()) {
	held, released := make(chan struct{}), make(chan struct{})
	go k.core.Read(func(*ledger.Ledger) {
		close(held)
		<-released
	})
	<-held
	return func() { close(released) }
}

// DamageShare puts a wrong share in the place of the one in memory.
func (k *Keeper) DamageShare(wrong beacon.Share) {
	k.held.Store(&heldShare{wrong, k.announced.Load().roster.GetGeneration()})
}

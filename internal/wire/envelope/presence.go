package envelope

import "kestrelgrid.example/assay/internal/support/canon"

// PresenceAtRelay returns what a host signs to show a relay whose a connection is. Only that relay sees the signature, and no other server takes it.
func PresenceAtRelay(network []byte, relay uint64) []byte { return presenceHash(network, 0, relay) }

// PresenceAtKeeper is the same for a keeper.
func PresenceAtKeeper(network []byte, keeper uint64) []byte { return presenceHash(network, keeper, 0) }

func presenceHash(network []byte, keeper, relay uint64) []byte {
	return canon.New("presence").Bytes(network).Uint(keeper).Uint(relay).Sum()
}

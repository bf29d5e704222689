package protocol

import (
	"crypto/sha256"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// MaxRelays bounds a list of relays.
const MaxRelays = 1000

// RelaysHash returns what the operator signs to list relays.
func RelaysHash(network []byte, list *pb.RelayList) []byte {
	f := canon.New("relays").Bytes(network).Uint(list.GetGeneration()).Uint(uint64(len(list.GetRelays())))
	for _, relay := range list.GetRelays() {
		f = f.Uint(relay.GetId()).Text(relay.GetAddress()).Bytes(relay.GetTokenHash()).Bytes(relay.GetTlsKeyHash())
	}
	return f.Sum()
}

// Relays signs a list of relays as the operator.
func (s Signer) Relays(list *pb.RelayList) *pb.RelayList {
	list.Successions = s.Successions
	list.Signature = s.Sign(RelaysHash(s.Network, list))
	return list
}

// CheckRelays refuses a list of relays that is malformed, or that the network's operator has not signed.
func CheckRelays(network *pb.Network, list *pb.RelayList) error {
	if len(list.GetRelays()) > MaxRelays {
		return malformed("a network has at most %d relays, not %d", MaxRelays, len(list.GetRelays()))
	}
	var last uint64
	for _, relay := range list.GetRelays() {
		if relay.GetId() <= last {
			return malformed("relay IDs must rise from 1, but %d follows %d", relay.GetId(), last)
		}
		if relay.GetAddress() == "" || len(relay.GetTokenHash()) != sha256.Size || len(relay.GetTlsKeyHash()) != sha256.Size {
			return malformed("relay %d needs an address, and the hashes of a token and a TLS key", relay.GetId())
		}
		last = relay.GetId()
	}
	return CheckOperator(network, list.GetSuccessions(), RelaysHash(NetworkID(network), list), list.GetSignature())
}

// FindRelay returns the relay with the given ID, or nil.
func FindRelay(list *pb.RelayList, id uint64) *pb.Relay {
	for _, relay := range list.GetRelays() {
		if relay.GetId() == id {
			return relay
		}
	}
	return nil
}

package protocol

import (
	"cmp"
	"crypto/sha256"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// MaxRelays bounds a list of relays.
const MaxRelays = 1000

// generationsAKey is how many generations of the list each of the operator's keys has to itself. Those of a later
// key are higher, so nothing that a thief has signed outranks them. journal/owners.md has the alternative.
const generationsAKey = 1_000_000

// NextRelayGeneration returns the generation of the list that the operator signs after a given one.
func (s Signer) NextRelayGeneration(list *pb.RelayList) (uint64, error) {
	first := uint64(len(s.Successions)) * generationsAKey
	if list.GetGeneration() >= first+generationsAKey-1 {
		return 0, pb.Refuse(pb.Reason_REASON_LIMIT, "this key can sign no further list of relays; run `assay keys replace`")
	}
	return max(first, list.GetGeneration()+1), nil
}

// RelaysHash returns what the operator signs to list relays.
func RelaysHash(network []byte, list *pb.RelayList) []byte {
	f := canon.New("relays").Bytes(network).Uint(list.GetGeneration()).Uint(uint64(len(list.GetRelays())))
	for _, relay := range list.GetRelays() {
		f = f.Uint(relay.GetId()).Text(relay.GetAddress()).Bytes(relay.GetTokenHash()).Bytes(relay.GetTlsKeyHash())
	}
	return f.Sum()
}

// ReservationHash returns what the operator signs to reserve the generations of the list of relays up to a given one.
func ReservationHash(network []byte, generation uint64) []byte {
	return canon.New("reserve-relays").Bytes(network).Uint(generation).Sum()
}

// CheckReservation refuses a reservation that the last key of a chain has not signed, or that is beyond its generations.
func CheckReservation(network *pb.Network, chain []*pb.Succession, generation uint64, signature []byte) error {
	if err := checkRelayGeneration(generation, chain); err != nil {
		return err
	}
	return CheckOperator(network, chain, ReservationHash(NetworkID(network), generation), signature)
}

func checkRelayGeneration(generation uint64, chain []*pb.Succession) error {
	if generation/generationsAKey != uint64(len(chain)) {
		return malformed("generation %d of the relays is not one that a key with %d successions signs", generation, len(chain))
	}
	return nil
}

// Relays signs a list of relays as the operator.
func (s Signer) Relays(list *pb.RelayList) *pb.RelayList {
	list.Successions = s.Successions
	list.Signature = s.Sign(RelaysHash(s.Network, list))
	if list.GetSites() != nil {
		list.Sites.Signature = s.Sign(SitesHash(s.Network, list))
	}
	return list
}

// CheckRelays refuses a list of relays that is malformed, or that the network's operator has not signed.
func CheckRelays(network *pb.Network, list *pb.RelayList) error {
	if len(list.GetRelays()) > MaxRelays {
		return malformed("a network has at most %d relays, not %d", MaxRelays, len(list.GetRelays()))
	}
	if err := checkRelayGeneration(list.GetGeneration(), list.GetSuccessions()); err != nil {
		return err
	}
	var last uint64
	for _, relay := range list.GetRelays() {
		if relay.GetId() <= last || relay.GetId() > list.GetGeneration() {
			return malformed("relay IDs must rise from 1 to at most the list's generation, but %d follows %d", relay.GetId(), last)
		}
		if relay.GetAddress() == "" || len(relay.GetTokenHash()) != sha256.Size || len(relay.GetTlsKeyHash()) != sha256.Size {
			return malformed("relay %d needs an address, and the hashes of a token and a TLS key", relay.GetId())
		}
		last = relay.GetId()
	}
	return cmp.Or(CheckOperator(network, list.GetSuccessions(), RelaysHash(NetworkID(network), list), list.GetSignature()), checkSites(network, list))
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

package setup

import (
	"fmt"
	"os"
	"slices"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Relay returns a relay's key folder.
func (l Layout) Relay(id uint64) keys.Folder { return keys.Folder(l.path(pki.RelayName(id))) }

// HasRelay reports whether something has the name of a relay's key folder.
func (l Layout) HasRelay(id uint64) bool {
	_, err := os.Lstat(string(l.Relay(id)))
	return err == nil
}

// AddRelays writes the key folders of new relays, and returns the unsigned list that follows from a given one.
// A relay's ID is the generation that it adds, so no ID is ever used twice. An address that is listed keeps its relay.
func (l Layout) AddRelays(operator protocol.Signer, authority *pki.Authority, list *pb.RelayList, addresses []string) (*pb.RelayList, error) {
	next := &pb.RelayList{Generation: list.GetGeneration(), Relays: slices.Clone(list.GetRelays()), Successions: operator.Successions}
	for _, address := range UnlistedAddresses(list, addresses) {
		if len(next.GetRelays()) == protocol.MaxRelays {
			return nil, fmt.Errorf("a network has at most %d relays", protocol.MaxRelays)
		}
		id, err := operator.NextRelayGeneration(next)
		if err != nil {
			return nil, err
		}
		next.Generation = id
		hosts, err := Addresses{API: address}.Hosts()
		if err != nil {
			return nil, err
		}
		relay, err := l.Relay(id).GenerateRelay(authority, id, hosts)
		if err != nil {
			return nil, fmt.Errorf("write the keys of relay %d, whose folder must be new: %w", id, err)
		}
		relay.Address = address
		next.Relays = append(next.Relays, relay)
	}
	return next, nil
}

// CheckRelayAddresses refuses addresses at which no relay can serve.
func CheckRelayAddresses(addresses []string, keepers []*pb.Keeper) error {
	relays := make([]*pb.Relay, len(addresses))
	for i, address := range addresses {
		if _, _, err := splitAddress(address); err != nil {
			return err
		}
		relays[i] = &pb.Relay{Address: address}
	}
	return CheckAddresses(keepers, relays...)
}

// RelayAt returns the listed relay that has an address, or nil.
func RelayAt(list *pb.RelayList, address string) *pb.Relay {
	for _, relay := range list.GetRelays() {
		if portOf(relay.GetAddress()) == portOf(address) {
			return relay
		}
	}
	return nil
}

// UnlistedAddresses returns, once each, the addresses at which no relay is listed.
func UnlistedAddresses(list *pb.RelayList, addresses []string) (unlisted []string) {
	seen := map[string]bool{}
	for _, address := range addresses {
		if RelayAt(list, address) == nil && !seen[portOf(address)] {
			unlisted = append(unlisted, address)
		}
		seen[portOf(address)] = true
	}
	return unlisted
}

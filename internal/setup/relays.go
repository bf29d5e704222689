package setup

import (
	"fmt"
	"net"
	"slices"
	"strconv"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Relay returns a relay's key folder.
func (l Layout) Relay(id uint64) keys.Folder { return keys.Folder(l.path(pki.RelayName(id))) }

// AddRelays writes the key folders of new relays, and returns the signed list that follows from a given one.
// A relay's ID is the generation that it adds, so no ID is ever used twice. An address that is listed keeps its relay.
func (l Layout) AddRelays(operator protocol.Signer, authority *pki.Authority, list *pb.RelayList, addresses []string) (*pb.RelayList, error) {
	if err := checkRelayAddresses(addresses); err != nil {
		return nil, err
	}
	next := &pb.RelayList{Generation: list.GetGeneration(), Relays: slices.Clone(list.GetRelays())}
	for _, address := range addresses {
		if slices.ContainsFunc(next.GetRelays(), func(r *pb.Relay) bool { return r.GetAddress() == address }) {
			continue
		}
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
	return operator.Relays(next), nil
}

func checkRelayAddresses(addresses []string) error {
	for _, address := range addresses {
		host, port, _ := net.SplitHostPort(address) // a mistake leaves both empty
		number, err := strconv.ParseUint(port, 10, 16)
		if err != nil || number == 0 || !pki.IsHost(host) {
			return fmt.Errorf("%q is not HOST:PORT with a port from 1 to 65535", address)
		}
	}
	return nil
}

// RemoveRelays returns the signed list that follows from a given one without some relays.
func RemoveRelays(operator protocol.Signer, list *pb.RelayList, ids []uint64) (*pb.RelayList, error) {
	for _, id := range ids {
		if protocol.FindRelay(list, id) == nil {
			return nil, fmt.Errorf("no relay %d is listed", id)
		}
	}
	generation, err := operator.NextRelayGeneration(list)
	if err != nil {
		return nil, err
	}
	staying := slices.DeleteFunc(slices.Clone(list.GetRelays()), func(r *pb.Relay) bool { return slices.Contains(ids, r.GetId()) })
	return operator.Relays(&pb.RelayList{Generation: generation, Relays: staying}), nil
}

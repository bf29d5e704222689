package setup

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"strconv"

	"kestrelgrid.example/assay/internal/consensus/pki"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Addresses are one keeper's two ports, each as HOST:PORT.
type Addresses struct{ API, Peer string }

// ParseAddresses checks a keeper's addresses. If peer is empty, it is the port after the API's.
func ParseAddresses(api, peer string) (Addresses, error) {
	host, port, err := splitAddress(api)
	if err != nil {
		return Addresses{}, err
	}
	peer = cmp.Or(peer, net.JoinHostPort(host, strconv.FormatUint(port+1, 10)))
	_, _, err = splitAddress(peer)
	return Addresses{API: api, Peer: peer}, err
}

func splitAddress(address string) (host string, port uint64, err error) {
	host, text, err := net.SplitHostPort(address)
	if err == nil {
		port, err = strconv.ParseUint(text, 10, 16)
	}
	if err != nil || port == 0 || !pki.IsHost(host) || net.ParseIP(host).IsUnspecified() {
		return "", 0, fmt.Errorf("%.100q is not a HOST:PORT that others can reach, with a port from 1 to %d", address, math.MaxUint16)
	}
	return host, port, nil
}

// Hosts returns the names by which clients may know the keeper, for its certificate.
func (a Addresses) Hosts() ([]string, error) {
	host, _, err := net.SplitHostPort(a.API)
	if net.ParseIP(host).IsLoopback() {
		return []string{host, "localhost"}, nil
	}
	return []string{host}, err
}

// CheckAddresses refuses keepers that would share a port.
func CheckAddresses(keepers []*pb.Keeper) error {
	holder := map[string]uint64{}
	for _, k := range keepers {
		for _, address := range []string{k.GetAddress(), k.GetPeerAddress()} {
			if other, taken := holder[address]; taken {
				return fmt.Errorf("keepers %d and %d would both use %s; each has one port for the API and one for its peers", other, k.GetId(), address)
			}
			holder[address] = k.GetId()
		}
	}
	return nil
}

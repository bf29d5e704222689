package setup

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"strconv"
	"strings"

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
	if err != nil || port == 0 || !pki.IsHost(host) || net.ParseIP(host).IsUnspecified() || net.ParseIP(host).IsMulticast() {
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

// CheckAddresses refuses keepers that would share a port, with each other or with one of the given relays.
func CheckAddresses(keepers []*pb.Keeper, relays ...*pb.Relay) error {
	holder := map[string]uint64{}
	for _, k := range keepers {
		for _, address := range []string{k.GetAddress(), k.GetPeerAddress()} {
			if other, taken := holder[portOf(address)]; taken {
				return fmt.Errorf("keepers %d and %d would both use %s; each has one port for the API and one for its peers", other, k.GetId(), address)
			}
			holder[portOf(address)] = k.GetId()
		}
	}
	for _, relay := range relays {
		if keeper, taken := holder[portOf(relay.GetAddress())]; taken {
			return fmt.Errorf("keeper %d and a relay would both use %s; a relay needs a port of its own", keeper, relay.GetAddress())
		}
	}
	return nil
}

// portOf returns the same text for all spellings of an address.
func portOf(address string) string {
	host, port, err := splitAddress(address)
	if err != nil {
		return address
	}
	host = strings.TrimSuffix(strings.ToLower(host), ".")
	if ip := net.ParseIP(host); ip != nil {
		host = ip.String()
	} else if host == "localhost" {
		host = "127.0.0.1"
	}
	return fmt.Sprint(host, " ", port)
}

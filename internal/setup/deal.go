package setup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/keys"
	"kestrelgrid.example/assay/internal/pki"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// firstGeneration is the generation of the roster in genesis.
const firstGeneration = 1

// Addresses are one keeper's two ports, each as HOST:PORT.
type Addresses struct{ API, Peer string }

// Hosts returns the names by which clients may know the keeper, for its certificate.
func (a Addresses) Hosts() ([]string, error) {
	host, _, err := net.SplitHostPort(a.API)
	if net.ParseIP(host).IsLoopback() {
		return []string{host, "localhost"}, nil
	}
	return []string{host}, err
}

// Plan describes a new network.
type Plan struct {
	Name string
	// Keepers get the IDs 1, 2 and so on.
	Keepers []Addresses
	// Genesis returns the first checkpoint once the roster is known, as ledger.Genesis does.
	Genesis func(*pb.Roster) (*pb.Checkpoint, error)
}

// Dealt is what Deal wrote.
type Dealt struct {
	Layout   Layout
	Network  *pb.Network
	Genesis  *pb.Checkpoint
	Operator protocol.Signer
}

// Deal writes every file of a new network into dir, and founds each
// keeper's data folder. The calling process sees all secrets, so this is
// for a network whose keepers share one machine.
func Deal(dir string, plan Plan) (*Dealt, error) {
	layout := Layout(dir)
	if _, err := os.Lstat(layout.Network()); err == nil {
		return nil, fmt.Errorf("%s already holds a network", dir)
	}
	if n := len(plan.Keepers); n == 0 || n > protocol.MaxKeepers {
		return nil, fmt.Errorf("a network has 1 to %d keepers, not %d", protocol.MaxKeepers, n)
	}
	authority, err := pki.NewAuthority(plan.Name)
	if err != nil {
		return nil, err
	}
	roster, err := dealKeepers(layout, authority, plan.Keepers)
	if err != nil {
		return nil, err
	}
	genesis, err := plan.Genesis(roster)
	if err != nil {
		return nil, err
	}
	operator, err := keys.Generate(layout.OperatorKey())
	if err != nil {
		return nil, err
	}
	if err := errors.Join(keys.WriteNew(layout.Authority(), authority.CertPEM), keys.WriteNew(layout.AuthorityKey(), authority.KeyPEM)); err != nil {
		return nil, err
	}
	network := &pb.Network{
		Version: protocol.Version, Name: plan.Name, Keepers: roster.GetKeepers(), CaPem: string(authority.CertPEM),
		GroupKey:    beacon.Group{Commits: roster.GetCommits()}.Key(),
		OperatorKey: keys.Public(operator),
		GenesisHash: protocol.CheckpointHash(genesis),
	}
	for _, k := range network.GetKeepers() {
		if err := Found(layout.Data(k.GetId()), network, k.GetId()); err != nil {
			return nil, err
		}
	}
	signer := protocol.Signer{Network: protocol.NetworkID(network), Key: operator}
	return &Dealt{Layout: layout, Network: network, Genesis: genesis, Operator: signer}, layout.Publish(network, genesis)
}

// dealKeepers fills every keeper's key folder and returns their roster.
func dealKeepers(layout Layout, authority *pki.Authority, addresses []Addresses) (*pb.Roster, error) {
	ids := make([]uint64, len(addresses))
	for i := range ids {
		ids[i] = uint64(i + 1)
	}
	group, shares, err := beacon.Deal(ids, rand.Reader)
	if err != nil {
		return nil, err
	}
	roster := &pb.Roster{Generation: firstGeneration, Commits: group.Commits}
	for i, at := range addresses {
		folder := layout.Keys(ids[i])
		signing, tlsKey, err := folder.Generate()
		if err != nil {
			return nil, err
		}
		hosts, err := at.Hosts()
		if err != nil {
			return nil, err
		}
		certificate, err := authority.Sign(tlsKey, ids[i], hosts)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(keys.WriteNew(folder.Path(keys.CertificateFile), certificate), folder.SaveShare(firstGeneration, shares[i])); err != nil {
			return nil, err
		}
		roster.Keepers = append(roster.Keepers, &pb.Keeper{Id: ids[i], Address: at.API, PeerAddress: at.Peer, Key: signing})
	}
	return roster, nil
}

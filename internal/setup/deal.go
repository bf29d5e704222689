package setup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// firstGeneration is the generation of the roster in genesis.
const firstGeneration = 1

// Addresses are one keeper's two ports, each as HOST:PORT.
type Addresses struct{ API, Peer string }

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

// Deal writes every file of a new network into dir. The calling process sees
// all secrets, so this is for a network whose keepers share one machine.
func Deal(dir string, plan Plan) (*Dealt, error) {
	layout := Layout(dir)
	if _, err := os.Lstat(layout.Network()); err == nil {
		return nil, fmt.Errorf("%s already holds a network", dir)
	}
	if n := len(plan.Keepers); n == 0 || n > protocol.MaxKeepers {
		return nil, fmt.Errorf("a network has 1 to %d keepers, not %d", protocol.MaxKeepers, n)
	}
	authority, err := keys.NewAuthority()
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
	if err := authority.Save(layout.Authority(), layout.AuthorityKey()); err != nil {
		return nil, err
	}
	network := &pb.Network{
		Version: protocol.Version, Name: plan.Name, Keepers: roster.GetKeepers(), CaPem: authority.PEM(),
		GroupKey:    beacon.Group{Commits: roster.GetCommits()}.Key(),
		OperatorKey: keys.Public(operator),
		GenesisHash: protocol.CheckpointHash(genesis),
	}
	signer := protocol.Signer{Network: protocol.NetworkID(network), Key: operator}
	return &Dealt{Layout: layout, Network: network, Genesis: genesis, Operator: signer}, layout.Publish(network, genesis)
}

// dealKeepers fills every keeper's key folder and returns their roster.
func dealKeepers(layout Layout, authority *keys.Authority, addresses []Addresses) (*pb.Roster, error) {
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
		certificate, err := authority.Issue(ids[i], tlsKey, at.API, at.Peer)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(folder.SaveCertificate(certificate), folder.SaveShare(firstGeneration, shares[i])); err != nil {
			return nil, err
		}
		roster.Keepers = append(roster.Keepers, &pb.Keeper{Id: ids[i], Address: at.API, PeerAddress: at.Peer, Key: signing})
	}
	return roster, nil
}

package setup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// FirstGeneration is the generation of the roster in genesis.
const FirstGeneration = 1

// Plan describes a new network.
type Plan struct {
	Name string
	// Keepers get the IDs 1, 2 and so on.
	Keepers []Addresses
	// Relays are the addresses of the first relays, if any. Only Deal sets them up.
	Relays []string
	// Sites names the site of each keeper, and then of each relay. It may be empty.
	Sites []string
	// Configure, if set, adds to a keeper's folder. Only Deal calls it, before it writes the network file.
	Configure func(id uint64) error
	// Genesis returns the first checkpoint once the roster is known, as ledger.Genesis does.
	Genesis func(*pb.Roster) (*pb.Checkpoint, error)
}

// Dealt is a new network, as its operator holds it.
type Dealt struct {
	Layout    Layout
	Network   *pb.Network
	Genesis   *pb.Checkpoint
	Operator  protocol.Signer
	Authority *pki.Authority
}

// Deal writes every file of a new network into dir, and founds each
// keeper's data folder. The calling process sees all secrets, so this is
// for a network whose keepers share one machine.
func Deal(dir string, plan Plan) (*Dealt, error) {
	layout := Layout(dir)
	if err := errors.Join(layout.CheckNew(len(plan.Keepers)), plan.CheckSites(len(plan.Keepers))); err != nil {
		return nil, err
	}
	roster, tlsKeys := &pb.Roster{Generation: FirstGeneration}, make([][]byte, len(plan.Keepers))
	for i, at := range plan.Keepers {
		entry, tlsKey, err := layout.Keys(uint64(i + 1)).Generate()
		if err != nil {
			return nil, err
		}
		entry.Id, entry.Address, entry.PeerAddress = uint64(i+1), at.API, at.Peer
		roster.Keepers, tlsKeys[i] = append(roster.Keepers, entry), tlsKey
	}
	if err := CheckRelayAddresses(plan.Relays, roster.GetKeepers()); err != nil {
		return nil, err
	}
	group, shares, err := beacon.Deal(IDs(roster.GetKeepers()), rand.Reader)
	if err != nil {
		return nil, err
	}
	roster.Commits = group.Commits
	dealt, err := layout.Charter(plan, roster)
	if err != nil {
		return nil, err
	}
	for i, k := range roster.GetKeepers() {
		certificate, err := Certify(dealt.Authority, k, tlsKeys[i])
		if err != nil {
			return nil, err
		}
		folder := layout.Keys(k.GetId())
		err = errors.Join(folder.SaveCertificate(certificate), folder.SaveShare(FirstGeneration, shares[i]), Found(layout.Data(k.GetId()), dealt.Network, dealt.Genesis, k.GetId()))
		if err == nil && plan.Configure != nil {
			err = plan.Configure(k.GetId())
		}
		if err != nil {
			return nil, err
		}
	}
	if err := dealt.ListServers(plan); err != nil {
		return nil, err
	}
	return dealt, layout.Publish(dealt.Network, dealt.Genesis)
}

// CheckNew reports why the folder cannot take a new network of so many keepers.
func (l Layout) CheckNew(keepers int) error {
	for _, path := range []string{l.Network(), l.OperatorKey()} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s already holds a network, or part of one: %s exists", l, path)
		}
	}
	if keepers == 0 || keepers > protocol.MaxKeepers {
		return fmt.Errorf("a network has 1 to %d keepers, not %d", protocol.MaxKeepers, keepers)
	}
	return nil
}

// Charter defines a new network with the given first roster. It writes the
// operator's key and the certificate authority, and leaves the rest to Publish.
func (l Layout) Charter(plan Plan, roster *pb.Roster) (*Dealt, error) {
	genesis, err := plan.Genesis(roster)
	if err != nil {
		return nil, err
	}
	if len(plan.Sites) > 0 && genesis.GetVersion() < protocol.Version7 {
		return nil, fmt.Errorf("sites need rules 7, and this network begins under rules %d: state them with `assay sites set` once it is upgraded", genesis.GetVersion())
	}
	authority, err := pki.NewAuthority(plan.Name)
	if err != nil {
		return nil, err
	}
	operator, err := keys.Generate(l.OperatorKey())
	if err != nil {
		return nil, err
	}
	if err := errors.Join(keys.WriteNew(l.Authority(), authority.CertPEM), keys.WriteSecret(l.AuthorityKey(), authority.KeyPEM)); err != nil {
		return nil, err
	}
	// That refused to write over somebody's certificate, but made this one private.
	if err := writePublic(l.Authority(), authority.CertPEM); err != nil {
		return nil, err
	}
	network := &pb.Network{
		Version: protocol.NetworkFileVersion, Name: plan.Name, Keepers: roster.GetKeepers(), CaPem: string(authority.CertPEM),
		GroupKey:    beacon.Group{Commits: roster.GetCommits()}.Key(),
		OperatorKey: keys.Public(operator),
		GenesisHash: protocol.CheckpointHash(genesis),
	}
	signer := protocol.Signer{Network: protocol.NetworkID(network), Key: operator}
	return &Dealt{Layout: l, Network: network, Genesis: genesis, Operator: signer, Authority: authority}, nil
}

// Certify returns the TLS certificate for a keeper's entry in a roster.
func Certify(authority *pki.Authority, k *pb.Keeper, tlsKey []byte) ([]byte, error) {
	hosts, err := Addresses{API: k.GetAddress()}.Hosts()
	if err != nil {
		return nil, err
	}
	return authority.Sign(tlsKey, k.GetId(), hosts)
}

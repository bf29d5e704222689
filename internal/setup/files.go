// Package setup reads and writes the files that define a network, and deals
// all of them at once for a network on one machine.
package setup

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Layout is the path of a folder that holds a network's files.
type Layout string

// Network returns the path of the network file, which is public.
func (l Layout) Network() string { return l.path("network.json") }

// Genesis returns the path of the first checkpoint, which only keepers need.
func (l Layout) Genesis() string { return l.path("genesis.bin") }

// Authority returns the path of the certificate that verifies keepers, for curl and browsers.
func (l Layout) Authority() string { return l.path("ca.pem") }

// AuthorityKey returns the path of the key that signs keepers' certificates.
func (l Layout) AuthorityKey() string { return l.path("ca.key") }

// OperatorKey returns the path of the key that signs orders.
func (l Layout) OperatorKey() string { return l.path("operator.key") }

// SpareKey returns the path of the key that reads payout addresses if the payer's is lost.
func (l Layout) SpareKey() string { return l.path("spare.key") }

// Hosts returns the folder of the hosts whose keys were made at set-up.
func (l Layout) Hosts() string { return l.path("hosts") }

// Keys returns a keeper's key folder.
func (l Layout) Keys(id uint64) keys.Folder { return keys.Folder(l.keeperPath(id, "keys")) }

// Data returns the path of a keeper's data folder.
func (l Layout) Data(id uint64) string { return l.keeperPath(id, "data") }

// Keeper returns the folder of a keeper that was dealt on this machine.
func (l Layout) Keeper(id uint64) string { return l.keeperPath(id, "") }

func (l Layout) path(name string) string { return filepath.Join(string(l), name) }

func (l Layout) keeperPath(id uint64, name string) string {
	return filepath.Join(string(l), fmt.Sprintf("keeper-%d", id), name)
}

// Publish writes the network file and the genesis file. The network file
// comes last, so a folder that has one is complete.
func (l Layout) Publish(network *pb.Network, genesis *pb.Checkpoint) error {
	return Publish(network, genesis, func(name string, data []byte, mode fs.FileMode) error {
		return disk.Replace(filepath.Join(string(l), name), data, mode)
	})
}

// Publish is Layout.Publish for any place that takes files by name.
func Publish(network *pb.Network, genesis *pb.Checkpoint, write func(name string, data []byte, mode fs.FileMode) error) error {
	first, err := proto.Marshal(genesis)
	if err != nil {
		return err
	}
	if err := write(Layout("").Genesis(), first, 0o600); err != nil {
		return err
	}
	return writeNetwork(Layout("").Network(), network, write)
}

// WriteNetwork writes a network file that lists the given keepers. Anyone may read it.
func WriteNetwork(path string, network *pb.Network, keepers []*pb.Keeper) error {
	network = proto.CloneOf(network)
	network.Keepers = keepers
	return writeNetwork(path, network, disk.Replace)
}

func writeNetwork(path string, network *pb.Network, write func(string, []byte, fs.FileMode) error) error {
	text, err := protocol.FormatNetwork(network)
	if err != nil {
		return err
	}
	return write(path, append(text, '\n'), 0o644)
}

func writePublic(path string, text []byte) error { return disk.Replace(path, text, 0o644) }

// LoadAuthority reads the key that signs a network's certificates. The file of a
// later authority has its certificate too, so it works with any of the network's files.
func LoadAuthority(keyPath string, network *pb.Network) (*pki.Authority, error) {
	key, err := os.ReadFile(keyPath)
	if err != nil {
		return nil, fmt.Errorf("read the certificate authority's key: %w", err)
	}
	return pki.LoadAuthority(slices.Concat(key, []byte(network.GetCaPem())), key)
}

// ReplaceAuthority makes a new authority, and writes it over the old one's key and certificate.
// The old key may be missing or damaged, but a file with any other secret is refused.
func (l Layout) ReplaceAuthority(keyPath, name string) (*pki.Authority, error) {
	if keys.HoldsSigningSecret(keyPath) {
		return nil, fmt.Errorf("%s holds a signing key or a seed share, not the certificate authority's key, so it is not written over", keyPath)
	}
	authority, err := pki.NewAuthority(name)
	if err != nil {
		return nil, err
	}
	secret := slices.Concat(authority.KeyPEM, authority.CertPEM)
	if err = keys.WriteSecret(keyPath, secret); errors.Is(err, fs.ErrExist) {
		err = keys.Replace(keyPath, secret)
	}
	if err != nil {
		return nil, err
	}
	return authority, writePublic(l.Authority(), authority.CertPEM)
}

// LoadGenesis reads a genesis file and checks it against the network file's hash.
func LoadGenesis(path string, network *pb.Network) (*pb.Checkpoint, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the genesis file: %w", err)
	}
	genesis, err := ParseGenesis(data, network)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

// ParseGenesis reads the content of a network's genesis file.
func ParseGenesis(data []byte, network *pb.Network) (*pb.Checkpoint, error) {
	genesis := new(pb.Checkpoint)
	if err := proto.Unmarshal(data, genesis); err != nil {
		return nil, fmt.Errorf("not a genesis file: %w", err)
	}
	if !IsGenesisOf(network, genesis) {
		return nil, errors.New("it is damaged, or the genesis of another network")
	}
	return genesis, nil
}

// IsGenesisOf reports whether a checkpoint is the one that a network starts from, with the module that it names.
func IsGenesisOf(network *pb.Network, genesis *pb.Checkpoint) bool {
	hasModule := protocol.CheckModules(genesis) == nil
	return hasModule && bytes.Equal(protocol.CheckpointHash(genesis), network.GetGenesisHash())
}

// LoadOperator reads the operator's key and checks that it is this network's.
func LoadOperator(path string, network *pb.Network) (protocol.Signer, error) {
	key, err := keys.Load(path)
	if err != nil {
		return protocol.Signer{}, err
	}
	signer := OperatorSigner(key, network, network.GetSuccessions())
	if !signer.IsOperator() {
		return protocol.Signer{}, NotOperator(path, network)
	}
	return signer, nil
}

// OperatorSigner returns a signer of orders, whose key may be the operator's first, a later one or the payments key.
func OperatorSigner(key ed25519.PrivateKey, network *pb.Network, successions []*pb.Succession) protocol.Signer {
	return protocol.Signer{Network: protocol.NetworkID(network), Key: key, For: network.GetOperatorKey(), Successions: successions}
}

// NotOperator is the error for a key file that is not the operator's.
func NotOperator(path string, network *pb.Network) error {
	return fmt.Errorf("%s is not the operator key of network %q, or has been replaced", path, network.GetName())
}

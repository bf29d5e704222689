// Package protocol defines what every party must compute alike: the hashes
// and signatures of the record's messages, and the limits on them. It is pure.
// docs/protocol.md states the same in words.
package protocol

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// NetworkID names a network. It is part of everything signed, so nothing can
// be replayed in another. Keepers and their certificates may change under it.
func NetworkID(n *pb.Network) []byte {
	return canon.New("network").Text(n.GetName()).Bytes(n.GetGroupKey()).
		Bytes(n.GetOperatorKey()).Bytes(n.GetGenesisHash()).Sum()
}

// ParseNetwork reads a network file.
func ParseNetwork(text []byte) (*pb.Network, error) {
	n := new(pb.Network)
	if err := protojson.Unmarshal(text, n); err != nil {
		return nil, fmt.Errorf("not a network file: %w", err)
	}
	if err := CheckVersion("the network file", n.GetVersion()); err != nil {
		return nil, err
	}
	if len(n.GetOperatorKey()) != ed25519.PublicKeySize || len(n.GetGenesisHash()) != sha256.Size || len(n.GetGroupKey()) == 0 {
		return nil, errors.New("the network file needs operator_key, genesis_hash and group_key")
	}
	if err := CheckSuccessions(n, n.GetSuccessions()); err != nil {
		return nil, fmt.Errorf("the network file's successions: %w", err)
	}
	if n.GetRelays() != nil {
		if err := CheckRelays(n, n.GetRelays()); err != nil {
			return nil, fmt.Errorf("the network file's relays, which only `assay relays` and `assay sites` may change: %w", err)
		}
	}
	return n, CheckKeepers(n.GetKeepers())
}

// FormatNetwork returns the text of a network file.
func FormatNetwork(n *pb.Network) ([]byte, error) {
	return protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(n)
}

// MaxKeepers bounds a roster.
const MaxKeepers = 15

// CheckKeepers reports what is wrong with a list of keepers.
func CheckKeepers(keepers []*pb.Keeper) error {
	if len(keepers) == 0 || len(keepers) > MaxKeepers {
		return malformed("a network has 1 to %d keepers, not %d", MaxKeepers, len(keepers))
	}
	var last uint64
	for _, k := range keepers {
		if k.GetId() <= last {
			return malformed("keeper IDs must rise from 1, but %d follows %d", k.GetId(), last)
		}
		if len(k.GetKey()) != ed25519.PublicKeySize || k.GetAddress() == "" || k.GetPeerAddress() == "" {
			return malformed("keeper %d needs a key, an address and a peer address", k.GetId())
		}
		last = k.GetId()
	}
	return nil
}

// FindKeeper returns the keeper with the given ID, or nil.
func FindKeeper(keepers []*pb.Keeper, id uint64) *pb.Keeper {
	for _, k := range keepers {
		if k.GetId() == id {
			return k
		}
	}
	return nil
}

// Majority returns how many of n keepers are more than half.
func Majority(n int) int { return n/2 + 1 }

// DebitKeepers returns how many of n keepers a payout waits for: so many that two such sets share two keepers, and so
// a sound one. Of three that would be all, and any one could stop payouts, so there it is a majority.
func DebitKeepers(n int) int {
	const fewestWithOneToSpare = 4
	if n < fewestWithOneToSpare {
		return Majority(n)
	}
	return Majority(n + 1)
}

func malformed(format string, args ...any) error {
	return pb.Refuse(pb.Reason_REASON_MALFORMED, format, args...)
}

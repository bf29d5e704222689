package proof

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Fork is two signed heads that cannot both be true. As an error, it says who signed them.
type Fork struct {
	Smaller, Larger Head
	// Prefix shows what Larger holds at Smaller's size. It is nil if the sizes are equal.
	Prefix *pb.Prefix
}

func (f *Fork) Error() string {
	return fmt.Sprintf("two histories: %s signed a tree of %d facts that is not the start of the tree of %d that %s signed",
		f.Smaller.Signers(), f.Smaller.N, f.Larger.N, f.Larger.Signers())
}

// Evidence returns the fork in the form that VerifyFork checks.
func (f *Fork) Evidence() *pb.Fork {
	return &pb.Fork{Version: Version, Smaller: f.Smaller.Note, Larger: f.Larger.Note, Prefix: f.Prefix}
}

// Signers says in words who signed the head.
func (h Head) Signers() string {
	switch {
	case h.Majority:
		return "a majority of keepers"
	case len(h.Keepers) == 0:
		return "a keeper that the network file does not list"
	case len(h.Keepers) == 1:
		return fmt.Sprint("keeper ", h.Keepers[0])
	}
	return fmt.Sprint("keepers ", h.Keepers)
}

// VerifyFork checks evidence that keepers have shown two histories.
func VerifyFork(network *pb.Network, evidence *pb.Fork) (*Fork, error) {
	smaller, smallerErr := OpenHead(network, network.GetKeepers(), evidence.GetSmaller())
	larger, largerErr := OpenHead(network, network.GetKeepers(), evidence.GetLarger())
	if err := errors.Join(checkVersion(evidence.GetVersion()), smallerErr, largerErr); err != nil {
		return nil, err
	}
	fork, err := compare(smaller, larger, evidence.GetPrefix())
	if fork == nil && err == nil {
		err = errors.New("the two heads are of one history")
	}
	return fork, err
}

// compare returns a fork if larger does not extend smaller, and an error if prefix shows neither that nor the opposite.
func compare(smaller, larger Head, prefix *pb.Prefix) (*Fork, error) {
	held := larger.Hash
	if smaller.N != larger.N {
		all, err := hashes(append([][]byte{prefix.GetHash()}, prefix.GetPath()...))
		if err == nil {
			held, err = all[0], tlog.CheckTree(all[1:], larger.N, larger.Hash, smaller.N, all[0])
		}
		if err != nil {
			return nil, fmt.Errorf("the proof of the first %d facts does not fit the tree of %d: %w", smaller.N, larger.N, err)
		}
	}
	if held == smaller.Hash {
		return nil, nil
	}
	return &Fork{Smaller: smaller, Larger: larger, Prefix: prefix}, nil
}

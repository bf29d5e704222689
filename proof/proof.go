// Package proof verifies, from the network file alone, that a verdict,
// resolution, settlement, weight or line of a statement is on the record, and that keepers show one history.
//
// Facts are the leaves of an append-only RFC 6962 Merkle tree. A head is that
// tree's size and hash, as a signed note. docs/verify.md states the formats.
package proof

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// Version is the format version of proofs and forks.
	Version = 1
	// MaxFacts is the most facts in one proof.
	MaxFacts = 8
)

// Leaf returns a fact's hash in the tree of the network with the given ID.
func Leaf(network []byte, fact *pb.Fact) tlog.Hash {
	return tlog.RecordHash(protocol.FactHash(network, fact))
}

// Verify checks that a majority of the network's keepers, past or present,
// signed a tree that holds every fact of p, and any lines or weights that it has. It returns
// that tree's head, which is empty for a proof with no facts.
func Verify(network *pb.Network, p *pb.Proof) (Head, error) {
	if err := checkVersion(p.GetVersion()); err != nil {
		return Head{}, err
	}
	if p.GetStatement() != nil {
		if err := VerifyLines(network, p.GetStatement()); err != nil {
			return Head{}, err
		}
	}
	if p.GetWeight() != nil {
		if _, err := weights.Verify(network, p.GetWeight()); err != nil {
			return Head{}, err
		}
	}
	if len(p.GetWeightPages()) > 0 {
		if err := weights.VerifyTable(network, p.GetWeightPages()); err != nil {
			return Head{}, err
		}
	}
	if len(p.GetInclusions()) == 0 && p.GetHead() == "" && (p.GetStatement() != nil || len(SignedWeights(p)) > 0) {
		return Head{}, nil
	}
	if n := len(p.GetInclusions()); n == 0 || n > MaxFacts {
		return Head{}, fmt.Errorf("a proof holds 1 to %d facts, not %d", MaxFacts, n)
	}
	head, err := OpenHead(network, network.GetKeepers(), p.GetHead())
	if err != nil {
		return Head{}, err
	}
	if !head.Majority {
		return Head{}, errors.New("the head lacks the signature of a majority of keepers")
	}
	id := protocol.NetworkID(network)
	for _, in := range p.GetInclusions() {
		path, err := hashes(in.GetPath())
		if err == nil {
			err = tlog.CheckRecord(path, head.N, head.Hash, int64(in.GetFact().GetSeq()), Leaf(id, in.GetFact()))
		}
		if err != nil {
			return Head{}, fmt.Errorf("fact %d is not in the signed tree of %d facts: %w", in.GetFact().GetSeq(), head.N, err)
		}
	}
	return head, nil
}

// Facts returns the facts of a proof, in its order.
func Facts(p *pb.Proof) []*pb.Fact {
	facts := make([]*pb.Fact, len(p.GetInclusions()))
	for i, in := range p.GetInclusions() {
		facts[i] = in.GetFact()
	}
	return facts
}

// SignedWeights returns the heads of weights in a proof: that of one key, that of a whole table, both or neither.
func SignedWeights(p *pb.Proof) (tables []*pb.SignedWeights) {
	if p.GetWeight() != nil {
		tables = append(tables, p.GetWeight().GetTable())
	}
	if len(p.GetWeightPages()) > 0 {
		tables = append(tables, p.GetWeightPages()[0].GetTable())
	}
	return tables
}

func checkVersion(version uint32) error {
	if version != Version {
		return fmt.Errorf("it has format version %d, and this program reads version %d", version, Version)
	}
	return nil
}

func hashes(path [][]byte) ([]tlog.Hash, error) {
	parsed := make([]tlog.Hash, len(path))
	for i, h := range path {
		if len(h) != tlog.HashSize {
			return nil, fmt.Errorf("a hash has %d bytes, not %d", tlog.HashSize, len(h))
		}
		parsed[i] = tlog.Hash(h)
	}
	return parsed, nil
}

package rules4

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

// Account returns the account of a host given by name or by key in hex, or nil.
func (s *Epoch) Account(host string) *pb.Account {
	a := s.bank.find(host)
	return a.message(a.read())
}

// Brief returns a sealed claim's brief in a round. In the second, it lists no sample until the claim is called.
func (s *Epoch) Brief(claim, round uint32) vote.Brief {
	return s.snapshot.brief(claim, s.voting.listed(claim, round))
}

// LoggedBallot returns what a settled epoch knows of the ballot with a hash, or nil if it has none.
func (s *Epoch) LoggedBallot(hash [32]byte) *pb.Receipt { return s.voting.ballots[hash] }

// LoggedBallots yields a settled epoch's ballots in order of hash.
func (s *Epoch) LoggedBallots() iter.Seq2[[]byte, *pb.Receipt] {
	return func(yield func([]byte, *pb.Receipt) bool) {
		inOrder := func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) }
		for _, hash := range slices.SortedFunc(maps.Keys(s.voting.ballots), inOrder) {
			if !yield(hash[:], s.voting.ballots[hash]) {
				return
			}
		}
	}
}

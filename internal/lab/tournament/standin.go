package tournament

import (
	"bytes"
	"crypto/sha256"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// This file makes a player's commands without doing its work. Apart from goodbyes they have no signature or
// proof, so the ledger is told to check none.

var (
	// anyRoot stands for every claim's root.
	anyRoot = make([]byte, sha256.Size)
	// madeUp is the output of every unit that was not done.
	madeUp = bytes.Repeat([]byte{0xaa}, puzzle.ShortSize)
)

func (p *player) claim(e *pb.Epoch) *pb.Command {
	c := &pb.Claim{Epoch: e.GetNumber(), Challenge: e.GetChallenge(), Host: p.Public(), Score: p.score, Root: anyRoot, Class: p.Class}
	return &pb.Command{Kind: &pb.Command_Claim{Claim: c}}
}

// wrongSamples returns those that fall beyond the player's first `done` units.
func (p *player) wrongSamples(e *pb.Epoch) (wrong vote.Samples) {
	for sample, unit := range puzzle.Pick(e.GetSeal().GetId(), p.Public(), p.score) {
		if unit >= p.done {
			wrong = wrong.Union(vote.Only(sample))
		}
	}
	return wrong
}

// opening has what a real tree would have bound the player to, given the right outputs of its samples.
func (p *player) opening(e *pb.Epoch, outputs vote.Outputs) *pb.Command {
	for sample := range p.wrongSamples(e).Each() {
		outputs.Set(sample, madeUp)
	}
	return &pb.Command{Kind: &pb.Command_Opening{Opening: &pb.Opening{
		Epoch: e.GetNumber(), SealId: e.GetSeal().GetId(), Host: p.Public(),
		Score: p.score, Root: anyRoot, Outputs: outputs[:],
	}}}
}

func (p *player) ballot(round uint32, votes []vote.Vote) *pb.Command {
	b := p.BallotOf(round, votes...)
	b.Validator = p.Public()
	return &pb.Command{Kind: &pb.Command_Ballot{Ballot: b}}
}

func (p *player) goodbye(epoch uint64) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Goodbye{Goodbye: p.Goodbye(&pb.Goodbye{Epoch: epoch})}}
}

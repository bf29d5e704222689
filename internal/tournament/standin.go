package tournament

import (
	"crypto/sha256"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// This file makes a player's commands without doing its work. They have no signature or
// proof, which keepers check before they log a command and the rules never read.

// anyRoot stands for every claim's root.
var anyRoot = make([]byte, sha256.Size)

func (p *player) claim(e *pb.Epoch) *pb.Command {
	c := &pb.Claim{Epoch: e.GetNumber(), Challenge: e.GetChallenge(), Host: p.Public(), Score: p.score, Root: anyRoot}
	return &pb.Command{Kind: &pb.Command_Claim{Claim: c}}
}

func (p *player) picks(e *pb.Epoch) puzzle.Picks {
	return puzzle.Pick(e.GetSeal().GetId(), p.Public(), p.score)
}

// opening has what a real tree would have bound the player to: the right output
// for each sample among its first `done` units, and zeros for the rest.
func (p *player) opening(e *pb.Epoch, work puzzle.Puzzle) *pb.Command {
	picks, job := p.picks(e), puzzle.NewJob(p.Network, e.GetNumber(), e.GetChallenge(), p.Public())
	outputs := make([]byte, puzzle.Samples*puzzle.OutputSize)
	for sample, output := range puzzle.Recompute(work, job, picks[:]) {
		if picks[sample] < p.done {
			copy(outputs[sample*puzzle.OutputSize:], output[:])
		}
	}
	return &pb.Command{Kind: &pb.Command_Opening{Opening: &pb.Opening{
		Epoch: e.GetNumber(), SealId: e.GetSeal().GetId(), Host: p.Public(),
		Score: p.score, Root: anyRoot, Outputs: outputs,
	}}}
}

func (p *player) ballot(b *pb.Ballot) *pb.Command {
	b.Validator = p.Public()
	return &pb.Command{Kind: &pb.Command_Ballot{Ballot: b}}
}

func (p *player) goodbye(epoch uint64) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Goodbye{Goodbye: &pb.Goodbye{Epoch: epoch, Host: p.Public()}}}
}

package ledgertest

import (
	"context"
	"encoding/hex"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// Host is a key that claims and votes as a test tells it to.
type Host struct {
	protocol.Signer
	Name string
	// Class is the one that it claims in.
	Class string
	// Tree holds the work behind its next claim and opening.
	Tree *puzzle.Tree

	net *Net
}

// NewHost returns a host that the network does not know until the operator credits it.
func (n *Net) NewHost(name string) *Host {
	return &Host{Signer: protocol.Signer{Network: n.Operator.Network, Key: Key(name)}, Name: name, net: n}
}

// Work returns outputs for a score in the open epoch, of which only the first `done` are real.
func (h *Host) Work(score, done uint64) []byte {
	e := h.net.Open().Summary()
	outputs := make([]byte, score*puzzle.OutputSize)
	job := puzzle.NewJob(h.Network, e.GetNumber(), e.GetChallenge(), h.Public())
	h.net.must(puzzle.Work(context.Background(), h.net.puzzle(h.Class), job, 0, outputs[:done*puzzle.OutputSize]))
	return outputs
}

// ClaimCommand returns the signed claim to some outputs.
func (h *Host) ClaimCommand(outputs []byte) *pb.Command {
	e := h.net.Open().Summary()
	h.Tree = protocol.Layout(e).NewTree(puzzle.NewSalt(h.Network, e.GetNumber(), h.Public()), outputs)
	claim := &pb.Claim{Epoch: e.GetNumber(), Challenge: e.GetChallenge(), Score: h.Tree.Score(), Root: h.Tree.Root(), Class: h.Class}
	return &pb.Command{Kind: &pb.Command_Claim{Claim: h.Signer.Claim(claim)}}
}

// Claim posts a claim to a score, with `done` units of real work behind it.
func (h *Host) Claim(score, done uint64) ledger.Result {
	return h.net.Post(h.ClaimCommand(h.Work(score, done)))
}

// OpeningCommand returns the signed opening of the host's tree.
func (h *Host) OpeningCommand() *pb.Command {
	seal := h.net.Open().Summary().GetSeal()
	o := &pb.Opening{Epoch: h.net.Open().Number(), SealId: seal.GetId(), Score: h.Tree.Score(), Root: h.Tree.Root()}
	o.Outputs, o.Proof = h.Tree.Open(puzzle.Pick(seal.GetId(), h.Public(), h.Tree.Score()))
	return &pb.Command{Kind: &pb.Command_Opening{Opening: h.Opening(o)}}
}

// Open posts the host's opening.
func (h *Host) Open() ledger.Result { return h.net.Post(h.OpeningCommand()) }

// Leave posts the host's goodbye.
func (h *Host) Leave() ledger.Result {
	return h.net.Post(&pb.Command{Kind: &pb.Command_Goodbye{Goodbye: h.Goodbye(&pb.Goodbye{Epoch: h.net.Open().Number()})}})
}

// Pause posts the host's pause for some epochs, the open one first.
func (h *Host) Pause(epochs uint64) ledger.Result {
	open := h.net.Open().Number()
	return h.net.Post(&pb.Command{Kind: &pb.Command_Goodbye{Goodbye: h.Goodbye(&pb.Goodbye{Epoch: open, PauseUntil: open + epochs - 1})}})
}

// BallotCommand signs a ballot.
func (h *Host) BallotCommand(b *pb.Ballot) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Ballot{Ballot: h.Ballot(b)}}
}

// Cast signs a ballot and posts it.
func (h *Host) Cast(b *pb.Ballot) ledger.Result { return h.net.Post(h.BallotCommand(b)) }

// In returns the host's record in an epoch, or nil if it takes no part.
func (h *Host) In(e ledger.Record) *pb.HostRecord {
	position, ok := e.Find(hex.EncodeToString(h.Public()))
	if !ok {
		return nil
	}
	return e.Host(position)
}

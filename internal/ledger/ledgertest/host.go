package ledgertest

import (
	"encoding/hex"
	"slices"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// Host is a key that claims and votes as a test tells it to.
type Host struct {
	protocol.Signer
	Name string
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
	work, err := puzzle.New(e.GetParams().GetPuzzle(), e.GetParams().GetCost())
	h.net.must(err)
	outputs := make([]byte, score*puzzle.OutputSize)
	puzzle.Work(work, puzzle.NewJob(h.Network, e.GetNumber(), e.GetChallenge(), h.Public()), 0, outputs[:done*puzzle.OutputSize])
	return outputs
}

// ClaimCommand returns the signed claim to some outputs.
func (h *Host) ClaimCommand(outputs []byte) *pb.Command {
	e := h.net.Open().Summary()
	h.Tree = puzzle.NewTree(outputs)
	claim := &pb.Claim{Epoch: e.GetNumber(), Challenge: e.GetChallenge(), Score: h.Tree.Score(), Root: h.Tree.Root()}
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

// Duties returns the claims on whose committees the host sits in a round.
func (h *Host) Duties(round uint32) []committee.Duty {
	e, seat := h.net.Open().Summary(), h.net.Standing(h.Public()).GetSeat()
	draw := protocol.NewDraw(e.GetSeal(), e.GetParams(), round)
	if seat == nil || draw == nil {
		return nil
	}
	return draw.Duties(committee.Seat{Offset: seat.GetOffset(), Weight: seat.GetWeight()})
}

// Voter gives a choice on a claim, or abstains.
type Voter func(*protocol.Brief) (choice uint64, votes bool)

// Always returns a voter that makes one choice without checking.
func Always(choice uint64) Voter {
	return func(*protocol.Brief) (uint64, bool) { return choice, true }
}

// Honest is the voter that checks all samples.
func (n *Net) Honest(b *protocol.Brief) (uint64, bool) {
	choice, known := n.checked[b.Claim()]
	if !known {
		if ruling := n.Rerun(ledger.Task{Epoch: n.Open().Number(), Claim: b.Claim(), Scope: pb.Scope_SCOPE_ALL}).Run(0); ruling.GetWrong() {
			choice = protocol.Accuse(int(ruling.GetSample()))
		}
		n.checked[b.Claim()] = choice
	}
	return choice, true
}

// Votes returns a voter's votes on the host's duties that are open for its vote.
func (h *Host) Votes(round uint32, voter Voter) (votes []protocol.Vote) {
	var claims []uint32
	for _, duty := range h.Duties(round) {
		claims = append(claims, duty.Claim)
	}
	if len(claims) == 0 {
		return nil
	}
	briefs, _, _, err := h.net.Open().Briefs(round, h.Public(), claims)
	h.net.must(err)
	for chunk := range slices.Chunk(briefs, protocol.BriefSize) {
		brief := (*protocol.Brief)(chunk)
		if choice, ok := voter(brief); ok {
			votes = append(votes, brief.Vote(choice))
		}
	}
	return votes
}

// BallotOf returns the host's unsigned ballot with some votes.
func (h *Host) BallotOf(round uint32, votes ...protocol.Vote) *pb.Ballot {
	e := h.net.Open()
	b := &pb.Ballot{Epoch: e.Number(), Round: round, SealId: e.Summary().GetSeal().GetId(), Seat: h.net.Standing(h.Public()).GetSeat()}
	return protocol.SetVotes(b, votes...)
}

// Draft returns an unsigned ballot on the host's duties that are open for its vote. It may be empty.
func (h *Host) Draft(round uint32, voter Voter) *pb.Ballot {
	return h.BallotOf(round, h.Votes(round, voter)...)
}

// Leave posts the host's goodbye.
func (h *Host) Leave() ledger.Result {
	return h.net.Post(&pb.Command{Kind: &pb.Command_Goodbye{Goodbye: h.Goodbye(&pb.Goodbye{Epoch: h.net.Open().Number()})}})
}

// BallotCommand signs a ballot.
func (h *Host) BallotCommand(b *pb.Ballot) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Ballot{Ballot: h.Ballot(b)}}
}

// Cast signs a ballot and posts it.
func (h *Host) Cast(b *pb.Ballot) ledger.Result { return h.net.Post(h.BallotCommand(b)) }

// Vote has each host vote on all its open duties, in as few ballots as it can, until the epoch settles.
func (n *Net) Vote(hosts []*Host, round uint32, voter Voter) {
	n.tb.Helper()
	for _, h := range hosts {
		if n.Open().Phase() < pb.Phase_PHASE_VALIDATION {
			return
		}
		for votes := range slices.Chunk(h.Votes(round, voter), protocol.MaxVotes) {
			n.must(h.Cast(h.BallotOf(round, votes...)).Err)
		}
	}
}

// In returns the host's record in an epoch, or nil if it takes no part.
func (h *Host) In(e *ledger.Epoch) *pb.HostRecord {
	position, ok := e.Find(hex.EncodeToString(h.Public()))
	if !ok {
		return nil
	}
	return e.Host(position)
}

package keepertest

import (
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// Score is every host's first weight, and the score of every claim.
const Score = 256

// Host makes one key's signed requests, for the test to send.
type Host struct {
	protocol.Signer
	Name string

	cluster *Cluster
	tree    *puzzle.Tree
}

// Claim does the work for an epoch in its work phase, and claims it.
func (h *Host) Claim(e *pb.Epoch) *pb.PostClaimRequest {
	work, err := puzzle.New(e.GetParams().GetPuzzle(), e.GetParams().GetCost())
	h.cluster.must(err)
	outputs := make([]byte, Score*puzzle.OutputSize)
	puzzle.Work(work, puzzle.NewJob(h.Network, e.GetNumber(), e.GetChallenge(), h.Public()), 0, outputs)
	h.tree = puzzle.NewTree(outputs)
	return &pb.PostClaimRequest{Claim: h.Signer.Claim(&pb.Claim{Epoch: e.GetNumber(), Challenge: e.GetChallenge(), Score: Score, Root: h.tree.Root()})}
}

// Opening opens the last claim under the epoch's seal.
func (h *Host) Opening(e *pb.Epoch) *pb.PostOpeningRequest {
	opening := &pb.Opening{Epoch: e.GetNumber(), SealId: e.GetSeal().GetId(), Score: Score, Root: h.tree.Root()}
	opening.Outputs, opening.Proof = h.tree.Open(puzzle.Pick(opening.GetSealId(), h.Public(), Score))
	return &pb.PostOpeningRequest{Opening: h.Signer.Opening(opening)}
}

// Ballot votes valid on the host's open first-round duties. It is nil if there are none.
func (h *Host) Ballot(e *pb.Epoch, spared ...uint32) *pb.PostBallotRequest {
	c, ctx := h.cluster, h.cluster.t.Context()
	ask := &pb.GetBriefsRequest{Epoch: e.GetNumber(), Round: protocol.FirstRound, Validator: h.Public()}
	// A quorum read on the same keeper first, so that it has the seal and every acknowledged opening.
	leader := c.Client.At(c.Leader().GetKeeper())
	_, err := leader.GetProgress(ctx, &pb.GetProgressRequest{Epoch: e.GetNumber()})
	c.must(err)
	watched, err := leader.Watch(ctx, &pb.WatchRequest{Rules: protocol.Version, Host: h.Public()})
	c.must(err)
	seat := watched.GetStanding().GetSeat()
	if seat == nil {
		return nil
	}
	draw := protocol.NewDraw(e.GetSeal(), e.GetParams(), protocol.FirstRound)
	for _, duty := range draw.Duties(committee.Seat{Offset: seat.GetOffset(), Weight: seat.GetWeight()}) {
		ask.Claims = append(ask.Claims, duty.Claim)
	}
	answer, err := leader.GetBriefs(ctx, ask)
	c.must(err)
	if len(answer.GetBriefs()) == 0 {
		return nil
	}
	ballot := &pb.Ballot{Epoch: e.GetNumber(), Round: protocol.FirstRound, SealId: e.GetSeal().GetId(), Seat: seat}
	var votes []protocol.Vote
	for bytes := range slices.Chunk(answer.GetBriefs(), protocol.BriefSize) {
		if brief := (*protocol.Brief)(bytes); !slices.Contains(spared, brief.Claim()) {
			votes = append(votes, brief.Vote(protocol.ChoiceValid))
		}
	}
	protocol.SetVotes(ballot, votes...)
	return &pb.PostBallotRequest{Ballot: h.Signer.Ballot(ballot)}
}

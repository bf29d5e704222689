package keepertest

import (
	"slices"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/vote"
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

func (c *Cluster) puzzleOf(e *pb.Epoch) puzzle.Puzzle {
	work, err := load.Puzzle(c.t.Context(), e.GetParams(), c.Client.Module)
	c.must(err)
	return work
}

// Claim does the work for an epoch in its work phase, and claims it.
func (h *Host) Claim(e *pb.Epoch) *pb.PostClaimRequest {
	outputs := make([]byte, Score*puzzle.OutputSize)
	job := puzzle.NewJob(h.Network, e.GetNumber(), e.GetChallenge(), h.Public())
	h.cluster.must(puzzle.Work(h.cluster.t.Context(), h.cluster.puzzleOf(e), job, 0, outputs))
	h.tree = protocol.Layout(e).NewTree(puzzle.NewSalt(h.Network, e.GetNumber(), h.Public()), outputs)
	return &pb.PostClaimRequest{Claim: h.Signer.Claim(&pb.Claim{Epoch: e.GetNumber(), Challenge: e.GetChallenge(), Score: Score, Root: h.tree.Root()})}
}

// Opening opens the last claim under the epoch's seal.
func (h *Host) Opening(e *pb.Epoch) *pb.PostOpeningRequest {
	opening := &pb.Opening{Epoch: e.GetNumber(), SealId: e.GetSeal().GetId(), Score: Score, Root: h.tree.Root()}
	opening.Outputs, opening.Proof = h.tree.Open(puzzle.Pick(opening.GetSealId(), h.Public(), Score))
	return &pb.PostOpeningRequest{Opening: h.Signer.Opening(opening)}
}

// Ballot votes honestly with the host's first-round slots on the claims that are opened, less
// the spared ones. It is nil if there are none. It waits until keepers have briefed all of those.
func (h *Host) Ballot(e *pb.Epoch, spared ...uint32) *pb.PostBallotRequest {
	c, ctx := h.cluster, h.cluster.t.Context()
	// A quorum read on the same keeper first, so that it has the seal and every acknowledged opening.
	leader := c.Client.PatientlyAt(c.Leader().GetKeeper())
	progress, err := leader.GetProgress(ctx, &pb.GetProgressRequest{Epoch: e.GetNumber()})
	c.must(err)
	watched, err := leader.Watch(ctx, &pb.WatchRequest{Rules: protocol.Version, Host: h.Public()})
	c.must(err)
	seat, round := watched.GetStanding().GetSeat(), vote.NewRound(e, protocol.FirstRound)
	if seat == nil {
		return nil
	}
	places := round.Places(committee.Seat{Offset: seat.GetOffset(), Weight: seat.GetWeight()}, nil)
	places = slices.DeleteFunc(places, func(p committee.Place) bool {
		return !protocol.Bitmap(progress.GetOpened()).Has(p.Claim) || slices.Contains(spared, p.Claim)
	})
	if len(places) == 0 {
		return nil
	}
	briefs := h.briefs(leader, e, places)
	ballot := &pb.Ballot{Epoch: e.GetNumber(), Round: protocol.FirstRound, SealId: e.GetSeal().GetId(), Seat: seat}
	ballot.Votes = h.votes(e, round, places, briefs)
	if len(ballot.GetVotes()) == 0 {
		return nil
	}
	ballot.BriefsHash = round.BriefsHash(ballot.GetVotes(), func(claim uint32) vote.Brief { return briefs[claim] })
	return &pb.PostBallotRequest{Ballot: h.Signer.Ballot(ballot)}
}

// briefs returns the briefs of those of the places' claims that still need the host's vote.
func (h *Host) briefs(keeper *client.Client, e *pb.Epoch, places []committee.Place) map[uint32]vote.Brief {
	c, briefs := h.cluster, map[uint32]vote.Brief{}
	ask := &pb.GetBriefsRequest{Epoch: e.GetNumber(), Round: protocol.FirstRound, Validator: h.Public()}
	for _, p := range places {
		ask.Claims = append(ask.Claims, p.Claim)
	}
	ask.Claims = slices.Compact(ask.GetClaims())
	c.Until("every opened claim is briefed", func() bool {
		answer, err := keeper.GetBriefs(c.t.Context(), ask)
		c.must(err)
		parsed, err := vote.ParseBriefs(answer.GetBriefs(), protocol.FirstRound)
		c.must(err)
		for _, brief := range parsed {
			briefs[brief.Claim] = brief
		}
		return len(parsed)+len(answer.GetDone()) == len(ask.GetClaims())
	})
	return briefs
}

func (h *Host) votes(e *pb.Epoch, round *vote.Round, places []committee.Place, briefs map[uint32]vote.Brief) (votes []byte) {
	checker := vote.CheckerOf(h.cluster.puzzleOf(e), h.Network, e)
	var tagger vote.Tagger
	key := round.Key(h.Public())
	for _, p := range places {
		brief, briefed := briefs[p.Claim]
		if !briefed {
			continue
		}
		check := vote.Check{Host: brief.Host, Score: brief.Score, Samples: round.Checks(p.Slot, brief.Listed), Into: new(vote.Outputs)}
		h.cluster.must(checker.Run(h.cluster.t.Context(), []vote.Check{check}))
		tagger.Add(round, &key, p, brief.Listed, check.Into)
		votes = round.Append(votes, vote.Vote{Place: p, Tag: tagger.Tags()[0]})
	}
	return votes
}

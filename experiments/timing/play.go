//go:build linux

package main

import (
	"math"
	"os"
	"path/filepath"
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// play has every host claim, open and vote in epoch 1, calls whileOpen, and
// returns once the epoch is archived. Epoch 2 is held.
func (m *market) play(whileOpen func()) {
	m.once("`release`", func() { m.says("No epoch is held", "release") })
	e := m.await(pb.Phase_PHASE_WORK)
	m.once("`hold`", func() { m.says("Epoch 2 will not begin", "hold") })
	each(len(m.hosts), func(i int) { m.claim(e, m.hosts[i]) })
	m.hurry(pb.Phase_PHASE_WORK, math.MaxInt64)
	m.sealed = m.await(pb.Phase_PHASE_VALIDATION)
	each(len(m.hosts), func(i int) { m.open(m.hosts[i]) })
	draw := m.draw()
	each(len(m.hosts), func(i int) { m.vote(draw, m.hosts[i]) })
	// Keepers' spot checks may end after the last vote.
	until(func() bool { return int(m.status().GetEpoch().GetCounts().GetPassed()) == len(m.hosts) })
	whileOpen()
	m.hurry(pb.Phase_PHASE_VALIDATION, math.MaxInt64)
	m.await(pb.Phase_PHASE_WAITING)
	m.once("from settlement until an export can begin", func() {
		for item, err := range m.client.Export(ctx, 1) {
			expect(must(item, err).GetNetwork() != nil, item)
			break
		}
	})
	// Until the log is compacted, a restart would replay the epoch.
	checkpoint := filepath.Join(m.layout.Data(1), "log", "checkpoint")
	until(func() bool { return must(os.Stat(checkpoint)).Size() > int64(len(m.hosts)*len(protocol.Key{})) })
}

func (m *market) draw() *committee.Draw {
	return protocol.NewDraw(m.sealed.GetSeal(), m.sealed.GetParams(), protocol.FirstRound)
}

func (m *market) claim(e *pb.Epoch, h *host) {
	outputs := make([]byte, score*puzzle.OutputSize)
	work := must(puzzle.New(e.GetParams().GetPuzzle(), e.GetParams().GetCost()))
	puzzle.Work(work, puzzle.NewJob(h.Network, 1, e.GetChallenge(), h.Public()), 0, outputs)
	h.tree = puzzle.NewTree(outputs)
	request := &pb.PostClaimRequest{Claim: h.Claim(&pb.Claim{Epoch: 1, Challenge: e.GetChallenge(), Score: score, Root: h.tree.Root()})}
	m.add("PostClaim, 64 at once", func() { must(m.client.PostClaim(ctx, request)) })
}

func (m *market) opening(h *host) *pb.Opening {
	o := &pb.Opening{Epoch: 1, SealId: m.sealed.GetSeal().GetId(), Score: score, Root: h.tree.Root()}
	o.Outputs, o.Proof = h.tree.Open(puzzle.Pick(o.GetSealId(), h.Public(), score))
	return o
}

func (m *market) open(h *host) {
	request := &pb.PostOpeningRequest{Opening: h.Opening(m.opening(h))}
	m.add("PostOpening, 64 at once", func() { must(m.client.PostOpening(ctx, request)) })
}

// vote votes valid on all of a host's duties.
func (m *market) vote(draw *committee.Draw, h *host) {
	seat := m.seats.Seat(h.row)
	for duties := range slices.Chunk(draw.Duties(seat), protocol.MaxVotes) {
		ask := &pb.GetBriefsRequest{Epoch: 1, Round: protocol.FirstRound, Validator: h.Public()}
		for _, duty := range duties {
			ask.Claims = append(ask.Claims, duty.Claim)
		}
		var briefs []byte
		m.add("GetBriefs, 64 at once", func() { briefs = must(m.client.GetBriefs(ctx, ask)).GetBriefs() })
		expect(len(briefs) == len(duties)*protocol.BriefSize, len(briefs))
		ballot := &pb.Ballot{
			Epoch: 1, Round: protocol.FirstRound, SealId: m.sealed.GetSeal().GetId(),
			Seat: &pb.Seat{Offset: seat.Offset, Weight: seat.Weight},
		}
		var votes []protocol.Vote
		for bytes := range slices.Chunk(briefs, protocol.BriefSize) {
			votes = append(votes, (*protocol.Brief)(bytes).Vote(protocol.ChoiceValid))
		}
		request := &pb.PostBallotRequest{Ballot: h.Ballot(protocol.SetVotes(ballot, votes...))}
		m.add("PostBallot, 64 at once", func() {
			fates := must(m.client.PostBallot(ctx, request)).GetReceipt().GetFates()
			expect(len(fates) == len(duties) && slices.Max(fates) == pb.Fate_FATE_COUNTED, fates)
		})
	}
}

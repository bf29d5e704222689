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
	"kestrelgrid.example/assay/vote"
)

// play has every host claim, open and vote in epoch 1, calls whileOpen, and
// returns once the epoch is archived. Epoch 2 is held.
func (m *market) play(whileOpen func()) {
	m.once("`release`", func() { m.says("No epoch is held", "release") })
	e := m.await(pb.Phase_PHASE_WORK)
	m.once("`hold`", func() { m.says("Epoch 2 will not begin", "hold") })
	m.once("all claims", func() { each(len(m.hosts), func(i int) { m.claim(e, m.hosts[i]) }) })
	m.hurry(pb.Phase_PHASE_WORK, math.MaxInt64)
	m.sealed = m.await(pb.Phase_PHASE_VALIDATION)
	m.once("all openings", func() { each(len(m.hosts), func(i int) { m.open(m.hosts[i]) }) })
	round, checker := vote.NewRound(m.sealed, protocol.FirstRound), must(vote.NewChecker(m.heaviest.Network, m.sealed))
	m.once("all votes", func() { each(len(m.hosts), func(i int) { m.vote(round, checker, m.hosts[i]) }) })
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

func (m *market) draw() committee.Draws {
	return protocol.NewDraw(m.sealed, protocol.FirstRound)
}

func (m *market) claim(e *pb.Epoch, h *host) {
	outputs := make([]byte, score*puzzle.OutputSize)
	work := must(puzzle.New(e.GetParams().GetPuzzle(), e.GetParams().GetCost()))
	check(puzzle.Work(ctx, work, puzzle.NewJob(h.Network, 1, e.GetChallenge(), h.Public()), 0, outputs))
	h.tree = protocol.Layout(e).NewTree(puzzle.NewSalt(h.Network, 1, h.Public()), outputs)
	request := &pb.PostClaimRequest{Claim: h.Claim(&pb.Claim{Epoch: 1, Challenge: e.GetChallenge(), Score: score, Root: h.tree.Root()})}
	m.add("PostClaim, 512 at once", func() { must(m.client.PostClaim(ctx, request)) })
}

func (m *market) opening(h *host) *pb.Opening {
	o := &pb.Opening{Epoch: 1, SealId: m.sealed.GetSeal().GetId(), Score: score, Root: h.tree.Root()}
	o.Outputs, o.Proof = h.tree.Open(puzzle.Pick(o.GetSealId(), h.Public(), score))
	return o
}

func (m *market) open(h *host) {
	request := &pb.PostOpeningRequest{Opening: h.Opening(m.opening(h))}
	h.tree = nil // a million trees would take gigabytes
	m.add("PostOpening, 512 at once", func() { must(m.client.PostOpening(ctx, request)) })
}

// vote votes with all of a host's slots.
func (m *market) vote(round *vote.Round, checker *vote.Checker, h *host) {
	seat, key := m.seats.Seat(h.row), round.Key(h.Public())
	for places := range slices.Chunk(round.Places(seat, nil), protocol.MaxVotes) {
		briefs := m.briefs(places)
		var tagger vote.Tagger
		for _, place := range places {
			brief, outputs := briefs[place.Claim], new(vote.Outputs)
			check(checker.Run(ctx, []vote.Check{{Host: brief.Host, Score: score, Samples: round.Checks(place.Slot, brief.Listed), Into: outputs}}))
			tagger.Add(round, &key, place, brief.Listed, outputs)
		}
		ballot := &pb.Ballot{
			Epoch: 1, Round: protocol.FirstRound, SealId: m.sealed.GetSeal().GetId(),
			Seat: &pb.Seat{Offset: seat.Offset, Weight: seat.Weight},
		}
		for i, tag := range tagger.Tags() {
			ballot.Votes = round.Append(ballot.GetVotes(), vote.Vote{Place: places[i], Tag: tag})
		}
		ballot.BriefsHash = round.BriefsHash(ballot.GetVotes(), func(claim uint32) vote.Brief { return briefs[claim] })
		request := &pb.PostBallotRequest{Ballot: h.Ballot(ballot)}
		m.add("PostBallot, 512 at once", func() {
			fates := must(m.client.PostBallot(ctx, request)).GetReceipt().GetFates()
			expect(len(fates) == len(places) && slices.Max(fates) == pb.Fate_FATE_COUNTED, fates)
		})
	}
}

// briefs returns the briefs of the places' claims, all of whose hosts have genesis weight.
func (m *market) briefs(places []committee.Place) map[uint32]vote.Brief {
	ask := &pb.GetBriefsRequest{Epoch: 1, Round: protocol.FirstRound, Claims: claimsOf(places)}
	var encoded []byte
	m.add("GetBriefs, 512 at once", func() { encoded = must(m.client.GetBriefs(ctx, ask)).GetBriefs() })
	briefs := map[uint32]vote.Brief{}
	for _, brief := range must(vote.ParseBriefs(encoded, protocol.FirstRound)) {
		briefs[brief.Claim] = brief
	}
	expect(len(briefs) == len(ask.GetClaims()), len(briefs))
	return briefs
}

func claimsOf(places []committee.Place) (claims []uint32) {
	for _, place := range places {
		claims = append(claims, place.Claim)
	}
	return slices.Compact(claims)
}

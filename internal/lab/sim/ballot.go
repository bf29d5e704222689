package sim

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// sealedEpoch is what follows from an epoch's seal. Hosts and the auditor share it, to compute it once.
type sealedEpoch struct {
	rounds  [2]*vote.Round
	network []byte
	summary *pb.Epoch
	right   map[uint32]*vote.Outputs
	tagger  vote.Tagger
}

func (w *world) sealedEpoch(e ledger.Record) *sealedEpoch {
	if w.sealed[e.Number()] == nil {
		w.sealed[e.Number()] = &sealedEpoch{
			network: w.id, summary: e.Summary(), right: map[uint32]*vote.Outputs{},
			rounds: [2]*vote.Round{vote.NewRound(e.Summary(), protocol.FirstRound), vote.NewRound(e.Summary(), protocol.SecondRound)},
		}
	}
	return w.sealed[e.Number()]
}

func (s *sealedEpoch) round(number uint32) *vote.Round { return s.rounds[number-1] }

// rightOutputs returns what all of a claim's samples should be.
func (s *sealedEpoch) rightOutputs(b vote.Brief) *vote.Outputs {
	if s.right[b.Claim] == nil {
		s.right[b.Claim] = new(vote.Outputs)
		check := vote.Check{Host: b.Host, Score: b.Score, Samples: vote.All(), Into: s.right[b.Claim]}
		checker, err := vote.NewChecker(s.network, protocol.InClass(s.summary, protocol.PartWith(s.summary.GetSeal(), b.Claim).Class))
		if err != nil {
			panic(err) // the ledger accepted these parameters
		}
		_ = checker.Run(context.Background(), []vote.Check{check}) // it fails only if the context ends
	}
	return s.right[b.Claim]
}

func (s *sealedEpoch) tag(round uint32, validator []byte, place committee.Place, listed vote.Samples, outputs *vote.Outputs) vote.Tag {
	key := s.round(round).Key(validator)
	s.tagger.Add(s.round(round), &key, place, listed, outputs)
	return s.tagger.Tags()[0]
}

// ballots returns the votes that the host has yet to cast in a round.
func (h *host) ballots(view *ledger.View, round uint32, seat *pb.Seat) []ledger.Verified {
	if round == protocol.SecondRound && view.Summary().GetCounts().GetCalled() == 0 {
		return nil
	}
	sealed := h.w.sealedEpoch(view)
	places := sealed.round(round).Places(committee.Seat{Offset: seat.GetOffset(), Weight: seat.GetWeight()}, nil)
	briefs, findings := h.briefs(view, round, places)
	places = slices.DeleteFunc(places, func(p committee.Place) bool {
		brief, briefed := briefs[p.Claim]
		return !briefed || sealed.round(round).Checks(p.Slot, brief.Listed).Empty()
	})
	if len(places) == 0 {
		return nil
	}
	name := fmt.Sprint(view.Number(), round, slices.Sorted(maps.Keys(briefs)), slices.Sorted(maps.Keys(findings)))
	ballots := []ledger.Verified{h.once(name, func() *pb.Command {
		return h.signBallot(view, round, seat, places, func(p committee.Place) vote.Tag {
			right, finding := sealed.rightOutputs(briefs[p.Claim]), findings[p.Claim]
			if finding != nil && !slices.Equal(right.At(int(finding.GetSample())), finding.GetOpenedOutput()) {
				return vote.Tag{}
			}
			return sealed.tag(round, h.public(), p, briefs[p.Claim].Listed, right)
		})
	})}
	if h.manner != rogue {
		return ballots
	}
	return append(ballots, h.once("rogue"+name, func() *pb.Command {
		return h.signBallot(view, round, seat, strayPlaces(places[0].Claim, view), func(committee.Place) vote.Tag { return vote.Tag{1} })
	}))
}

// strayPlaces returns some slots of a claim, whoever holds them, and one of a claim that does not exist.
func strayPlaces(claim uint32, view *ledger.View) (places []committee.Place) {
	const step = 4
	for slot := uint16(0); slot < committee.Slots; slot += step {
		places = append(places, committee.Place{Claim: claim, Slot: slot})
	}
	return append(places, committee.Place{Claim: protocol.SealedClaims(view.Summary().GetSeal())})
}

// briefs returns, by claim, what a keeper tells the host about the claims of some slots.
func (h *host) briefs(view *ledger.View, round uint32, places []committee.Place) (map[uint32]vote.Brief, map[uint32]*pb.Finding) {
	request := &pb.GetBriefsRequest{Round: round, Validator: h.public()}
	for _, p := range places {
		request.Claims = append(request.Claims, p.Claim)
	}
	request.Claims = slices.Compact(request.GetClaims())
	answer, err := view.Briefs(request)
	parsed, parseErr := vote.ParseBriefs(answer.GetBriefs(), round)
	if err := cmp.Or(err, parseErr); err != nil {
		h.w.fail("fairness", "%s got no briefs: %v", h.name, err)
	}
	briefs, findings := map[uint32]vote.Brief{}, map[uint32]*pb.Finding{}
	for _, brief := range parsed {
		briefs[brief.Claim] = brief
	}
	for _, finding := range answer.GetFindings() {
		findings[finding.GetClaim()] = finding
	}
	return briefs, findings
}

func (h *host) signBallot(view *ledger.View, number uint32, seat *pb.Seat, places []committee.Place, tagOf func(committee.Place) vote.Tag) *pb.Command {
	seal, round := view.Summary().GetSeal(), h.w.sealedEpoch(view).round(number)
	ballot := &pb.Ballot{Epoch: view.Number(), Round: number, SealId: seal.GetId(), Seat: seat}
	for _, p := range places {
		ballot.Votes = round.Append(ballot.GetVotes(), vote.Vote{Place: p, Tag: tagOf(p)})
	}
	ballot.BriefsHash = round.BriefsHash(ballot.GetVotes(), func(claim uint32) vote.Brief {
		if claim >= protocol.SealedClaims(seal) {
			return vote.Brief{Claim: claim}
		}
		return view.Brief(claim, number)
	})
	return &pb.Command{Kind: &pb.Command_Ballot{Ballot: h.signer().Ballot(ballot)}}
}

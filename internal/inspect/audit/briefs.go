package audit

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// briefs knows what the record has told validators in the course of an epoch.
type briefs struct {
	rounds [2]*vote.Round
	// calledIn has the entry that called each claim, and so changed its brief of the second round.
	calledIn map[uint32]uint64
}

// noteCalls takes an entry that has just been applied.
func (s *briefs) noteCalls(epoch ledger.Record, entry *pb.Entry) {
	for _, command := range entry.GetBatch().GetCommands() {
		for _, claim := range command.GetCall().GetClaims() {
			if s.calledIn[claim] == 0 && !briefOf(epoch, claim, protocol.SecondRound).Listed.Empty() {
				s.calledIn[claim] = entry.GetIndex()
			}
		}
	}
}

// check refuses a ballot whose briefs the record has not had after any entry so far.
// An honest keeper may have taken it before a call that reached the log first.
func (s *briefs) check(epoch ledger.Record, b *pb.Ballot) error {
	number := b.GetRound()
	if s.rounds[number-1] == nil {
		s.rounds[number-1] = vote.NewRound(epoch.Summary(), number)
	}
	round, moments := s.rounds[number-1], []uint64{math.MaxUint64}
	for i := range len(b.GetVotes()) / vote.Size {
		if number == protocol.SecondRound {
			moments = append(moments, s.calledIn[round.PlaceAt(b.GetVotes(), i).Claim])
		}
	}
	slices.Sort(moments)
	for _, before := range slices.Backward(slices.Compact(moments)) {
		hash := round.BriefsHash(b.GetVotes(), func(claim uint32) vote.Brief {
			brief := briefOf(epoch, claim, number)
			if number == protocol.SecondRound && s.calledIn[claim] >= before {
				brief.Listed = vote.Samples{}
			}
			return brief
		})
		if bytes.Equal(hash, b.GetBriefsHash()) {
			return nil
		}
	}
	return errors.New("it rests on briefs that the record never had, and no honest keeper logs such a ballot")
}

func briefOf(epoch ledger.Record, claim, round uint32) vote.Brief {
	view, hasBriefs := epoch.(ledger.Details)
	if seal := epoch.Summary().GetSeal(); !hasBriefs || seal.GetSeed() == nil || claim >= protocol.SealedClaims(seal) {
		return vote.Brief{Claim: claim}
	}
	return view.Brief(claim, round)
}

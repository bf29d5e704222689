package main

import (
	"bytes"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/experiments/fault-check/record"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// judgePosts checks that all that hosts were told is saved is on the final record.
func (j *judge) judgePosts() {
	fates := map[string]int{}
	receipts := map[string]*pb.Receipt{}
	for _, c := range j.calls {
		if c.Response == nil {
			continue
		}
		switch r := c.Request.(type) {
		case *pb.PostClaimRequest:
			claim := r.GetClaim()
			// A work phase that starts again refunds the claims under its old challenge.
			if e := j.settled(claim.GetEpoch()); e != nil && bytes.Equal(claim.GetChallenge(), e.GetChallenge()) {
				sealed := e.hosts[string(claim.GetHost())].GetClaim()
				j.expect("P5", sealed.GetScore() >= claim.GetScore(), "epoch %d: a claim of %d was confirmed, and %d sealed",
					e.GetNumber(), claim.GetScore(), sealed.GetScore())
			}
		case *pb.PostOpeningRequest:
			if e := j.settled(r.GetOpening().GetEpoch()); e != nil {
				h := e.hosts[string(r.GetOpening().GetHost())]
				j.expect("P5", h.GetClaim().GetOpenedAt() != 0, "epoch %d: %s's opening is lost", e.GetNumber(), h.GetName())
			}
		case *pb.PostBallotRequest:
			receipt := c.Response.(*pb.PostBallotResponse).GetReceipt()
			if first := receipts[string(receipt.GetBallotHash())]; first.GetIndex() != 0 && receipt.GetIndex() != 0 {
				same := first.GetIndex() == receipt.GetIndex() && first.GetStamp() == receipt.GetStamp()
				j.expect("P5", same && slices.Equal(first.GetFates(), receipt.GetFates()),
					"a ballot got receipts for entries %d and %d", first.GetIndex(), receipt.GetIndex())
				continue
			}
			receipts[string(receipt.GetBallotHash())] = receipt
			for i, fate := range receipt.GetFates() {
				fates[pb.Word(fate)]++
				if fate == pb.Fate_FATE_COUNTED {
					j.judgeCounted(r.GetBallot(), i, receipt)
				}
			}
		}
	}
	fmt.Println("votes with a receipt:", fates)
	j.judgeSteadiness()
}

// settled returns the epoch of a confirmed post, which must be on the record.
func (j *judge) settled(number uint64) *epoch {
	if j.epochs[number] == nil {
		j.expect("P5", false, "a post was confirmed in epoch %d, which was not read back", number)
	}
	return j.epochs[number]
}

func (j *judge) judgeCounted(ballot *pb.Ballot, i int, receipt *pb.Receipt) {
	e := j.settled(ballot.GetEpoch())
	if e == nil {
		return
	}
	v := voter{panel{ballot.GetRound(), ballot.GetClaims()[i]}, string(ballot.GetValidator())}
	name := e.hosts[v.key].GetName()
	j.expect("P2", slices.Contains(e.committees[v.panel], v.key) && receipt.GetStamp() <= e.deadlineOf(v.round),
		"epoch %d: %s's vote on %+v counted, though late or from outside", e.GetNumber(), name, v.panel)
	want := vote{markOf(ballot.GetChoices()[i]), receipt.GetIndex(), receipt.GetStamp()}
	j.expect("P5", e.votes[v] == want, "epoch %d: %s's vote on %+v was confirmed as %+v, and the log has %+v",
		e.GetNumber(), name, v.panel, want, e.votes[v])
}

// judgeSteadiness checks that no host but a rogue signed two different votes on a claim, whatever was done to it.
func (j *judge) judgeSteadiness() {
	type subject struct {
		seal, key string
		claim     uint64
	}
	choices := map[subject]uint64{}
	see := func(ballot *pb.Ballot) {
		e := j.epochs[ballot.GetEpoch()]
		if e == nil || record.RoleOf(e.hosts[string(ballot.GetValidator())].GetName()) == record.Rogue {
			return
		}
		for i, choice := range ballot.GetChoices() {
			s := subject{string(ballot.GetSealId()), string(ballot.GetValidator()), ballot.GetClaims()[i]}
			if earlier, voted := choices[s]; voted {
				j.expect("steady", earlier == choice, "epoch %d: %s voted %d and %d on claim %d",
					e.GetNumber(), e.hosts[s.key].GetName(), earlier, choice, s.claim)
			}
			choices[s] = choice
		}
	}
	for _, c := range j.calls {
		if r, ok := c.Request.(*pb.PostBallotRequest); ok {
			see(r.GetBallot())
		}
	}
	for _, e := range j.epochs {
		for _, entry := range e.entries {
			for _, command := range entry.GetBatch().GetCommands() {
				see(command.GetBallot())
			}
		}
	}
}

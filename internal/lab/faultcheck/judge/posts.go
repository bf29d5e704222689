package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// judgePosts checks that all that hosts were told is saved is on the final record.
func (j *judge) judgePosts() {
	fates := map[string]int{}
	for _, c := range j.calls {
		if c.Response == nil {
			continue
		}
		switch r := c.Request.(type) {
		case *pb.PostClaimRequest:
			claim := r.GetClaim()
			// A work phase that starts again refunds the claims under its old challenge, and a new key that of the old one.
			e := j.settled(claim.GetEpoch())
			if e != nil && bytes.Equal(claim.GetChallenge(), e.GetChallenge()) && !e.takenBack[string(claim.GetSignature())] {
				sealed := e.hosts[string(claim.GetHost())].GetClaim()
				j.expect("P5", sealed.GetScore() >= claim.GetScore(), "epoch %d: a claim of %d was confirmed, and %d sealed",
					e.GetNumber(), claim.GetScore(), sealed.GetScore())
			}
		case *pb.PostOpeningRequest:
			if e := j.settled(r.GetOpening().GetEpoch()); e != nil {
				h := e.hosts[string(r.GetOpening().GetHost())]
				j.expect("P5", h.GetClaim().GetOpenedAt() != 0, "epoch %d: %s's opening is lost", e.GetNumber(), h.GetName())
				if sent := r.GetOpening().GetProofDigest(); sent != nil && h.GetClaim() != nil {
					kept := sha256.Sum256(e.claims[h.GetClaim().GetIndex()].opening.GetProof())
					j.expect("proof", bytes.Equal(sent, kept[:]), "epoch %d: %s's proof is lost", e.GetNumber(), h.GetName())
				}
			}
		case *pb.PostBallotRequest:
			receipt := c.Response.(*pb.PostBallotResponse).GetReceipt()
			j.judgeReceipt(r.GetBallot(), receipt)
			for _, fate := range receipt.GetFates() {
				fates[pb.Word(fate)]++
			}
		}
	}
	fmt.Println("votes with a receipt:", fates)
}

// settled returns the epoch of a confirmed post, which must be on the record.
func (j *judge) settled(number uint64) *epoch {
	if j.epochs[number] == nil {
		j.expect("P5", false, "a post was confirmed in epoch %d, which was not read back", number)
	}
	return j.epochs[number]
}

// judgeReceipt holds a receipt against the judge's own count of the log.
func (j *judge) judgeReceipt(ballot *pb.Ballot, got *pb.Receipt) {
	e := j.settled(ballot.GetEpoch())
	if e == nil {
		return
	}
	name, want := e.hosts[string(ballot.GetValidator())].GetName(), e.receipts[contentOf(ballot)]
	if got.GetIndex() == 0 {
		j.expect("P5", !slices.Contains(got.GetFates(), pb.Fate_FATE_COUNTED), "%s's vote counted outside the log", name)
		return
	}
	j.expect("P5", got.GetIndex() == want.GetIndex() && got.GetStamp() == want.GetStamp(),
		"epoch %d: %s has a receipt for entry %d, and the log has its ballot in %d",
		e.GetNumber(), name, got.GetIndex(), want.GetIndex())
	// Of a ballot under rules 2 the judge knows only which votes count.
	same := slices.EqualFunc(got.GetFates(), want.GetFates(), func(a, b pb.Fate) bool {
		return a == b || b == pb.Fate_FATE_UNSPECIFIED && a != pb.Fate_FATE_COUNTED
	})
	j.expect("P2", same, "epoch %d: %s was told %v, and the log gives %v",
		e.GetNumber(), name, got.GetFates(), want.GetFates())
}

package main

import (
	"fmt"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	firstSlots, firstQuorum = 128, 86
	slotValid               = 255
)

// panel names one committee, and voter one validator's place on it.
type (
	panel struct {
		round uint32
		claim uint64
	}
	voter struct {
		panel
		key string
	}
)

// vote is what a slot should show, and the log entry that it came in.
type vote struct {
	mark  byte
	index uint64
	stamp int64
}

func markOf(choice uint64) byte {
	if choice == 0 {
		return slotValid
	}
	return byte(choice)
}

func marksOf(claim *pb.ClaimRecord, round uint32) []byte {
	if round == 1 {
		return claim.GetFirstVotes()
	}
	return claim.GetSecondVotes()
}

func (e *epoch) deadlineOf(round uint32) int64 {
	if round == 1 {
		return e.GetDeadline()
	}
	return e.GetSecondDeadline()
}

// judgeVotes draws the committees and counts the log anew. Each slot must show its holder's first timely vote.
func (j *judge) judgeVotes(e *epoch) {
	e.committees, e.votes = map[panel][]string{}, map[voter]vote{}
	for round, size := range map[uint32]uint32{1: firstSlots, 2: e.GetParams().GetEscalationSlots()} {
		for claim, keys := range e.draw(round, uint64(size)) {
			e.committees[panel{round, uint64(claim)}] = keys
		}
	}
	seen := map[string]bool{}
	for _, entry := range e.entries {
		for _, command := range entry.GetBatch().GetCommands() {
			if ballot := command.GetBallot(); ballot.GetEpoch() == e.GetNumber() && firstOnItsBriefs(seen, ballot) {
				e.count(entry, ballot)
			}
		}
	}
	for p, keys := range e.committees {
		for slot, mark := range marksOf(e.claimants[p.claim].GetClaim(), p.round) {
			want := e.votes[voter{p, keys[slot]}].mark
			j.expect("P2", mark == want, "epoch %d, %+v, slot %d shows %d, and the log gives %d",
				e.GetNumber(), p, slot, mark, want)
		}
	}
}

// firstOnItsBriefs reports whether no earlier ballot of the validator and round named the same briefs.
// A later one repeats votes, or is a rogue's that names other claims than its briefs are of.
func firstOnItsBriefs(seen map[string]bool, b *pb.Ballot) bool {
	briefs := fmt.Sprintf("%d %x %x %x", b.GetRound(), b.GetValidator(), b.GetBriefsHash(), b.GetChecks())
	first := !seen[briefs]
	seen[briefs] = true
	return first
}

// count notes those votes of a ballot that are timely, and their validator's first on a committee of its own.
func (e *epoch) count(entry *pb.Entry, ballot *pb.Ballot) {
	// The second deadline is set as the first one passes, so it is later than any vote before then.
	if entry.GetStamp() > e.deadlineOf(ballot.GetRound()) {
		return
	}
	for i, claim := range ballot.GetClaims() {
		v := voter{panel{ballot.GetRound(), claim}, string(ballot.GetValidator())}
		if _, voted := e.votes[v]; !voted && slices.Contains(e.committees[v.panel], v.key) {
			e.votes[v] = vote{markOf(ballot.GetChoices()[i]), entry.GetIndex(), entry.GetStamp()}
		}
	}
}

// tally counts the slots that had voted by a stamp.
func (e *epoch) tally(p panel, stamp int64) (valid, invalid int) {
	for _, key := range e.committees[p] {
		switch v := e.votes[voter{p, key}]; {
		case v.mark == 0 || v.stamp > stamp:
		case v.mark == slotValid:
			valid++
		default:
			invalid++
		}
	}
	return valid, invalid
}

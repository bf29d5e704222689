package main

import (
	"fmt"
	"math"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// upgradeIndex returns the index of the epoch's first entry under rules 3.
func (e *epoch) upgradeIndex() uint64 {
	for _, entry := range e.entries {
		if entry.GetBatch().GetVersion() >= 3 {
			return entry.GetIndex()
		}
	}
	return math.MaxUint64
}

// countUnderRules2 counts a ballot from before an upgrade, where one vote fills all of a validator's slots.
// Only a validator's first ballot on the same briefs can count: a later one repeats votes, or is a rogue's
// that names other claims than its briefs are of. A vote that does not count is given no fate.
func (e *epoch) countUnderRules2(entry *pb.Entry, ballot *pb.Ballot, seen map[string]bool) {
	briefs := fmt.Sprintf("%d %x %x", ballot.GetRound(), ballot.GetValidator(), ballot.GetBriefsHash())
	counts := !seen[briefs] && entry.GetStamp() <= e.deadlineOf(ballot.GetRound())
	seen[briefs] = true
	receipt := &pb.Receipt{Index: entry.GetIndex(), Stamp: entry.GetStamp()}
	for i, claim := range ballot.GetClaims() {
		p, fate, mark := panel{ballot.GetRound(), claim}, pb.Fate_FATE_UNSPECIFIED, byte(ballot.GetChoices()[i])
		if mark == 0 {
			mark = slotValid
		}
		for slot, key := range e.committees[p] {
			if counts && key == string(ballot.GetValidator()) && e.votes[place{p, slot}].mark == 0 {
				e.votes[place{p, slot}], fate = vote{mark, entry.GetStamp()}, pb.Fate_FATE_COUNTED
			}
		}
		receipt.Fates = append(receipt.Fates, fate)
	}
	e.receipts[contentOf(ballot)] = receipt
}

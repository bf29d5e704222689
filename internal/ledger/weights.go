package ledger

import (
	"bytes"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Weights returns the table that the epoch's settlement left. It is nil until then, and before rules 7.
func (v *View) Weights() *weights.Table { return v.weights }

// commitToWeights gives a settled epoch the tree of its last checkpoint's weights. next is the table that the next epoch has made of those.
func (s *state) commitToWeights(next *committee.Table) {
	head := &pb.WeightsHead{Epoch: s.number(), Stamp: s.now, TableHash: next.Hash(), Shadow: protocol.InShadow(s.after.GetShadow())}
	for _, name := range protocol.Classes(s.summary) {
		p := s.paramsOf(name)
		head.Classes = append(head.Classes, &pb.ClassWeight{Name: name, Puzzle: p.GetPuzzle(), Cost: p.GetCost(), WorkMs: p.GetWorkMs(), Trial: p.GetTrial()})
	}
	s.weights = weights.NewTable(head, s.weightRows())
	s.summary.Weights = head
}

// weightRows returns a row for each account of the last checkpoint that has weight there, or had a pace.
func (s *state) weightRows() []*pb.WeightRow {
	members, position := s.snapshot.members, 0
	rows := make([]*pb.WeightRow, 0, len(members))
	for _, a := range s.after.GetAccounts() {
		for position < len(members) && bytes.Compare(members[position].Key[:], a.GetKey()) < 0 {
			position++
		}
		class, pace := a.GetClass(), uint64(0)
		if position < len(members) && bytes.Equal(members[position].Key[:], a.GetKey()) && s.payouts[position].GetPace() > 0 {
			class, pace = members[position].Held().Class, s.payouts[position].GetPace()
		}
		if pace > 0 || a.GetWeight() > 0 {
			rows = append(rows, &pb.WeightRow{
				Key: a.GetKey(), Name: a.GetName(), Owner: a.GetOwner(), Signer: a.GetSigner(), Class: class, Pace: pace, Weight: a.GetWeight(), // guard: row-weight
			})
		}
	}
	return rows
}

package promise

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/naive"
	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// provenWeightsVote requires that each settlement's head of weights is that of the table which votes next, and that each proof shows a row of it.
func provenWeightsVote(r *run, result *Result) {
	for rec := range r.settled(new(Result)) {
		head := rec.summary.GetWeights()
		if head == nil {
			if rec.log != nil && rec.log.Before.GetVersion() >= protocol.Version7 {
				result.broken(rec.Number, "it has no head of weights")
			}
			continue
		}
		if rec.log != nil {
			rows := rec.weightRows()
			result.expect(head.GetRows() == uint64(len(rows)) && bytes.Equal(head.GetRoot(), naive.WeightsRoot(rows)),
				"the head of epoch %d is not that of its last checkpoint's weights", rec.Number)
		}
		if next := r.recordOf(rec.Number + 1); next != nil {
			checkNextSeats(head, next, result)
		}
	}
	for _, p := range r.WeightProofs {
		checkProvenWeight(r, p, result)
	}
}

// recordOf returns an epoch if its final record is at hand, and otherwise nil.
func (r *run) recordOf(epoch uint64) *record {
	if epoch-1 >= uint64(len(r.records)) || r.records[epoch-1].unusable != nil {
		return nil
	}
	return r.records[epoch-1]
}

// weightRows returns the rows that the epoch's log leaves.
func (rec *record) weightRows() (rows []*pb.WeightRow) {
	for _, a := range rec.log.After.GetAccounts() {
		row := &pb.WeightRow{Key: a.GetKey(), Name: a.GetName(), Owner: a.GetOwner(), Signer: a.GetSigner(), Class: a.GetClass(), Weight: a.GetWeight()}
		if h := rec.hosts[string(a.GetKey())]; h.GetPayout().GetPace() > 0 {
			row.Class, row.Pace = h.GetClass(), h.GetPayout().GetPace()
		}
		if row.GetPace()|row.GetWeight() != 0 {
			rows = append(rows, row)
		}
	}
	return rows
}

func checkNextSeats(head *pb.WeightsHead, next *record, result *Result) {
	result.expect(bytes.Equal(head.GetTableHash(), next.summary.GetSeal().GetTableHash()), "epoch %d was sealed with another table than was signed", next.Number)
	for _, class := range head.GetClasses() {
		_, _, total := next.table.Class(class.GetName())
		result.expect(class.GetTotalWeight() == total, "class %q votes with %d in epoch %d, and was signed with %d", class.GetName(), total, next.Number, class.GetTotalWeight())
	}
}

func checkProvenWeight(r *run, p *pb.WeightProof, result *Result) {
	head, row := p.GetTable().GetHead(), weights.OwnRow(p)
	rec := r.recordOf(head.GetEpoch())
	if rec == nil {
		return
	}
	result.expect(bytes.Equal(head.GetRoot(), rec.summary.GetWeights().GetRoot()), "a weight was proven under another head than that of epoch %d", rec.Number)
	if next := r.recordOf(rec.Number + 1); next != nil {
		seat := next.hosts[string(p.GetKey())].GetSeat()
		result.expect(row.GetWeight() == seat.GetWeight(), "%s votes with %d in epoch %d, and was proven to have %d",
			r.label(p.GetKey()), seat.GetWeight(), next.Number, row.GetWeight())
	}
	if rec.log == nil {
		return
	}
	var want *pb.WeightRow
	for _, candidate := range rec.weightRows() {
		if bytes.Equal(candidate.GetKey(), p.GetKey()) {
			want = candidate
		}
	}
	result.expect(proto.Equal(row, want), "%s was proven to have the row %v in epoch %d, and not %v", r.label(p.GetKey()), row, rec.Number, want)
}

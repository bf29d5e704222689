package results

import (
	"encoding/hex"

	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Outcome is an acceptance, verdict, resolution or settlement.
type Outcome struct {
	Epoch        uint64 `json:"epoch"`
	Seq          uint64 `json:"seq"`
	Time         string `json:"time"`
	Outcome      string `json:"outcome"`
	Basis        string `json:"basis"`
	Host         string `json:"host"`
	Score        uint64 `json:"score"`
	ValidSlots   uint32 `json:"valid_slots"`
	InvalidSlots uint32 `json:"invalid_slots"`
	Class        string `json:"class,omitempty"`
}

// NewOutcome flattens a fact.
func NewOutcome(f *pb.Fact) Outcome {
	return Outcome{
		Epoch: f.GetEpoch(), Seq: f.GetSeq(), Time: timeOf(f.GetStamp()), Outcome: pb.Word(f.GetOutcome()), Basis: pb.Word(f.GetBasis()),
		Host: hex.EncodeToString(f.GetHost()), Score: f.GetScore(), ValidSlots: f.GetValidSlots(), InvalidSlots: f.GetInvalidSlots(),
		Class: f.GetClass(),
	}
}

// label starts each item of the feed.
type label struct {
	Cursor string `json:"cursor"`
	Type   string `json:"type"`
}

// NewItem flattens an item of the feed, for JSON.
func NewItem(item proof.Item) any {
	cursor := item.Cursor.String()
	switch {
	case item.GetFact() != nil:
		return struct {
			label
			Outcome
		}{label{cursor, "outcome"}, NewOutcome(item.GetFact())}
	case item.GetNotice() != nil:
		return newNotice(cursor, item.GetNotice())
	case item.GetLine() != nil:
		return struct {
			label
			Change
		}{label{cursor, "line"}, NewChange(item.GetLine())}
	}
	return struct {
		label
		Books
	}{label{cursor, "books"}, NewBooks(item.GetBooks(), nil)}
}

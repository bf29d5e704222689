package results

import (
	"encoding/hex"
	"io"
	"iter"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Change is one line of a statement. The columns of a CSV file are its JSON names, in order.
type Change struct {
	Epoch uint64 `json:"epoch"`
	Index uint32 `json:"index"`
	// Time is in UTC. It is empty for opening funds, which have none.
	Time   string `json:"time"`
	Kind   string `json:"kind"`
	Amount int64  `json:"amount"`
	Total  uint64 `json:"total"`
	Order  string `json:"order"`
	Other  string `json:"other"`
	Host   string `json:"host"`
	Name   string `json:"name"`
}

// NewChange flattens a line.
func NewChange(l *pb.Line) Change {
	return Change{
		Epoch: l.GetEpoch(), Index: l.GetIndex(), Time: timeOf(l.GetStamp()), Kind: pb.Word(l.GetKind()), Amount: l.GetAmount(), Total: l.GetTotal(),
		Order: l.GetOrder(), Other: hex.EncodeToString(l.GetOther()), Host: hex.EncodeToString(l.GetHost()), Name: l.GetName(),
	}
}

// timeOf returns a stamp in UTC, or nothing for 0.
func timeOf(stamp int64) string {
	if stamp == 0 {
		return ""
	}
	return time.UnixMilli(stamp).UTC().Format(time.RFC3339)
}

// Statement is a sequence of lines that may break off with an error.
type Statement = iter.Seq2[*pb.Line, error]

// WriteStatementLines writes one JSON object a change.
func WriteStatementLines(w io.Writer, lines Statement) error { return writeJSON(w, lines, NewChange) }

// WriteStatementCSV writes a header and one line a change.
func WriteStatementCSV(w io.Writer, lines Statement) error { return writeCSV(w, lines, NewChange) }

package epochs

import (
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// IsTransfer reports whether a line is a credit or a debit.
func IsTransfer(line *pb.Line) bool {
	return line.GetKind() == pb.LineKind_LINE_KIND_CREDIT || line.GetKind() == pb.LineKind_LINE_KIND_DEBIT
}

// TransferRows yields the rows of the epoch's credits and debits, for a table that EachTransfer reads. An error ends it.
func (b Books) TransferRows() iter.Seq2[archive.Row, error] {
	return func(yield func(archive.Row, error) bool) {
		for r, err := range withPrefix(b.booked, []byte{sectionLines}) {
			line := new(pb.Line)
			if err := b.decode(archive.Index, r.Value, err, line); err != nil {
				yield(archive.Row{}, err)
				return
			}
			if IsTransfer(line) && !yield(r, nil) {
				return
			}
		}
	}
}

// EachTransfer passes on a key's lines, oldest first, from a table of an epoch's TransferRows.
func EachTransfer(table *archive.Table, epoch uint64, key protocol.Key, take func(*pb.Line)) error {
	for r, err := range withPrefix(table, textKey(sectionLines, key[:])) {
		if err != nil {
			return err
		}
		// A transfer comes before the settlement's lines, so its place among the stored ones is its index.
		line := &pb.Line{Epoch: epoch, Host: key[:], Index: binary.BigEndian.Uint32(r.Key[len(r.Key)-linePlaceSize:])}
		if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(r.Value, line); err != nil {
			return err
		}
		take(line)
	}
	return nil
}

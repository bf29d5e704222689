package csvfile

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A file of amounts goes on the record in parts, each of which is an order of up to protocol.MaxTransfers rows.

// ListHash says of a full part whether rows follow it, so that a list cannot grow or shrink across the end of a part.
// It says nothing of those rows, which may have to be mended. The record knows by it what has been paid, so it must never change.
func ListHash(rowsLeft int) []byte {
	if rowsLeft < protocol.MaxTransfers {
		return nil
	}
	return canon.New("transfer-list").Uint(uint64(min(rowsLeft-protocol.MaxTransfers, 1))).Sum()
}

// HasLaterPart reports whether an order is a part of a file, and not its last.
func HasLaterPart(order *pb.Order) bool {
	return slices.Equal(order.GetListHash(), ListHash(protocol.MaxTransfers+1))
}

// PartID returns the order ID of the part that follows the given number of rows.
// The record knows by these IDs what has been paid, so they must never change.
func PartID(id string, before int) string { return SpareID(id, before, 0) }

// SpareID returns the ID that a part of a debit has once the given number of its IDs are taken.
func SpareID(id string, before, taken int) string {
	var suffix string
	if before > 0 {
		suffix = fmt.Sprintf(" from row %d", before+1)
	}
	if taken > 0 {
		suffix += fmt.Sprintf(" (debit %d)", taken)
	}
	if suffix != "" && len(id)+len(suffix) > protocol.MaxNameSize {
		return fmt.Sprintf("%x%s", sha256.Sum256([]byte(id)), suffix)
	}
	return id + suffix
}

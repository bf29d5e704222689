package keepertest

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// BooksOfRules5 returns a checkpoint for Options.From that founds a cluster under rules 5.
func BooksOfRules5(t testing.TB) (books *pb.Checkpoint) {
	t.Helper()
	founding := New(t, Options{})
	founding.Play()
	for item, err := range founding.Client.ExportWithoutOpenings(t.Context(), 1) {
		founding.must(err)
		books = item.GetAfter()
	}
	books.Version = protocol.Version5
	return books
}

package keepertest

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// BooksOfRules returns a checkpoint for Options.From that founds a cluster under some rules, from 5 on.
func BooksOfRules(t testing.TB, rules uint32) (books *pb.Checkpoint) {
	t.Helper()
	founding := New(t, Options{})
	founding.Play()
	for item, err := range founding.Client.ExportWithoutOpenings(t.Context(), 1) {
		founding.must(err)
		books = item.GetAfter()
	}
	books.Version = rules
	return books
}

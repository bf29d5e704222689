package notes

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestOnlyNotesThatCouldCountArePassedOnAndEachOnce(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}})
	h, sieve := n.Hosts[0], &Sieve{Keeper: 1}
	h.Claim(256, 256)
	passed := func(claims ...*pb.Claim) int { return len(sieve.Sift(n.View(), claims)) }
	if got := passed(n.NewHost("stranger").Note(300), h.Note(256)); got != 0 {
		t.Errorf("of a stranger's note and one that raises nothing, %d are passed on", got)
	}
	var forged, further []*pb.Claim
	for i := range uint64(2 * mostValid) {
		forgery := proto.CloneOf(h.Note(400))
		forgery.Score += 1 + i
		forged, further = append(forged, forgery), append(further, h.Note(301+i))
	}
	if got := passed(forged...); got != mostInterim+protocol.NotesAKeeper {
		t.Errorf("%d forgeries are passed on", got)
	}
	for _, want := range []int{1, 0} {
		if got := passed(slices.Repeat([]*pb.Claim{h.Note(300)}, 5)...); got != want {
			t.Errorf("%d copies of the real note are passed on, not %d", got, want)
		}
	}
	if got := passed(further...); got != mostValid-1 {
		t.Errorf("%d further notes of the host are passed on", got)
	}
}

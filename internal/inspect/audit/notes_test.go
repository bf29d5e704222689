package audit

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestASealedNoteNeedsTwoKeepersInTheLog(t *testing.T) {
	w := newWorld(t, ledger.CombineBLS)
	h := w.Hosts[0]
	h.Claim(score, score)
	w.LogNotes(h.Note(2 * score))
	w.Seal()
	h.Open()
	settled := w.Settle()
	if got := h.In(settled).GetClaim().GetScore(); got != 2*score {
		t.Fatalf("the sealed score is %d", got)
	}
	f := w.fileOf(settled)
	expect(t, Options{}, []*file{f})

	f.drop(func(c *pb.Command) bool { return c.GetNotes().GetKeeper() > 1 })
	w.signAgain(f)
	expect(t, Options{}, []*file{f}, "entry")
}

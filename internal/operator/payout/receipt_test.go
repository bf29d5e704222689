package payout

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/operator/csvfile"
)

func TestAPayoutsReceiptKnowsTheRowsThatWereLeftOut(t *testing.T) {
	account, f := make([]byte, len(key{})), folder(t.TempDir())
	p := newPayout(1, nil, []csvfile.Amount{{Key: account, Amount: 5}, {Key: account, Amount: 7}}, nil, time.Unix(1, 0))
	p.markDebited("network", []uint32{0})
	if err := f.save(p); err != nil {
		t.Fatal(err)
	}
	paid, err := ReceiptIn(f.pathOf(p.heading))
	if err != nil || len(paid.Rows) != 1 || len(paid.Given) != 2 || paid.Given[0].Amount != 5 {
		t.Errorf("the receipt is %+v (%v)", paid, err)
	}
}

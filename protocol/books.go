package protocol

import (
	"fmt"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// MaxFigures bounds the epochs that one ListFigures call names.
const MaxFigures = 500

// AllHeld returns what all accounts hold together. It is exact even if a total has wrapped around.
func AllHeld(t *pb.Totals) uint64 {
	return t.GetCredited() + t.GetRewarded() - t.GetDebited() - t.GetFees() - t.GetBurnt()
}

// TotalsSince returns what has been added to each total since an earlier moment.
func TotalsSince(earlier, now *pb.Totals) *pb.Totals {
	return &pb.Totals{
		Credited: now.GetCredited() - earlier.GetCredited(), Debited: now.GetDebited() - earlier.GetDebited(),
		Rewarded: now.GetRewarded() - earlier.GetRewarded(), Fees: now.GetFees() - earlier.GetFees(), Burnt: now.GetBurnt() - earlier.GetBurnt(),
	}
}

// AddToTotals counts a line in the total that its kind belongs to. All lines of a network come to its totals.
func AddToTotals(t *pb.Totals, line *pb.Line) error {
	amount := uint64(line.GetAmount())
	switch line.GetKind() {
	case pb.LineKind_LINE_KIND_OPENING, pb.LineKind_LINE_KIND_CREDIT:
		t.Credited += amount
	case pb.LineKind_LINE_KIND_DEBIT:
		t.Debited -= amount
	case pb.LineKind_LINE_KIND_REWARD, pb.LineKind_LINE_KIND_BACK_PAY:
		t.Rewarded += amount
	case pb.LineKind_LINE_KIND_FEE:
		t.Fees -= amount
	case pb.LineKind_LINE_KIND_BURN:
		t.Burnt -= amount
	case pb.LineKind_LINE_KIND_FUNDING, pb.LineKind_LINE_KIND_SWEEP:
		// The other account has the opposite line.
	default:
		return fmt.Errorf("a line of kind %v belongs to no total", line.GetKind())
	}
	return nil
}

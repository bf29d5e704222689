package protocol

import (
	"fmt"
	"math/big"
	"math/bits"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// MaxSummedEpochs bounds the epochs that one SumLines call covers.
const MaxSummedEpochs = 16

// MaxFigures bounds the epochs that one ListFigures call names.
const MaxFigures = 500

// Sum is a sum of amounts. It has 128 bits, since the same funds can come and go any number of times.
type Sum struct{ High, Low uint64 }

// Add adds an amount.
func (s *Sum) Add(amount uint64) {
	low, carry := bits.Add64(s.Low, amount, 0)
	s.High, s.Low = s.High+carry, low
}

// Since returns what has been added to an earlier sum.
func (s Sum) Since(earlier Sum) Sum {
	low, borrow := bits.Sub64(s.Low, earlier.Low, 0)
	// Rules 2 to 4 kept no high part, so there may be none to borrow from.
	return Sum{High: s.High - min(s.High, earlier.High+borrow), Low: low}
}

// Big returns the sum as one number.
func (s Sum) Big() *big.Int {
	high := new(big.Int).SetUint64(s.High)
	return high.Add(high.Lsh(high, 64), new(big.Int).SetUint64(s.Low))
}

// Totals is a pb.Totals with each total in one piece.
type Totals struct{ Credited, Debited, Rewarded, Fees, Burnt Sum }

// TotalsOf reads a message, which may be nil.
func TotalsOf(t *pb.Totals) Totals {
	return Totals{
		Credited: Sum{t.GetCreditedHigh(), t.GetCredited()}, Debited: Sum{t.GetDebitedHigh(), t.GetDebited()},
		Rewarded: Sum{t.GetRewardedHigh(), t.GetRewarded()}, Fees: Sum{t.GetFeesHigh(), t.GetFees()}, Burnt: Sum{t.GetBurntHigh(), t.GetBurnt()},
	}
}

// Message is the inverse of TotalsOf.
func (t Totals) Message() *pb.Totals {
	return &pb.Totals{
		Credited: t.Credited.Low, Debited: t.Debited.Low, Rewarded: t.Rewarded.Low, Fees: t.Fees.Low, Burnt: t.Burnt.Low,
		CreditedHigh: t.Credited.High, DebitedHigh: t.Debited.High, RewardedHigh: t.Rewarded.High, FeesHigh: t.Fees.High, BurntHigh: t.Burnt.High,
	}
}

// Held returns what all accounts hold together. That is under 2^63, so the low parts decide it.
func (t Totals) Held() uint64 {
	return t.Credited.Low + t.Rewarded.Low - t.Debited.Low - t.Fees.Low - t.Burnt.Low
}

// AllHeld is Totals.Held for a message.
func AllHeld(t *pb.Totals) uint64 { return TotalsOf(t).Held() }

// Since returns what has been added to each total since an earlier moment.
func (t Totals) Since(earlier Totals) Totals {
	return Totals{
		Credited: t.Credited.Since(earlier.Credited), Debited: t.Debited.Since(earlier.Debited),
		Rewarded: t.Rewarded.Since(earlier.Rewarded), Fees: t.Fees.Since(earlier.Fees), Burnt: t.Burnt.Since(earlier.Burnt),
	}
}

// Add counts a line in the total that its kind belongs to. All lines of a network come to its totals.
func (t *Totals) Add(line *pb.Line) error {
	amount := uint64(line.GetAmount())
	switch line.GetKind() {
	case pb.LineKind_LINE_KIND_OPENING, pb.LineKind_LINE_KIND_CREDIT:
		t.Credited.Add(amount)
	case pb.LineKind_LINE_KIND_DEBIT:
		t.Debited.Add(-amount)
	case pb.LineKind_LINE_KIND_REWARD, pb.LineKind_LINE_KIND_BACK_PAY:
		t.Rewarded.Add(amount)
	case pb.LineKind_LINE_KIND_FEE:
		t.Fees.Add(-amount)
	case pb.LineKind_LINE_KIND_BURN:
		t.Burnt.Add(-amount)
	case pb.LineKind_LINE_KIND_FUNDING, pb.LineKind_LINE_KIND_SWEEP:
		// The other account has the opposite line.
	default:
		return fmt.Errorf("a line of kind %v belongs to no total", line.GetKind())
	}
	return nil
}

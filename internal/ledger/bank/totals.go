package bank

import (
	"fmt"
	"math"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// MaxSupply bounds what all accounts hold together, so no sum of balances overflows.
const MaxSupply = math.MaxInt64

// Totals are the sums that the accounts must add up to.
type Totals struct{ protocol.Totals }

// TotalsOf reads a checkpoint's totals.
func TotalsOf(t *pb.Totals) Totals { return Totals{protocol.TotalsOf(t)} }

// room returns how much more can be credited or paid.
func (t Totals) room() uint64 { return MaxSupply - t.Held() }

// Reward counts as much of an amount as there is room for, and returns that.
func (t *Totals) Reward(amount uint64) uint64 {
	amount = min(amount, t.room())
	t.Rewarded.Add(amount)
	return amount
}

// audit checks that accounts add up to the totals.
func (t Totals) audit(accounts []*pb.Account) error {
	var sum uint64
	for _, a := range accounts {
		sum += protocol.Total(a)
	}
	if sum != t.Held() {
		return fmt.Errorf("the accounts hold %d, but the totals come to %d", sum, t.Held())
	}
	return nil
}

package rules2

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// maxSupply bounds what all accounts hold together, so no sum of balances overflows.
const maxSupply = math.MaxInt64

// account is the mutable form of pb.Account.
type account struct {
	key                   protocol.Key
	name                  string
	balance, bond, staked uint64
	weight, weightedEpoch uint64
	unpaid                uint64
}

// known reports whether the host held weight recently enough to keep its place in a flood.
func (a *account) known(epoch uint64) bool {
	return a.weightedEpoch > 0 && epoch-a.weightedEpoch < protocol.RecentEpochs
}

func (a *account) funds() uint64 { return a.balance + a.bond + a.staked }

// stake makes amount the fee and bond locked for the open epoch's claim.
func (a *account) stake(amount uint64) {
	a.balance, a.staked = a.balance+a.staked-amount, amount
}

func (a *account) message() *pb.Account {
	if a == nil {
		return nil
	}
	return &pb.Account{
		Key: a.key[:], Name: a.name, Balance: a.balance, Bond: a.bond,
		Weight: a.weight, WeightedEpoch: a.weightedEpoch, Staked: a.staked, Unpaid: a.unpaid,
	}
}

// bank holds every account, and the totals that they must add up to.
type bank struct {
	byKey  map[protocol.Key]*account
	byName map[string]*account

	credited, debited, rewarded, fees, burnt uint64
}

func newBank(c *pb.Checkpoint) *bank {
	t := c.GetTotals()
	b := &bank{
		byKey: make(map[protocol.Key]*account, len(c.GetAccounts())), byName: make(map[string]*account, len(c.GetAccounts())),
		credited: t.GetCredited(), debited: t.GetDebited(), rewarded: t.GetRewarded(), fees: t.GetFees(), burnt: t.GetBurnt(),
	}
	for _, from := range c.GetAccounts() {
		a := b.open(protocol.Key(from.GetKey()), from.GetName())
		a.balance, a.bond, a.weight, a.weightedEpoch = from.GetBalance(), from.GetBond(), from.GetWeight(), from.GetWeightedEpoch()
		a.unpaid = from.GetUnpaid()
	}
	return b
}

// open returns key's account, making it and naming it if need be.
func (b *bank) open(key protocol.Key, name string) *account {
	a := b.byKey[key]
	if a == nil {
		a = &account{key: key}
		b.byKey[key] = a
	}
	if name != "" {
		a.name, b.byName[name] = name, a
	}
	return a
}

// held returns what the totals say that all accounts hold. The totals themselves may wrap around.
func (b *bank) held() uint64 { return b.credited + b.rewarded - b.debited - b.fees - b.burnt }

// room returns how much more can be credited or paid. Under rules 1, funds that left made no room.
func (l *Ledger) room() uint64 {
	if l.rules < protocol.Version2 {
		return maxSupply - l.bank.credited - l.bank.rewarded
	}
	return maxSupply - l.bank.held()
}

// audit checks that the accounts add up to the totals.
func (b *bank) audit() error {
	var sum uint64
	for _, a := range b.byKey {
		sum += a.funds()
	}
	if want := b.held(); sum != want {
		return fmt.Errorf("the accounts hold %d, but the totals come to %d", sum, want)
	}
	return nil
}

// sweep returns the accounts that enter an epoch, in order of key. It forgets
// those with nothing left, so that throwaway identities do not pile up.
func (b *bank) sweep(epoch uint64) []*pb.Account {
	kept := make([]*pb.Account, 0, len(b.byKey))
	for key, a := range b.byKey {
		if a.weight > 0 {
			a.weightedEpoch = epoch
		}
		if a.funds() == 0 && !a.known(epoch) {
			delete(b.byKey, key)
			delete(b.byName, a.name)
			continue
		}
		kept = append(kept, a.message())
	}
	slices.SortFunc(kept, compareAccounts)
	return kept
}

func compareAccounts(a, b *pb.Account) int { return bytes.Compare(a.GetKey(), b.GetKey()) }

func (b *bank) totals() *pb.Totals {
	return &pb.Totals{Credited: b.credited, Debited: b.debited, Rewarded: b.rewarded, Fees: b.fees, Burnt: b.burnt}
}

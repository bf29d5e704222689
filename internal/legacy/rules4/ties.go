package rules4

import (
	"bytes"
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// ties is what makes an account a machine or an owner. No account is both. It is replaced whole.
type ties struct {
	// owner, signer and allowance are a machine's.
	owner, signer []byte
	allowance     uint64

	// The rest is an owner's. machines is in order of key, and ordersGiven counts those of the open epoch.
	nonce       uint64
	machines    []*account
	ordersGiven int
	// lastOrders are the hashes of the last order of earlier epochs, if any, and of each since. They are only added to.
	lastOrders [][]byte
	// ordersRefused counts those of the open epoch too, also for an account that has not become an owner.
	ordersRefused int
	// uncoveredFees are those of the open epoch that its earnings did not cover, from rules 4 on. They are only added to.
	uncoveredFees []uncoveredFee
}

func (t *ties) lastOrder() []byte {
	if len(t.lastOrders) == 0 {
		return nil
	}
	return t.lastOrders[len(t.lastOrders)-1]
}

var noTies = new(ties)

// readTies returns the ties, which are empty for a plain host and for a key with no account. They must not be changed.
func (a *account) readTies() *ties {
	if a == nil {
		return noTies
	}
	return cmp.Or(a.ties, noTies)
}

func (a *account) changeTies(edit func(*ties)) {
	t := *a.readTies()
	edit(&t)
	a.ties = &t
}

func byKey(a *account, key []byte) int { return bytes.Compare(a.key[:], key) }

func storedByKey(a *pb.Account, key []byte) int { return bytes.Compare(a.GetKey(), key) }

// loadTies takes the accounts from which the bank was made, before anyone reads it.
func (b *bank) loadTies(from []*pb.Account) {
	var machines []*account
	for i, stored := range from {
		if !protocol.Tied(stored) {
			continue
		}
		b.all[i].ties = &ties{
			owner: stored.GetOwner(), signer: stored.GetSigner(), allowance: stored.GetAllowance(),
			nonce: stored.GetNonce(), lastOrders: [][]byte{stored.GetLastOrder()},
		}
		if len(stored.GetOwner()) > 0 {
			machines = append(machines, b.all[i])
		}
	}
	for _, machine := range machines {
		owner := b.of(machine.readTies().owner).ties
		owner.machines = append(owner.machines, machine)
	}
}

// checkTies refuses a checkpoint's accounts, which are in order of key, if a machine's owner is not among them,
// or if one has a field of a machine or of an owner without being that.
func checkTies(accounts []*pb.Account) error {
	for _, a := range accounts {
		if len(a.GetOwner()) == 0 && (len(a.GetSigner()) > 0 || a.GetAllowance() > 0) || a.GetNonce() == 0 && len(a.GetLastOrder()) > 0 {
			return malformed("key %x has a signer or an allowance but no owner, or a last order but no nonce", a.GetKey())
		}
		if len(a.GetOwner()) == 0 {
			continue
		}
		at, found := slices.BinarySearchFunc(accounts, a.GetOwner(), storedByKey)
		if !found || accounts[at].GetNonce() == 0 || a.GetNonce() > 0 {
			return malformed("key %x has no owner, or is one itself", a.GetKey())
		}
	}
	return nil
}

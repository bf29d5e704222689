package ledger

import (
	"bytes"
	"cmp"
	"iter"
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
	return cmp.Or(a.ties.Load(), noTies)
}

func (a *account) changeTies(edit func(*ties)) {
	t := *a.readTies()
	edit(&t)
	a.ties.Store(&t)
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
		b.all[i].ties.Store(&ties{
			owner: stored.GetOwner(), signer: stored.GetSigner(), allowance: stored.GetAllowance(),
			nonce: stored.GetNonce(), lastOrders: [][]byte{stored.GetLastOrder()},
		})
		if len(stored.GetOwner()) > 0 {
			machines = append(machines, b.all[i])
		}
	}
	for _, machine := range machines {
		owner := b.of(machine.readTies().owner).ties.Load()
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

// Machines yields an owner's machines in order of key, from a key on. The owner is given by name or by key in hex.
// Orders wait until the loop ends, as they do for Earners and Validators, so its body must be quick and not call the View.
func (v *View) Machines(owner string, from protocol.Key) iter.Seq[*pb.Account] {
	return func(yield func(*pb.Account) bool) {
		v.bank.transferring.RLock()
		defer v.bank.transferring.RUnlock()
		machines := v.bank.find(owner).readTies().machines
		first, _ := slices.BinarySearchFunc(machines, from[:], byKey)
		for _, a := range machines[first:] {
			if !yield(a.message(a.read())) {
				return
			}
		}
	}
}

// Earners yields the accounts that have earnings, in order of key, from a key on. It leaves out those opened in this epoch.
func (v *View) Earners(from protocol.Key) iter.Seq[*pb.Account] {
	return v.accountsThat(from, func(a *account) bool { return a.read().earnings > 0 })
}

// Validators yields the accounts that hold weight, in order of key, from a key on.
func (v *View) Validators(from protocol.Key) iter.Seq[*pb.Account] {
	return v.accountsThat(from, func(a *account) bool { return a.weight > 0 })
}

// accountsThat yields, as they stand now, the last checkpoint's accounts that pass a test.
func (v *View) accountsThat(from protocol.Key, pass func(*account) bool) iter.Seq[*pb.Account] {
	stored := v.before.GetAccounts()
	first, _ := slices.BinarySearchFunc(stored, from[:], storedByKey)
	return func(yield func(*pb.Account) bool) {
		v.bank.transferring.RLock()
		defer v.bank.transferring.RUnlock()
		for _, then := range stored[first:] {
			a := v.bank.of(then.GetKey())
			if pass(a) && !yield(a.message(a.read())) {
				return
			}
		}
	}
}

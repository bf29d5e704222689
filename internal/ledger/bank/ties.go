package bank

import (
	"bytes"
	"cmp"
	"slices"

	"kestrelgrid.example/assay/internal/support/prefetch"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// ties is what makes an account a machine or an owner. No account is both. It is replaced whole.
type ties struct {
	// owner, signer and allowance are a machine's. An owner has a signer once its recovery key has taken over.
	owner, signer []byte
	allowance     uint64

	// The rest is an owner's. machines is in order of key, and ordersGiven counts those of the open epoch.
	nonce       uint64
	machines    []*Account
	ordersGiven int
	// changesMade counts the changes in those orders.
	changesMade int
	// countsEndAt is when ordersGiven and changesMade start again.
	countsEndAt int64
	recovery    *pb.Recovery
	// lastOrders are the hashes of the last order of earlier epochs, if any, and of each since. They are only added to.
	lastOrders [][]byte
	// tokens is in order of key, and is replaced whole.
	tokens []*pb.Token
	// These count those of the open epoch too, also for an account that has not become an owner.
	ordersRefused, enrolmentsRefused int
}

func (t *ties) lastOrder() []byte {
	if len(t.lastOrders) == 0 {
		return nil
	}
	return t.lastOrders[len(t.lastOrders)-1]
}

var noTies = new(ties)

// readTies returns the ties, which are empty for a plain host and for a key with no account. They must not be changed.
func (a *Account) readTies() *ties {
	if a == nil {
		return noTies
	}
	return cmp.Or(a.ties.Load(), noTies)
}

func (a *Account) changeTies(edit func(*ties)) {
	t := *a.readTies()
	before := t
	before.machines = nil // no reader needs that list, which can be long
	a.changes.Note(&a.ties, &before)
	edit(&t)
	a.ties.Store(&t)
}

func byKey(a *Account, key []byte) int { return bytes.Compare(a.Key[:], key) }

// StoredByKey is for a search among a checkpoint's accounts.
func StoredByKey(a *pb.Account, key []byte) int { return bytes.Compare(a.GetKey(), key) }

// loadTies takes the accounts from which the bank was made, before anyone reads it.
func (b *accounts) loadTies(from []*pb.Account) {
	var machines []*Account
	for i, stored := range from {
		if !protocol.Tied(stored) {
			continue
		}
		b.all[i].ties.Store(&ties{
			owner: stored.GetOwner(), signer: stored.GetSigner(), allowance: stored.GetAllowance(),
			nonce: stored.GetNonce(), lastOrders: [][]byte{stored.GetLastOrder()}, recovery: stored.GetRecovery(), tokens: stored.GetTokens(),
		})
		if len(stored.GetOwner()) > 0 {
			machines = append(machines, b.all[i])
		}
	}
	for _, machine := range machines {
		owner := b.Of(machine.readTies().owner).ties.Load()
		owner.machines = append(owner.machines, machine)
	}
}

// checkTies refuses a checkpoint's accounts, which are in order of key, if a machine's owner is not among them,
// or if one has a field of a machine or of an owner without being that.
func checkTies(accounts []*pb.Account) error {
	for _, a := range accounts {
		if len(a.GetOwner()) == 0 && (len(a.GetSigner()) > 0 && a.GetNonce() == 0 || a.GetAllowance() > 0) || a.GetNonce() == 0 && len(a.GetLastOrder()) > 0 {
			return malformed("key %x has a signer or an allowance but no owner, or a last order but no nonce", a.GetKey())
		}
		if a.GetRecovery() != nil && (a.GetNonce() == 0 || checkRecovery(a.GetRecovery()) != nil) {
			return malformed("key %x has a recovery that is malformed, or is no owner", a.GetKey())
		}
		if len(a.GetOwner()) == 0 {
			continue
		}
		at, found := slices.BinarySearchFunc(accounts, a.GetOwner(), StoredByKey)
		if !found || accounts[at].GetNonce() == 0 || a.GetNonce() > 0 {
			return malformed("key %x has no owner, or is one itself", a.GetKey())
		}
	}
	return nil
}

// ownerOf returns a machine's owner, and nil for any other account.
func (s *State) ownerOf(a *Account) *Account {
	if owner := a.readTies().owner; len(owner) > 0 {
		return s.Of(owner)
	}
	return nil
}

// Allowance returns what a machine's owner lets it hold, and 0 for any other account.
func (a *Account) Allowance() uint64 { return a.readTies().allowance }

// ListSigner notes what CheckSigner will read.
func (a *Account) ListSigner(needs *prefetch.List) { prefetch.Add(needs, &a.ties) }

package ledger

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// earlier is an account as it stood before the orders of one entry changed it.
type earlier struct {
	index   uint64
	account *pb.Account
}

// remember lets a listing that is under way leave out the order that is about to change an account. The bank must be locked.
func (l *Ledger) remember(a *account) {
	if len(a.earlier) == 0 || a.earlier[len(a.earlier)-1].index != l.index {
		a.earlier = append(a.earlier, earlier{l.index, a.message(a.read())})
	}
}

// noteEarner lets Earners find an account that the checkpoint lacks, once an order has changed it. The bank must be locked.
func (l *Ledger) noteEarner(a *account) {
	if a.read().earnings == 0 {
		return
	}
	_, stored := slices.BinarySearchFunc(l.before.GetAccounts(), a.key[:], storedByKey)
	if at, noted := slices.BinarySearchFunc(l.bank.newEarners, a.key[:], byKey); !stored && !noted {
		l.bank.newEarners = slices.Insert(l.bank.newEarners, at, a)
	}
}

// ListedAt returns a View whose lists show the orders up to an earlier entry of the open epoch, and no later one.
func (v *View) ListedAt(index uint64) *View {
	then := *v
	then.index = index
	return &then
}

// listed returns an account without the orders after the View's entry. A stake may be of a later claim. The bank must be locked.
func (v *View) listed(a *account) *pb.Account {
	if later := sort.Search(len(a.earlier), func(i int) bool { return a.earlier[i].index > v.index }); later < len(a.earlier) {
		return a.earlier[later].account
	}
	return a.message(a.read())
}

// Owner returns the account of an owner as Machines sees it, or nil. It is given by name or by key in hex.
func (v *View) Owner(owner string) *pb.Account {
	v.bank.transferring.RLock()
	defer v.bank.transferring.RUnlock()
	if a := v.bank.find(owner); a != nil {
		return v.listed(a)
	}
	return nil
}

// Machines yields an owner's machines in order of key, from a key on. The owner is given by name or by key in hex.
// Orders wait until the loop ends, as they do for Earners and Validators, so its body must be quick and not call the View.
func (v *View) Machines(owner string, from protocol.Key) iter.Seq[*pb.Account] {
	return func(yield func(*pb.Account) bool) {
		v.bank.transferring.RLock()
		defer v.bank.transferring.RUnlock()
		own := v.bank.find(owner)
		machines := own.readTies().machines
		first, _ := slices.BinarySearchFunc(machines, from[:], byKey)
		for _, a := range machines[first:] {
			if then := v.listed(a); bytes.Equal(then.GetOwner(), own.key[:]) && !yield(then) {
				return
			}
		}
	}
}

// Earners yields the accounts that have earnings, in order of key, from a key on.
func (v *View) Earners(from protocol.Key) iter.Seq[*pb.Account] {
	return v.accountsThat(from, func(_, earnings uint64) bool { return earnings > 0 })
}

// Validators yields the accounts that hold weight, in order of key, from a key on.
func (v *View) Validators(from protocol.Key) iter.Seq[*pb.Account] {
	return v.accountsThat(from, func(weight, _ uint64) bool { return weight > 0 })
}

// accountsThat yields, as they are listed now, the accounts that pass a test, among the last checkpoint's and the new earners.
func (v *View) accountsThat(from protocol.Key, pass func(weight, earnings uint64) bool) iter.Seq[*pb.Account] {
	stored := v.before.GetAccounts()
	first, _ := slices.BinarySearchFunc(stored, from[:], storedByKey)
	return func(yield func(*pb.Account) bool) {
		v.bank.transferring.RLock()
		defer v.bank.transferring.RUnlock()
		next, _ := slices.BinarySearchFunc(v.bank.newEarners, from[:], byKey)
		for old, opened := stored[first:], v.bank.newEarners[next:]; len(old)+len(opened) > 0; {
			var a *account
			if len(old) == 0 || len(opened) > 0 && byKey(opened[0], old[0].GetKey()) < 0 {
				a, opened = opened[0], opened[1:]
			} else {
				a, old = v.bank.of(old[0].GetKey()), old[1:]
			}
			if len(a.earlier) == 0 && !pass(a.weight, a.read().earnings) {
				continue // most are passed over with no message made
			}
			if listed := v.listed(a); pass(listed.GetWeight(), listed.GetEarnings()) && !yield(listed) {
				return
			}
		}
	}
}

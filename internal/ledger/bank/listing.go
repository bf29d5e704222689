package bank

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Lists take no lock, so that no reader holds up the log. They leave out later orders instead of waiting for them.

// earlier is an account as it stood before the orders of one entry changed it.
type earlier struct {
	index   uint64
	account *pb.Account
}

// remember lets a list leave out the order that is about to change an account.
func (w *Writer) remember(a *Account) {
	if past := loaded(a.earlier.Load()); len(past) == 0 || past[len(past)-1].index != w.Index {
		a.earlier.Store(new(append(past, earlier{w.Index, a.Message(a.Read())})))
		w.remembered++
	}
	if w.remembered >= listedChanges+listedChangesAnAccount*len(w.all) {
		w.forgetEarlier(w.ended)
	}
}

// A list can be finished until accounts have changed at least so often since it began. At most twice as many states are kept,
// and one of each account for each open list.
const listedChanges, listedChangesAnAccount = 25_000, 2

// forgetEarlier drops what was remembered before its last call, given the last entry that was applied whole.
// It keeps what open lists need.
func (b *accounts) forgetEarlier(applied uint64) {
	was := b.listable.Load()
	now := &listable{from: b.listableNext, older: slices.DeleteFunc(b.openLists.entries(), was.lacks)}
	b.listable.Store(now) // first, so that a reader who misses a state learns of it
	b.listableNext, b.remembered = applied, 0
	for _, a := range b.all {
		if kept := now.needed(loaded(a.earlier.Load())); len(kept) > 0 {
			a.earlier.Store(new(kept))
		} else {
			a.earlier.Store(nil)
		}
	}
}

// earlierAfter returns the states that entries after the given one have replaced.
func (a *Account) earlierAfter(index uint64) []earlier {
	past := loaded(a.earlier.Load())
	return past[sort.Search(len(past), func(i int) bool { return past[i].index > index }):]
}

// openedByKey returns the accounts that the last checkpoint lacks, in order of key.
func (b *accounts) openedByKey() []*Account {
	sorted, opened := loaded(b.openedSorted.Load()), b.opened.all()
	if len(sorted) < len(opened) {
		sorted = slices.Concat(sorted, opened[len(sorted):])
		slices.SortFunc(sorted, func(x, y *Account) int { return byKey(x, y.Key[:]) })
		b.openedSorted.Store(&sorted)
	}
	return sorted
}

// Overtaken reports whether so many accounts have changed since the View's entry that its lists may show later orders.
// Ask after reading one.
func (v *View) Overtaken() bool { return v.listable.Load().lacks(v.Index) }

// listed returns an account without the orders after the View's entry. A stake may be of a later claim, unless the View is exact.
func (v *View) listed(a *Account) *pb.Account {
	if v.past != nil {
		then := v.then(a)
		return cmp.Or(then.Message(then.Read()), &pb.Account{Key: a.Key[:]})
	}
	// An order remembers an account before it changes it. So if this shows a change, the next line finds what was before.
	now := a.Message(a.Read())
	if replaced := a.earlierAfter(v.Index); len(replaced) > 0 {
		return replaced[0].account
	}
	return now
}

// Owner returns the account of an owner as Machines sees it, or nil. It is given by name or by key in hex.
func (v *View) Owner(owner string) *pb.Account {
	if a := v.findThen(owner); a != nil {
		return v.listed(a)
	}
	return nil
}

// Machines yields an owner's machines in order of key, from a key on. The owner is given by name or by key in hex.
func (v *View) Machines(owner string, from protocol.Key) iter.Seq[*pb.Account] {
	return func(yield func(*pb.Account) bool) {
		own := v.findThen(owner)
		machines := own.readTies().machines
		first, _ := slices.BinarySearchFunc(machines, from[:], byKey)
		for _, a := range machines[first:] {
			if then := v.listed(a); bytes.Equal(then.GetOwner(), own.Key[:]) && !yield(then) {
				return
			}
		}
	}
}

// Range is the keys from one on, and before Until if that is set. The zero Range has all keys.
type Range struct {
	From  protocol.Key
	Until []byte
}

// RangeFrom returns the range that holds at most so many of the last checkpoint's accounts, and how many it holds.
func (v *View) RangeFrom(from protocol.Key, most int) (_ Range, accounts int) {
	stored := v.Before.GetAccounts()
	first, _ := slices.BinarySearchFunc(stored, from[:], StoredByKey)
	if rest := stored[first:]; len(rest) > most {
		return Range{from, rest[most].GetKey()}, most
	}
	return Range{From: from}, len(stored) - first
}

// within returns the part of a list, which is in order of key, that lies in a range.
func within[T any](list []T, r Range, compare func(T, []byte) int) []T {
	if r.Until != nil {
		end, _ := slices.BinarySearchFunc(list, r.Until, compare)
		list = list[:end]
	}
	first, _ := slices.BinarySearchFunc(list, r.From[:], compare)
	return list[first:]
}

// AllAccounts yields the accounts of a range in order of key. One that has nothing but its key was opened by a later order, or is about to be forgotten.
func (v *View) AllAccounts(r Range) iter.Seq[*pb.Account] {
	return func(yield func(*pb.Account) bool) {
		for a := range v.accountsThat(r, func(sifted) bool { return true }) {
			blank := protocol.Total(a) == 0 && proto.Equal(a, &pb.Account{Key: a.GetKey()})
			if !blank && !yield(a) {
				return
			}
		}
	}
}

// Earners yields the accounts of a range that have earnings, in order of key.
func (v *View) Earners(r Range) iter.Seq[*pb.Account] {
	return v.accountsThat(r, func(a sifted) bool { return a.earnings > 0 })
}

// Payees yields the accounts of a range that have a payout address or wait for one, in order of key.
func (v *View) Payees(r Range) iter.Seq[*pb.Account] {
	return v.accountsThat(r, func(a sifted) bool { return hasAddress(a.payee) })
}

func hasAddress(p *pb.Payee) bool { return p.GetAddress() != "" || p.GetNextAddress() != "" }

// Validators yields the accounts of a range that hold weight, excused weight too, in order of key.
func (v *View) Validators(r Range) iter.Seq[*pb.Account] {
	return v.accountsThat(r, func(a sifted) bool { return a.keptWeight > 0 })
}

// sifted is what a list may choose an account by.
type sifted struct {
	keptWeight, earnings uint64
	payee                *pb.Payee
	ban                  *pb.Ban
}

// accountsThat yields, as they are listed, the accounts that pass a test.
func (v *View) accountsThat(r Range, pass func(sifted) bool) iter.Seq[*pb.Account] {
	return func(yield func(*pb.Account) bool) {
		old, opened := within(v.Before.GetAccounts(), r, StoredByKey), within(v.openedByKey(), r, byKey)
		for len(old)+len(opened) > 0 {
			var a *Account
			if len(old) == 0 || len(opened) > 0 && byKey(opened[0], old[0].GetKey()) < 0 {
				a, opened = opened[0], opened[1:]
			} else {
				a, old = v.Of(old[0].GetKey()), old[1:]
			}
			// Most are passed over with no message made. These two are read in the same order as in listed.
			if h := v.HoldingOf(a); h == nil || !pass(sifted{a.Weight + h.Absence.GetExcusedWeight(), h.Earnings, h.payee, h.ban}) && a.earlier.Load() == nil {
				continue
			}
			if listed := v.listed(a); pass(sifted{protocol.KeptWeight(listed), listed.GetEarnings(), listed.GetPayee(), listed.GetBan()}) && !yield(listed) {
				return
			}
		}
	}
}

package bank

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/undo"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// accounts are those of one epoch, with what has been booked on them.
type accounts struct {
	byKey  *lookup[protocol.Key, *Account]
	byName *lookup[string, *Account]
	// all is for the applying goroutine alone. It is in order of key unless accounts have been added.
	all      []*Account
	unsorted bool
	// opened are the accounts that the last checkpoint lacks. Readers keep the first of them in openedSorted, in order of key.
	opened       growing[*Account]
	openedSorted atomic.Pointer[[]*Account]
	// listable has the entries at which accounts can be listed, or is nil for all. Its oldest next rises to listableNext.
	listable     atomic.Pointer[listable]
	listableNext uint64
	openLists    openLists
	// remembered counts the earlier states of accounts that have been kept since it last rose.
	remembered int
	// booked and orders are the epoch's lines and orders, oldest first. The settlement's lines are not among them.
	booked growing[*pb.Line]
	orders growing[*pb.OrderSummary]
	// notices are for the feed, oldest first.
	notices growing[notice]
	// transferring is locked while an order changes balances, so that a View shows all of it or none. No reader takes it twice.
	// The log waits for its readers, so they may hold it only for a few accounts.
	transferring sync.RWMutex
	// changes lets an exact View leave out later entries.
	changes *undo.Log
}

// newAccounts takes accounts in order of key.
func newAccounts(from []*pb.Account) *accounts {
	b := &accounts{byKey: newLookup[protocol.Key, *Account](len(from)), byName: newLookup[string, *Account](len(from))}
	accounts, holdings := make([]Account, len(from)), make([]Holding, len(from))
	b.all, b.changes = make([]*Account, len(from)), undo.NewLog(undoneChanges)
	for i, stored := range from {
		a := &accounts[i]
		a.Key, a.Weight, a.WeightedEpoch, a.Bond = protocol.Key(stored.GetKey()), stored.GetWeight(), stored.GetWeightedEpoch(), stored.GetBond()
		a.MisledEpoch = stored.GetMisledEpoch()
		a.Row, a.Claim, a.Position = Absent, Absent, Absent
		a.Class, a.changes = stored.GetClass(), b.changes
		holdings[i] = Holding{Name: stored.GetName(), Balance: stored.GetBalance(), Staked: stored.GetStaked(), Earnings: stored.GetEarnings()}
		holdings[i].Absence = stored.GetAbsence()
		holdings[i].payee = stored.GetPayee()
		holdings[i].ban = stored.GetBan()
		a.holding.Store(&holdings[i])
		b.all[i], b.byKey.first[a.Key] = a, a
		if stored.GetName() != "" {
			b.byName.first[stored.GetName()] = a
		}
	}
	b.loadTies(from)
	return b
}

// seat gives each account that has weight its row of the table.
func (b *accounts) seat(table *committee.Table) {
	seated := map[string]int{}
	for _, a := range b.all {
		if a.Weight > 0 {
			first, _, _ := table.Class(a.Class)
			a.Row = int32(first + seated[a.Class])
			seated[a.Class]++
		}
	}
}

// Of returns the account of a key of the right length, or nil.
func (b *accounts) Of(key []byte) *Account { return b.byKey.get(protocol.Key(key)) }

// Find returns the account of a host given by name or by key in hex, or nil.
func (b *accounts) Find(host string) *Account {
	if key, ok := protocol.ParseKey(host); ok {
		return b.byKey.get(key)
	}
	return b.byName.get(host)
}

// open returns a key's account, making it if need be.
func (b *accounts) open(key []byte) *Account {
	a := b.Of(key)
	if a == nil {
		a = &Account{Key: protocol.Key(key), Row: Absent, Claim: Absent, Position: Absent, changes: b.changes}
		b.changes.Note(&a.holding, (*Holding)(nil))
		a.holding.Store(new(Holding))
		b.byKey.add(a.Key, a)
		b.opened.add(a)
		b.all, b.unsorted = append(b.all, a), true
	}
	return a
}

// Sorted returns every account in order of key.
func (b *accounts) Sorted() []*Account {
	if b.unsorted {
		slices.SortFunc(b.all, func(x, y *Account) int { return bytes.Compare(x.Key[:], y.Key[:]) })
		b.unsorted = false
	}
	return b.all
}

// All returns every account. Only the applying goroutine may call it.
func (b *accounts) All() []*Account { return b.all }

// RLock keeps orders from changing accounts until RUnlock, so that a reader sees no part of one.
func (b *accounts) RLock() { b.transferring.RLock() }

// RUnlock undoes RLock.
func (b *accounts) RUnlock() { b.transferring.RUnlock() }

package ledger

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/undo"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// maxSupply bounds what all accounts hold together, so no sum of balances overflows.
const maxSupply = math.MaxInt64

// absent stands for a row, a claim or a position that an account does not have.
const absent = -1

// account is one key's part in the open epoch.
type account struct {
	key                         protocol.Key
	weight, weightedEpoch, bond uint64
	misledEpoch                 uint64
	// class is that of its weight, or else of its last accepted claim.
	class string
	// row is its place in the weight table.
	row int32
	// ties is nil unless it is a machine or an owner.
	ties atomic.Pointer[ties]
	// claim and position are its places in the sealed list and among the members. The seal sets them.
	claim, position int32
	// uncoveredLoss is what its fee and burn exceed its earnings by. The settlement sets it.
	uncoveredLoss uint64
	holding       atomic.Pointer[holding]
	// changes is its bank's.
	changes *undo.Log
	// earlier has it as it was before each of this epoch's recent orders, oldest first. It is added to, or replaced whole.
	earlier atomic.Pointer[[]earlier]
}

// holding is the part of an account that commands change. It is replaced whole.
type holding struct {
	name            string
	balance, staked uint64
	earnings        uint64
	// A key that is moving is leaving too, but only its class.
	leaving, moving bool
	absence         *pb.Absence
	ban             *pb.Ban
	// knowsNextRules is as in its claim.
	knowsNextRules bool
	// score is 0 if it has no claim.
	score  uint64
	class  string
	root   [32]byte
	raised *raisedClaim
	// notes are those that too few keepers have logged. It is replaced whole.
	notes []loggedNote
	// claimedAt is when the score was logged.
	claimedAt int64
	// posts counts how often the claim was posted in postsQuarter of the work phase.
	posts, postsQuarter int32
	// fundedIn is the entry in which its owner last gave it an allowance, unless a goodbye has counted since.
	fundedIn uint64
	// payee is replaced whole. instructions counts those of this epoch.
	payee        *pb.Payee
	instructions int32
	// openedIn and instructedIn are the entries of this epoch in which a transfer opened it and it last gave an instruction, or 0.
	openedIn, instructedIn uint64
	// undated has the hashes of this epoch's logged instructions with no seen_index. It is only added to.
	undated []string
	// lines are those booked in this epoch. They are only added to.
	lines []*pb.Line
}

// read returns a copy of the holding, which is empty for a key with no account.
func (a *account) read() holding {
	if a == nil {
		return holding{}
	}
	return *a.holding.Load()
}

func (a *account) change(edit func(*holding)) {
	h := a.read()
	edit(&h)
	a.changes.Note(&a.holding, a.holding.Load())
	a.holding.Store(&h)
}

// stake makes amount what is locked for the open epoch's claim.
func (h *holding) stake(amount uint64) { h.balance, h.staked = h.balance+h.staked-amount, amount }

// refund takes the claim off the record, and frees its stake.
func (h *holding) refund() {
	h.stake(0)
	h.score, h.class, h.root, h.raised, h.posts = 0, protocol.MainClass, [32]byte{}, nil, 0
	h.notes = nil
}

func (h *holding) claims(score uint64, root []byte) bool {
	return h.score == score && bytes.Equal(h.root[:], root)
}

// classWith returns the one class that a key is in during the open epoch, given its holding.
func (a *account) classWith(h *holding) string {
	if h.score > 0 {
		return h.class
	}
	return a.class
}

func (a *account) message(h holding) *pb.Account {
	if a == nil {
		return nil
	}
	t := a.readTies()
	return &pb.Account{
		Key: a.key[:], Name: h.name, Balance: h.balance, Bond: a.bond, Absence: h.absence,
		Weight: a.weight, WeightedEpoch: a.weightedEpoch, Staked: h.staked, Earnings: h.earnings, Class: a.classWith(&h),
		Owner: t.owner, Signer: t.signer, Allowance: t.allowance, Nonce: t.nonce, LastOrder: t.lastOrder(), Recovery: t.recovery,
		Payee: h.payee, Tokens: t.tokens, MisledEpoch: a.misledEpoch, Ban: h.ban,
	}
}

// bank holds the accounts of one epoch.
type bank struct {
	byKey  *lookup[protocol.Key, *account]
	byName *lookup[string, *account]
	// all is for the applying goroutine alone. It is in order of key unless accounts have been added.
	all      []*account
	unsorted bool
	// opened are the accounts that the last checkpoint lacks. Readers keep the first of them in openedSorted, in order of key.
	opened       growing[*account]
	openedSorted atomic.Pointer[[]*account]
	// listableFrom is the oldest entry at which accounts can be listed. It next rises to listableNext.
	listableFrom atomic.Uint64
	listableNext uint64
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

// newBank takes accounts in order of key.
func newBank(from []*pb.Account) *bank {
	b := &bank{byKey: newLookup[protocol.Key, *account](len(from)), byName: newLookup[string, *account](len(from))}
	accounts, holdings := make([]account, len(from)), make([]holding, len(from))
	b.all, b.changes = make([]*account, len(from)), undo.NewLog(undoneChanges)
	for i, stored := range from {
		a := &accounts[i]
		a.key, a.weight, a.weightedEpoch, a.bond = protocol.Key(stored.GetKey()), stored.GetWeight(), stored.GetWeightedEpoch(), stored.GetBond()
		a.misledEpoch = stored.GetMisledEpoch()
		a.row, a.claim, a.position = absent, absent, absent
		a.class, a.changes = stored.GetClass(), b.changes
		holdings[i] = holding{name: stored.GetName(), balance: stored.GetBalance(), staked: stored.GetStaked(), earnings: stored.GetEarnings()}
		holdings[i].absence = stored.GetAbsence()
		holdings[i].payee = stored.GetPayee()
		holdings[i].ban = stored.GetBan()
		a.holding.Store(&holdings[i])
		b.all[i], b.byKey.first[a.key] = a, a
		if stored.GetName() != "" {
			b.byName.first[stored.GetName()] = a
		}
	}
	b.loadTies(from)
	return b
}

// seat gives each account that has weight its row of the table.
func (b *bank) seat(table *committee.Table) {
	seated := map[string]int{}
	for _, a := range b.all {
		if a.weight > 0 {
			first, _, _ := table.Class(a.class)
			a.row = int32(first + seated[a.class])
			seated[a.class]++
		}
	}
}

// of returns the account of a key of the right length, or nil.
func (b *bank) of(key []byte) *account { return b.byKey.get(protocol.Key(key)) }

// find returns the account of a host given by name or by key in hex, or nil.
func (b *bank) find(host string) *account {
	if key, ok := protocol.ParseKey(host); ok {
		return b.byKey.get(key)
	}
	return b.byName.get(host)
}

// open returns a key's account, making it if need be.
func (b *bank) open(key []byte) *account {
	a := b.of(key)
	if a == nil {
		a = &account{key: protocol.Key(key), row: absent, claim: absent, position: absent, changes: b.changes}
		b.changes.Note(&a.holding, (*holding)(nil))
		a.holding.Store(new(holding))
		b.byKey.add(a.key, a)
		b.opened.add(a)
		b.all, b.unsorted = append(b.all, a), true
	}
	return a
}

// sorted returns every account in order of key.
func (b *bank) sorted() []*account {
	if b.unsorted {
		slices.SortFunc(b.all, func(x, y *account) int { return bytes.Compare(x.key[:], y.key[:]) })
		b.unsorted = false
	}
	return b.all
}

// totals are the sums that the accounts must add up to.
type totals struct{ protocol.Totals }

func totalsOf(t *pb.Totals) totals { return totals{protocol.TotalsOf(t)} }

func (t totals) message() *pb.Totals { return t.Message() }

// room returns how much more can be credited or paid.
func (t totals) room() uint64 { return maxSupply - t.Held() }

// reward counts as much of an amount as there is room for, and returns that.
func (t *totals) reward(amount uint64) uint64 {
	amount = min(amount, t.room())
	t.Rewarded.Add(amount)
	return amount
}

// audit checks that accounts add up to the totals.
func (t totals) audit(accounts []*pb.Account) error {
	var sum uint64
	for _, a := range accounts {
		sum += protocol.Total(a)
	}
	if sum != t.Held() {
		return fmt.Errorf("the accounts hold %d, but the totals come to %d", sum, t.Held())
	}
	return nil
}

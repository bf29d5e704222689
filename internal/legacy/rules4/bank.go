package rules4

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

// absent stands for a row, a claim or a position that an account does not have.
const absent = -1

// account is one key's part in the open epoch.
type account struct {
	key                         protocol.Key
	weight, weightedEpoch, bond uint64
	// row is its place in the weight table.
	row int32
	// ties is nil unless it is a machine or an owner.
	ties *ties
	// claim and position are its places in the sealed list and among the members. The seal sets them.
	claim, position int32
	// backPay is what an upgrade from rules 2 paid it in this epoch.
	backPay uint64
	// uncoveredLoss is what its fee and burn exceed its earnings by. The settlement sets it.
	uncoveredLoss uint64
	holding       holding
}

// holding is the part of an account that commands change.
type holding struct {
	name            string
	balance, staked uint64
	earnings        uint64
	leaving         bool
	// score is 0 if it has no claim.
	score  uint64
	root   [32]byte
	raised *raisedClaim
	// claimedAt is when the score was logged.
	claimedAt int64
	// posts counts how often the claim was posted in postsQuarter of the work phase.
	posts, postsQuarter int32
	// lines are those booked in this epoch. They are only added to.
	lines []*pb.Line
}

// read returns a copy of the holding, which is empty for a key with no account.
func (a *account) read() holding {
	if a == nil {
		return holding{}
	}
	return a.holding
}

func (a *account) change(edit func(*holding)) { edit(&a.holding) }

// stake makes amount what is locked for the open epoch's claim.
func (h *holding) stake(amount uint64) { h.balance, h.staked = h.balance+h.staked-amount, amount }

// refund takes the claim off the record, and frees its stake.
func (h *holding) refund() {
	h.stake(0)
	h.score, h.root, h.raised, h.posts = 0, [32]byte{}, nil, 0
}

func (h *holding) claims(score uint64, root []byte) bool {
	return h.score == score && bytes.Equal(h.root[:], root)
}

func (a *account) message(h holding) *pb.Account {
	if a == nil {
		return nil
	}
	t := a.readTies()
	return &pb.Account{
		Key: a.key[:], Name: h.name, Balance: h.balance, Bond: a.bond,
		Weight: a.weight, WeightedEpoch: a.weightedEpoch, Staked: h.staked, Earnings: h.earnings,
		Owner: t.owner, Signer: t.signer, Allowance: t.allowance, Nonce: t.nonce, LastOrder: t.lastOrder(),
	}
}

// bank holds the accounts of one epoch.
type bank struct {
	byKey  map[protocol.Key]*account
	byName map[string]*account
	// all is in order of key unless accounts have been added.
	all      []*account
	unsorted bool
}

// newBank takes accounts in order of key.
func newBank(from []*pb.Account) *bank {
	b := &bank{byKey: map[protocol.Key]*account{}, byName: map[string]*account{}}
	accounts, rows := make([]account, len(from)), int32(0)
	b.all = make([]*account, len(from))
	for i, stored := range from {
		a := &accounts[i]
		a.key, a.weight, a.weightedEpoch, a.bond = protocol.Key(stored.GetKey()), stored.GetWeight(), stored.GetWeightedEpoch(), stored.GetBond()
		a.row, a.claim, a.position = absent, absent, absent
		if a.weight > 0 {
			a.row = rows
			rows++
		}
		a.holding = holding{name: stored.GetName(), balance: stored.GetBalance(), staked: stored.GetStaked(), earnings: stored.GetEarnings()}
		b.all[i], b.byKey[a.key] = a, a
		if stored.GetName() != "" {
			b.byName[stored.GetName()] = a
		}
	}
	b.loadTies(from)
	return b
}

// of returns the account of a key of the right length, or nil.
func (b *bank) of(key []byte) *account { return b.byKey[protocol.Key(key)] }

// find returns the account of a host given by name or by key in hex, or nil.
func (b *bank) find(host string) *account {
	if key, ok := protocol.ParseKey(host); ok {
		return b.byKey[key]
	}
	return b.byName[host]
}

// open returns a key's account, making it if need be.
func (b *bank) open(key []byte) *account {
	a := b.of(key)
	if a == nil {
		a = &account{key: protocol.Key(key), row: absent, claim: absent, position: absent}
		b.byKey[a.key] = a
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

// totals are the sums that the accounts must add up to. They may wrap around.
type totals struct{ credited, debited, rewarded, fees, burnt uint64 }

func totalsOf(t *pb.Totals) totals {
	return totals{t.GetCredited(), t.GetDebited(), t.GetRewarded(), t.GetFees(), t.GetBurnt()}
}

func (t totals) message() *pb.Totals {
	return &pb.Totals{Credited: t.credited, Debited: t.debited, Rewarded: t.rewarded, Fees: t.fees, Burnt: t.burnt}
}

// held returns what all accounts hold together.
func (t totals) held() uint64 { return t.credited + t.rewarded - t.debited - t.fees - t.burnt }

// room returns how much more can be credited or paid.
func (t totals) room() uint64 { return maxSupply - t.held() }

// reward counts as much of an amount as there is room for, and returns that.
func (t *totals) reward(amount uint64) uint64 {
	amount = min(amount, t.room())
	t.rewarded += amount
	return amount
}

// audit checks that accounts add up to the totals.
func (t totals) audit(accounts []*pb.Account) error {
	var sum uint64
	for _, a := range accounts {
		sum += protocol.Total(a)
	}
	if sum != t.held() {
		return fmt.Errorf("the accounts hold %d, but the totals come to %d", sum, t.held())
	}
	return nil
}

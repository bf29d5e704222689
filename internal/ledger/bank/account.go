package bank

import (
	"bytes"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/support/undo"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Absent stands for a row, a claim or a position that an account does not have.
const Absent = -1

// Account is one key's part in the open epoch.
type Account struct {
	Key                         protocol.Key
	Weight, WeightedEpoch, Bond uint64
	MisledEpoch                 uint64
	// Class is that of its weight, or else of its last accepted claim.
	Class string
	// Row is its place in the weight table.
	Row int32
	// ties is nil unless it is a machine or an owner.
	ties atomic.Pointer[ties]
	// Claim and Position are its places in the sealed list and among the members. The seal sets them.
	Claim, Position int32
	// uncoveredLoss is what its fee and burn exceed its earnings by. The settlement sets it.
	uncoveredLoss uint64
	holding       atomic.Pointer[Holding]
	// changes is its bank's.
	changes *undo.Log
	// earlier has it as it was before each of this epoch's recent orders, oldest first. It is added to, or replaced whole.
	earlier atomic.Pointer[[]earlier]
}

// Holding is the part of an account that commands change. It is replaced whole.
type Holding struct {
	Name            string
	Balance, Staked uint64
	Earnings        uint64
	// A key that is moving is leaving too, but only its class.
	Leaving, Moving bool
	Absence         *pb.Absence
	ban             *pb.Ban
	// KnowsNextRules is as in its claim.
	KnowsNextRules bool
	// Score is 0 if it has no claim.
	Score  uint64
	Class  string
	Root   [32]byte
	Raised *RaisedClaim
	// Notes are those that too few keepers have logged. It is replaced whole.
	Notes []LoggedNote
	// ClaimedAt is when the score was logged.
	ClaimedAt int64
	// Posts counts how often the claim was posted in PostsQuarter of the work phase.
	Posts, PostsQuarter int32
	// FundedIn is the entry in which its owner last gave it an allowance, unless a goodbye has counted since.
	FundedIn uint64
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

// Read returns a copy of the holding, which is empty for a key with no account.
func (a *Account) Read() Holding {
	if a == nil {
		return Holding{}
	}
	return *a.holding.Load()
}

// Held is Read without the copy. The result must not be changed, and the account may not be nil.
func (a *Account) Held() *Holding { return a.holding.Load() }

// Change replaces the holding with an edited copy.
func (a *Account) Change(edit func(*Holding)) {
	h := a.Read()
	edit(&h)
	a.changes.Note(&a.holding, a.holding.Load())
	a.holding.Store(&h)
}

// Stake makes amount what is locked for the open epoch's claim.
func (h *Holding) Stake(amount uint64) { h.Balance, h.Staked = h.Balance+h.Staked-amount, amount }

// Refund takes the claim off the record, and frees its stake.
func (h *Holding) Refund() {
	h.Stake(0)
	h.Score, h.Class, h.Root, h.Raised, h.Posts = 0, protocol.MainClass, [32]byte{}, nil, 0
	h.Notes = nil
}

// Claims reports whether that is its claim.
func (h *Holding) Claims(score uint64, root []byte) bool {
	return h.Score == score && bytes.Equal(h.Root[:], root)
}

// ClassWith returns the one class that a key is in during the open epoch, given its holding.
func (a *Account) ClassWith(h *Holding) string {
	if h.Score > 0 {
		return h.Class
	}
	return a.Class
}

// Message returns the account with a holding, or nil for a nil account.
func (a *Account) Message(h Holding) *pb.Account {
	if a == nil {
		return nil
	}
	t := a.readTies()
	return &pb.Account{
		Key: a.Key[:], Name: h.Name, Balance: h.Balance, Bond: a.Bond, Absence: h.Absence,
		Weight: a.Weight, WeightedEpoch: a.WeightedEpoch, Staked: h.Staked, Earnings: h.Earnings, Class: a.ClassWith(&h),
		Owner: t.owner, Signer: t.signer, Allowance: t.allowance, Nonce: t.nonce, LastOrder: t.lastOrder(), Recovery: t.recovery,
		Payee: h.payee, Tokens: t.tokens, MisledEpoch: a.MisledEpoch, Ban: h.ban,
	}
}

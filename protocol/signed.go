package protocol

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	faster "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ClaimHash returns what a host signs to make a claim.
func ClaimHash(network []byte, c *pb.Claim) []byte {
	f := canon.New("claim").Bytes(network).Uint(c.GetEpoch()).Bytes(c.GetChallenge()).
		Bytes(c.GetHost()).Uint(c.GetScore()).Bytes(c.GetRoot())
	return moreOf(c).sum(f)
}

// OpeningHash returns what a host signs to open its claim. The root already
// binds the outputs and the proof, so they are left out.
func OpeningHash(network []byte, o *pb.Opening) []byte {
	return canon.New("opening").Bytes(network).Uint(o.GetEpoch()).Bytes(o.GetSealId()).
		Bytes(o.GetHost()).Uint(o.GetScore()).Bytes(o.GetRoot()).Sum()
}

// BallotHash returns what a validator signs, which also names the ballot in its receipt.
func BallotHash(network []byte, b *pb.Ballot) []byte {
	if len(b.GetVotes()) == 0 {
		return storedBallotHash(network, b)
	}
	sum := ballotHeader(canon.New("votes"), network, b).Bytes(b.GetBriefsHash()).SumAfter(b.GetVotes())
	return sum[:]
}

func ballotHeader(f canon.Frame, network []byte, b *pb.Ballot) canon.Frame {
	return f.Bytes(network).Uint(b.GetEpoch()).Uint(uint64(b.GetRound())).Bytes(b.GetSealId()).
		Bytes(b.GetValidator()).Uint(b.GetSeat().GetOffset()).Uint(b.GetSeat().GetWeight())
}

// storedBallotHash is the hash of a ballot of rules 1 or 2.
func storedBallotHash(network []byte, b *pb.Ballot) []byte {
	f := slices.Grow(ballotHeader(canon.New("ballot"), network, b), 3*8*(1+len(b.GetClaims())))
	f = list(list(list(f, b.GetClaims()), b.GetChoices()), b.GetChecks())
	if len(b.GetBriefsHash()) > 0 {
		f = f.Bytes(b.GetBriefsHash())
	}
	return f.Sum()
}

// GoodbyeHash returns what a host signs to leave.
func GoodbyeHash(network []byte, g *pb.Goodbye) []byte {
	return moreOf(g).sum(canon.New("goodbye").Bytes(network).Uint(g.GetEpoch()).Bytes(g.GetHost()))
}

// ReceiptHash returns what a keeper signs to acknowledge a ballot. It is the
// same whichever keeper signs.
func ReceiptHash(network []byte, r *pb.Receipt) []byte {
	f := canon.New("receipt").Bytes(network).Uint(r.GetEpoch()).Bytes(r.GetBallotHash()).
		Uint(r.GetIndex()).Uint(uint64(r.GetStamp()))
	return list(f, r.GetFates()).Sum()
}

// OrderContentHash identifies what an order does, whenever it was signed.
func OrderContentHash(o *pb.Order) []byte {
	const usualRowBytes = 64
	f := slices.Grow(canon.New("order-content"), usualRowBytes*len(o.GetTransfers())).Uint(uint64(len(o.GetTransfers())))
	for _, t := range o.GetTransfers() {
		f = f.Bytes(t.GetHost()).Text(t.GetName()).Uint(t.GetCredit()).Uint(t.GetDebit())
	}
	var roster []byte
	if o.GetRoster() != nil {
		roster = RosterHash(o.GetRoster())
	}
	f = f.Bytes(optionalParamsHash(o.GetParams())).Bytes(roster)
	if o.HoldEpoch == nil {
		f = f.Uint(0)
	} else {
		f = f.Uint(1).Uint(o.GetHoldEpoch())
	}
	if o.GetAtOnce() {
		f = f.Uint(1)
	}
	if keys := orderedKeysHash(o); keys != nil {
		f = f.Bytes(keys)
	}
	if len(o.GetListHash()) > 0 {
		f = f.Uint(0).Bytes(o.GetListHash())
	}
	// A debit of earnings does just what a plain one would, so a payout from before rules 4 can be repeated as one.
	credits := slices.ContainsFunc(o.GetTransfers(), func(t *pb.Transfer) bool { return t.GetCredit() > 0 })
	if o.GetDeposit() || o.GetEarnings() && credits {
		f = f.Uint(2).Uint(oneIf(o.GetDeposit()))
	}
	if o.GetRecall() != nil {
		f = f.Uint(3).Bytes(recallHash(o.GetRecall()))
	}
	if o.ForgetBackup != nil {
		f = f.Uint(4).Uint(o.GetForgetBackup())
	}
	return andEach(moreOf(o), o.GetTransfers()).sum(f)
}

func recallHash(r *pb.Recall) []byte {
	f := canon.New("recall").Uint(uint64(len(r.GetEarnings())))
	for _, e := range r.GetEarnings() {
		f = f.Bytes(e.GetHost()).Uint(e.GetAmount())
	}
	f = f.Uint(uint64(len(r.GetOrders())))
	for _, o := range r.GetOrders() {
		f = list(f.Text(o.GetId()).Bytes(o.GetContentHash()).Uint(o.GetEpoch()), o.GetShort())
	}
	return f.Sum()
}

// OrderHash returns what the operator signs.
func OrderHash(network []byte, o *pb.Order) []byte {
	f := canon.New("order").Bytes(network).Text(o.GetId()).Uint(o.GetEpoch()).Bytes(OrderContentHash(o))
	funds := oneIf(o.GetEarnings()) + 2*oneIf(o.GetDeposit()) + 4*oneIf(o.GetNamesMachines())
	rules4 := o.GetSeenIndex() > 0 || funds > 0 || len(o.GetLeaveOut()) > 0 || o.GetSetsParams() > 0
	if len(o.GetReplacesParams()) > 0 || o.GetSkipShort() || rules4 {
		f = f.Bytes(o.GetReplacesParams())
	}
	if o.GetSkipShort() || rules4 {
		f = f.Uint(oneIf(o.GetSkipShort()))
	}
	if rules4 {
		f = list(f.Uint(o.GetSeenIndex()).Uint(funds), o.GetLeaveOut())
	}
	if o.GetSetsParams() > 0 {
		f = f.Uint(o.GetSetsParams())
	}
	return f.Sum()
}

// Signer signs one key's messages for one network. Each method for a message fills in the
// signer's identity and signature, and returns its argument.
type Signer struct {
	Network []byte
	Key     ed25519.PrivateKey
	// For is the first key of the host or the operator for whom Key signs. Nil stands for Key's own.
	For []byte
	// Successions lead from the operator's first key to Key, if that is a later one.
	Successions []*pb.Succession
}

// Public returns the public key by which the record knows the signer. It stays the same when Key is replaced.
func (s Signer) Public() []byte {
	if s.For != nil {
		return s.For
	}
	return s.SigningKey()
}

// SigningKey returns the public half of Key.
func (s Signer) SigningKey() []byte { return s.Key.Public().(ed25519.PublicKey) }

// laterKey returns a message's signer field, which is absent for a first key.
func (s Signer) laterKey() []byte {
	if s.For == nil || bytes.Equal(s.For, s.SigningKey()) {
		return nil
	}
	return s.SigningKey()
}

// SigningKey returns the key that a message or an account names as its signer, or else the first key.
func SigningKey(first, signer []byte) []byte {
	if len(signer) > 0 {
		return signer
	}
	return first
}

// Sign returns the signature of a hash. It has the standard library's bytes, and takes half its time.
func (s Signer) Sign(hash []byte) []byte { return faster.Sign(faster.PrivateKey(s.Key), hash) }

// Claim signs c.
func (s Signer) Claim(c *pb.Claim) *pb.Claim {
	c.Host, c.Signer = s.Public(), s.laterKey()
	c.Signature = s.Sign(ClaimHash(s.Network, c))
	return c
}

// Opening signs o.
func (s Signer) Opening(o *pb.Opening) *pb.Opening {
	o.Host, o.Signer = s.Public(), s.laterKey()
	o.Signature = s.Sign(OpeningHash(s.Network, o))
	return o
}

// Ballot signs b.
func (s Signer) Ballot(b *pb.Ballot) *pb.Ballot {
	b.Validator, b.Signer = s.Public(), s.laterKey()
	b.Signature = s.Sign(BallotHash(s.Network, b))
	return b
}

// Goodbye signs g.
func (s Signer) Goodbye(g *pb.Goodbye) *pb.Goodbye {
	g.Host, g.Signer = s.Public(), s.laterKey()
	g.Signature = s.Sign(GoodbyeHash(s.Network, g))
	return g
}

// Order signs o as the operator, any appointment in it, and any roster that HandOver has not made.
func (s Signer) Order(o *pb.Order) *pb.Order {
	if roster := o.GetRoster(); roster != nil && len(roster.GetSuccessions()) <= len(s.Successions) {
		roster.Successions = s.Successions
		// Clients would follow a signed proposal, which may never be ordered.
		if len(roster.GetCommits()) > 0 {
			roster.Signature = s.Sign(OrderedRosterHash(s.Network, roster))
		}
	}
	if key := o.GetRecovery().GetAppoint(); len(key.GetKey()) > 0 {
		key.Appointer, key.Appointment = s.SigningKey(), s.Sign(AppointmentHash(s.Network, key.GetKey()))
	}
	o.Signer = s.laterKey()
	o.Signature = s.Sign(OrderHash(s.Network, o))
	return o
}

// Receipt signs r as the given keeper.
func (s Signer) Receipt(keeper uint64, r *pb.Receipt) *pb.Receipt {
	r.Keeper = keeper
	r.Signature = s.Sign(ReceiptHash(s.Network, r))
	return r
}

// CheckReceipt refuses a receipt that none of the keepers signed.
func CheckReceipt(network []byte, keepers []*pb.Keeper, r *pb.Receipt) error {
	return CheckKeeperSignature(FindKeeper(keepers, r.GetKeeper()).GetKey(), ReceiptHash(network, r), r.GetSignature())
}

func list[T ~int32 | ~uint32 | ~uint64](f canon.Frame, items []T) canon.Frame {
	const itemBytes = 8
	f = slices.Grow(f, itemBytes*(1+len(items))).Uint(uint64(len(items)))
	for _, item := range items {
		f = f.Uint(uint64(item))
	}
	return f
}

package protocol

import (
	"crypto/ed25519"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// MaxMachines is the most machines that one owner adopts.
const MaxMachines = 4096

// HasOwnersMark reports whether a public key ends in 000 in hex. Owners' keys are made so, and no host's is.
// So the record can tell what a funded key is for before it has done anything.
func HasOwnersMark(key []byte) bool {
	return len(key) == ed25519.PublicKeySize && key[31] == 0 && key[30]&0x0f == 0
}

// IsMarkedHost reports whether an account has been a host's, though its key has the owners' mark by chance.
// Only the account keeps such a key from becoming an owner unapproved, so it must never be forgotten.
func IsMarkedHost(a *pb.Account) bool { return a.GetWeightedEpoch() > 0 && HasOwnersMark(a.GetKey()) }

// DeriveKey returns the first key that follows from a secret, and has the owners' mark or lacks it as asked.
func DeriveKey(secret []byte, marked bool) ed25519.PrivateKey {
	for try := uint64(0); ; try++ {
		key := ed25519.NewKeyFromSeed(canon.New("derived-key").Bytes(secret).Uint(try).Sum())
		if HasOwnersMark(key[ed25519.SeedSize:]) == marked {
			return key
		}
	}
}

// ConsentHash returns what a host signs to let an owner adopt it.
func ConsentHash(network []byte, c *pb.Consent) []byte {
	return moreOf(c).sum(canon.New("consent").Bytes(network).Uint(c.GetEpoch()).Bytes(c.GetHost()).Bytes(c.GetOwner()))
}

// ApprovalHash returns what the operator signs to let a consent count that could give a host's funds away.
func ApprovalHash(network []byte, c *pb.Consent) []byte {
	return canon.New("approval").Bytes(ConsentHash(network, c)).Bytes(c.GetApprover()).Sum()
}

// OwnerOrderHash returns what an owner signs.
func OwnerOrderHash(network []byte, o *pb.OwnerOrder) []byte {
	var consent []byte
	switch c := o.GetConsent(); {
	case len(c.GetApprover()) > 0:
		consent = ApprovalHash(network, c)
	case c != nil:
		consent = ConsentHash(network, c)
	}
	f := canon.New("owner-order").Bytes(network).Bytes(o.GetOwner()).Uint(o.GetNonce()).Uint(o.GetEpoch()).
		Bytes(o.GetMachine()).Bytes(consent).Text(o.GetName()).Bytes(o.GetNewSigner()).
		Uint(oneIf(o.Allowance != nil)).Uint(o.GetAllowance())
	if o.GetSeenIndex() > 0 {
		f = f.Uint(o.GetSeenIndex())
	}
	return moreOf(o).sum(f)
}

// Consent signs c.
func (s Signer) Consent(c *pb.Consent) *pb.Consent {
	c.Host = s.Public()
	c.Signature = s.Sign(ConsentHash(s.Network, c))
	return c
}

// Approve adds the operator's approval to c.
func (s Signer) Approve(c *pb.Consent) *pb.Consent {
	c.Approver = s.SigningKey()
	c.Approval = s.Sign(ApprovalHash(s.Network, c))
	return c
}

// OwnerOrder signs o as its owner.
func (s Signer) OwnerOrder(o *pb.OwnerOrder) *pb.OwnerOrder {
	o.Owner, o.Signer = s.Public(), s.laterKey()
	o.Signature = s.Sign(OwnerOrderHash(s.Network, o))
	return o
}

// Tied reports whether an account is a machine or an owner. Such an account is never dropped.
func Tied(a *pb.Account) bool { return len(a.GetOwner()) > 0 || a.GetNonce() > 0 }

// Payable returns the earnings that a debit can take now.
func Payable(a *pb.Account) uint64 { return min(a.GetEarnings(), Cleared(a)) }

// Capital returns what a host stakes at most, unless it restakes: what is Stakeable without
// its earnings, or with as much of those as it takes to claim its weight, and so to keep it. Excused weight counts too.
func Capital(p *pb.Params, a *pb.Account) uint64 {
	funds, weight := Stakeable(a), min(KeptWeight(a), puzzle.MaxScore)
	if a.GetAbsence().GetUnscaled() {
		return funds // nothing says yet what its weight takes
	}
	if weight == 0 {
		return funds - min(a.GetEarnings(), funds)
	}
	return max(funds-min(a.GetEarnings(), funds), min(funds, Stake(p, weight)))
}

// HoldersHash commits to what a checkpoint says of keys, owners, earnings and short rows. It is nil if that is nothing.
func HoldersHash(c *pb.Checkpoint) []byte {
	chain := c.GetRoster().GetSuccessions()
	empty := len(chain)+len(c.GetPaymentsKey()) == 0
	f := successorKeys(canon.New("holders"), chain).Bytes(c.GetPaymentsKey())
	for _, a := range c.GetAccounts() {
		f = f.Uint(a.GetEarnings())
		hasTies := Tied(a) || a.GetAllowance() > 0 || len(a.GetSigner())+len(a.GetLastOrder()) > 0
		f = f.Uint(oneIf(hasTies))
		if hasTies {
			f = f.Bytes(a.GetOwner()).Bytes(a.GetSigner()).Uint(a.GetAllowance()).Uint(a.GetNonce()).Bytes(a.GetLastOrder())
		}
		empty = empty && !hasTies && a.GetEarnings() == 0
	}
	for _, o := range c.GetOrders() {
		f = list(f, o.GetShort())
		empty = empty && len(o.GetShort()) == 0
	}
	if empty {
		return nil
	}
	return f.Sum()
}

func oneIf(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}

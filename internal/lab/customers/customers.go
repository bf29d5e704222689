// Package customers invents the traffic of a market that runs with no staff: deposits, addresses, withdrawals, enrolments
// and payouts, with replays and payouts that ask for too much. The simulation and the test network both play it.
package customers

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

const (
	depositors = 3
	// More hosts try the owner's token than it allows.
	tokenMachines, applicants = 3, 6
	allowance                 = 100
	largestAmount             = 1000
	// rekeyShare of the steps replace the address key.
	rekeyShare = 0.01
)

var ownersKey = sync.OnceValue(func() ed25519.PrivateKey { return protocol.DeriveKey([]byte("customer owner"), true) })

// Record is what a step is made from. It may be stale.
type Record struct {
	Epoch                *pb.Epoch
	Index, PayoutDelayMs uint64
	// AddressKeys is how many there are.
	AddressKeys int
	// Account returns nil for a key that has none.
	Account func(key []byte) *pb.Account
}

// Crowd is a few hosts and an owner, none of whom works, and the operator's servers.
type Crowd struct {
	operator, owner protocol.Signer
	rand            *rand.Rand
	sent            []*pb.Command
}

// New returns a crowd whose steps follow from a seed and the records that it is shown.
func New(operator protocol.Signer, seed uint64) *Crowd {
	return &Crowd{operator: operator, owner: protocol.Signer{Network: operator.Network, Key: ownersKey()}, rand: rand.New(rand.NewPCG(seed, 0))}
}

// Next returns a signed command. The rules must refuse many of them.
func (c *Crowd) Next(r Record) *pb.Command {
	host := c.host("depositor", depositors)
	steps := []func() *pb.Command{
		func() *pb.Command { return c.credit(r, host.Public(), c.amount()) },
		func() *pb.Command { return c.instruct(r, host) },
		func() *pb.Command { return c.pay(r, host.Public()) },
		func() *pb.Command { return c.pay(r, c.owner.Public()) },
		func() *pb.Command { return c.growFleet(r) },
		func() *pb.Command { return pick(c.rand, c.sent...) },
	}
	var command *pb.Command
	switch {
	case r.PayoutDelayMs == 0 || len(c.sent) == 0:
		command = c.order(r, &pb.Order{PayoutDelayMs: uint64(r.Epoch.GetParams().GetWorkMs())})
	case protocol.RulesOf(r.Epoch) >= protocol.Version7 && (r.AddressKeys == 0 || c.rand.Float64() < rekeyShare):
		command = c.rekey(r)
	default:
		command = pick(c.rand, steps...)()
	}
	c.sent = append(c.sent, command)
	return command
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func (c *Crowd) amount() uint64 { return 1 + c.rand.Uint64N(largestAmount) }

func (c *Crowd) host(kind string, of int) protocol.Signer {
	return protocol.Signer{Network: c.operator.Network, Key: protocol.DeriveKey(fmt.Append(nil, kind, c.rand.IntN(of)), false)}
}

func (c *Crowd) order(r Record, o *pb.Order) *pb.Command {
	o.Id, o.Epoch, o.SeenIndex = fmt.Sprint("customer-", len(c.sent)), r.Epoch.GetNumber(), r.Index
	return &pb.Command{Kind: &pb.Command_Order{Order: c.operator.Order(o)}}
}

func (c *Crowd) credit(r Record, key []byte, amount uint64) *pb.Command {
	return c.order(r, &pb.Order{Transfers: []*pb.Transfer{{Host: key, Credit: amount}}})
}

// noise stands for an encrypted text. The rules read none, and a real one would not follow from the seed.
func (c *Crowd) noise(size int) []byte {
	text := make([]byte, size)
	for i := range text {
		text[i] = byte(c.rand.Uint32())
	}
	return text
}

func (c *Crowd) rekey(r Record) *pb.Command {
	copies := []*pb.SecretCopy{{Reader: c.operator.Public(), Secret: c.noise(address.SecretSize)}}
	return c.order(r, &pb.Order{AddressKey: &pb.AddressKey{Number: uint64(r.AddressKeys) + 1, Key: c.host("address key", 1).Public(), Copies: copies}})
}

// newAddress returns one in the form that the rules take.
func (c *Crowd) newAddress(r Record) (string, *pb.EncryptedAddress) {
	tag := address.TagOf(c.noise(sha256.Size))
	if protocol.RulesOf(r.Epoch) < protocol.Version7 {
		return tag, nil
	}
	return tag, &pb.EncryptedAddress{KeyNumber: uint64(r.AddressKeys), ForPayer: c.noise(address.EncryptedSize), ForHolder: c.noise(address.EncryptedSize)}
}

func (c *Crowd) instruct(r Record, host protocol.Signer) *pb.Command {
	const closeShare, addressShare = 0.03, 0.2
	payee := r.Account(host.Public()).GetPayee()
	i := &pb.Instruction{Epoch: r.Epoch.GetNumber(), Follows: payee.GetLastInstruction()}
	if protocol.RulesOf(r.Epoch) >= protocol.Version6 {
		i.SeenIndex = r.Index
	}
	switch draw := c.rand.Float64(); {
	case draw < closeShare:
		i.Close = true
	case draw < addressShare || payee.GetLastInstruction() == nil:
		tag, encrypted := c.newAddress(r)
		i.Address, i.Encrypted = &tag, encrypted
	default:
		i.Withdrawal = new(c.amount())
	}
	return &pb.Command{Kind: &pb.Command_Instruction{Instruction: host.Instruction(i)}}
}

func (c *Crowd) pay(r Record, key []byte) *pb.Command {
	a := r.Account(key)
	row := &pb.Transfer{
		Host: key, Address: pick(c.rand, a.GetPayee().GetAddress(), a.GetPayee().GetAddress(), a.GetPayee().GetNextAddress()),
		Debit: pick(c.rand, protocol.Due(a), protocol.Due(a), protocol.Due(a)+1, a.GetBalance()),
	}
	if row.GetAddress() == "" || row.GetDebit() == 0 {
		return c.credit(r, key, c.amount())
	}
	return c.order(r, &pb.Order{Transfers: []*pb.Transfer{row}})
}

func (c *Crowd) growFleet(r Record) *pb.Command {
	owner := r.Account(c.owner.Public())
	enough := (applicants + 1) * (r.Epoch.GetParams().GetFee() + allowance)
	switch {
	case owner.GetNonce() == 0 && owner.GetBalance() < enough:
		return c.credit(r, c.owner.Public(), enough)
	case owner.GetNonce() == 0:
		tag, encrypted := c.newAddress(r)
		return &pb.Command{Kind: &pb.Command_OwnerOrder{OwnerOrder: c.owner.OwnerOrder(&pb.OwnerOrder{
			Nonce: 1, Epoch: r.Epoch.GetNumber(), SeenIndex: r.Index, Address: tag, Encrypted: encrypted, Withdrawal: &enough,
			Token: &pb.Token{Key: c.host("token", 1).Public(), Machines: tokenMachines, Allowance: allowance, Until: math.MaxInt64},
		})}}
	}
	enrolment := &pb.Enrolment{Epoch: r.Epoch.GetNumber(), Owner: c.owner.Public()}
	return &pb.Command{Kind: &pb.Command_Enrolment{Enrolment: c.host("applicant", applicants).Enrolment(enrolment, c.host("token", 1).Key)}}
}

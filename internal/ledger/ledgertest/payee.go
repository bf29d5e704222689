package ledgertest

import (
	"cmp"
	"crypto/sha256"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

// NewMarkedOwner is NewOwner with a key that has the owners' mark, and so needs no approval.
func (n *Net) NewMarkedOwner(name string, funds uint64) *Owner {
	n.tb.Helper()
	return n.fundOwner(protocol.DeriveKey([]byte(name), true), name, funds)
}

// Tag returns the tag that stands for a label.
func Tag(label string) string {
	hash := sha256.Sum256([]byte(label))
	return address.TagOf(hash[:])
}

// Encrypted returns an encrypted address that the rules take, and that nobody can read.
func Encrypted(keyNumber uint64) *pb.EncryptedAddress {
	text := make([]byte, address.EncryptedSize)
	return &pb.EncryptedAddress{KeyNumber: keyNumber, ForPayer: text, ForHolder: text}
}

// AddressKey returns an address key that the rules take, and that nobody can open.
func AddressKey(number uint64) *pb.AddressKey {
	key := protocol.Signer{Key: Key("address key")}.Public()
	secret := make([]byte, address.SecretSize)
	return &pb.AddressKey{Number: number, Key: key, Copies: []*pb.SecretCopy{{Reader: key, Secret: secret}}, Earlier: [][]byte{secret}}
}

// Delay returns the order for a payout delay. It also has the first address key, if the rules need one.
func (n *Net) Delay(ms uint64) *pb.Order {
	order := &pb.Order{Id: "delay", PayoutDelayMs: ms}
	if n.Open().Rules() >= protocol.Version7 && len(n.Open().AddressKeys()) == 0 {
		order.AddressKey = AddressKey(1)
	}
	return order
}

// EncryptedFor returns what must go with an address under the rules in force, if it is a Tag.
func (n *Net) EncryptedFor(text string) *pb.EncryptedAddress {
	if !address.IsTag(text) || n.Open().Rules() < protocol.Version7 {
		return nil
	}
	return Encrypted(max(1, uint64(len(n.Open().AddressKeys()))))
}

// InstructionCommand signs an instruction as the host's next. It adds what must go with a Tag.
func (h *Host) InstructionCommand(i *pb.Instruction) *pb.Command {
	i.Epoch, i.Follows = h.net.Open().Number(), h.net.AccountOf(h.Public()).GetPayee().GetLastInstruction()
	i.Encrypted = cmp.Or(i.GetEncrypted(), h.net.EncryptedFor(i.GetAddress()))
	if open := h.net.Open(); protocol.RulesOf(open.Summary()) >= protocol.Version6 {
		i.SeenIndex = open.Index()
	}
	return &pb.Command{Kind: &pb.Command_Instruction{Instruction: h.Instruction(i)}}
}

// Instruct signs an instruction and posts it.
func (h *Host) Instruct(i *pb.Instruction) ledger.Result { return h.net.Post(h.InstructionCommand(i)) }

// Token returns the token whose secret a label stands for.
func Token(label string, machines uint32, allowance uint64, until int64) *pb.Token {
	return &pb.Token{Key: protocol.Signer{Key: Key(label)}.Public(), Machines: machines, Allowance: allowance, Until: uint64(until)}
}

// EnrolmentCommand returns a host's enrolment by the token that a label stands for.
func (o *Owner) EnrolmentCommand(h *Host, token, name string) *pb.Command {
	e := &pb.Enrolment{Epoch: o.net.Open().Number(), Owner: o.Public(), Name: name}
	if o.net.Open().Rules() >= protocol.Version6 {
		e.SeenIndex = o.net.Open().Index()
	}
	return &pb.Command{Kind: &pb.Command_Enrolment{Enrolment: h.Enrolment(e, Key(token))}}
}

package ledgertest

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Owner is a key that gives an owner's orders as a test tells it to.
type Owner struct {
	protocol.Signer

	net *Net
}

// NewOwner returns an owner to which the operator has given a name and funds.
func (n *Net) NewOwner(name string, funds uint64) *Owner {
	n.tb.Helper()
	return n.fundOwner(Key(name), name, funds)
}

func (n *Net) fundOwner(key ed25519.PrivateKey, name string, funds uint64) *Owner {
	n.tb.Helper()
	o := &Owner{Signer: protocol.Signer{Network: n.Operator.Network, Key: key}, net: n}
	n.must(n.Order(&pb.Order{Id: "fund " + name, Transfers: []*pb.Transfer{{Host: o.Public(), Name: name, Credit: funds}}}).Err)
	return o
}

// AccountOf returns a key's account as it stands, or nil.
func (n *Net) AccountOf(key []byte) *pb.Account { return n.Open().Account(hex.EncodeToString(key)) }

// Command signs an order as the owner's next.
func (o *Owner) Command(order *pb.OwnerOrder) *pb.Command {
	order.Nonce, order.Epoch = o.net.AccountOf(o.Public()).GetNonce()+1, o.net.Open().Number()
	order.SeenIndex = o.net.Open().Index()
	order.Encrypted = cmp.Or(order.GetEncrypted(), o.net.EncryptedFor(order.GetAddress()))
	return &pb.Command{Kind: &pb.Command_OwnerOrder{OwnerOrder: o.OwnerOrder(order)}}
}

// Give signs an order and posts it.
func (o *Owner) Give(order *pb.OwnerOrder) ledger.Result { return o.net.Post(o.Command(order)) }

// Adoption returns the order that adopts a host with its consent, which the operator approves if the rules ask for that.
func (o *Owner) Adoption(h *Host, allowance uint64) *pb.OwnerOrder {
	consent := h.Consent(&pb.Consent{Epoch: o.net.Open().Number(), Owner: o.Public()})
	unproven := o.net.AccountOf(o.Public()).GetNonce() == 0 && !protocol.HasOwnersMark(o.Public())
	if unproven || o.net.AccountOf(h.Public()) != nil {
		o.net.Operator.Approve(consent)
	}
	return &pb.OwnerOrder{Machine: h.Public(), Consent: consent, Allowance: &allowance}
}

// Successor returns the host with the key that a label stands for, which signs for it once its owner says so.
func (h *Host) Successor(label string) *Host {
	next := *h
	next.Key, next.For = Key(label), h.Public()
	return &next
}

// Replacement returns the order that has a successor's key sign for its host.
func Replacement(next *Host) *pb.OwnerOrder {
	return &pb.OwnerOrder{Machine: next.Public(), NewSigner: next.SigningKey()}
}

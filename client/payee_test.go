package client

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

func (m *mock) PostInstruction(_ context.Context, r *pb.PostInstructionRequest) (*pb.PostInstructionResponse, error) {
	if r.GetInstruction().GetEpoch() < m.books.settings.GetEpoch().GetNumber() {
		return nil, refuse(&pb.Refusal{Reason: pb.Reason_REASON_TOO_LATE})
	}
	if m.books.conflicts && !r.GetInstruction().GetClose() {
		return nil, refuse(&pb.Refusal{Reason: pb.Reason_REASON_CONFLICT})
	}
	return new(pb.PostInstructionResponse), nil
}

func TestOneFaultyKeeperNeitherKeepsAnInstructionOutNorAcknowledgesIt(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, liar, sound := liarFirst(t)
		liar.books.settings = &pb.GetSettingsResponse{Epoch: &pb.Epoch{Number: 1}}
		for _, m := range sound {
			m.books.settings, m.books.conflicts = &pb.GetSettingsResponse{Epoch: &pb.Epoch{Number: 2}}, true
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		host := protocol.Signer{Key: protocol.DeriveKey(nil, false)}
		if err := c.Instruct(ctx, host, &pb.Instruction{Close: true}); err != nil {
			t.Errorf("the account cannot be closed: %v", err)
		}
		if err := c.Instruct(ctx, host, &pb.Instruction{Address: new("")}); pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
			t.Errorf("four keepers refuse an instruction, and the client has %v", err)
		}
	})
}

func TestOneFaultyKeeperListsNoFalseAddress(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, liar, sound := liarFirst(t)
		liar.books.payee = &pb.Account{Payee: &pb.Payee{Address: "thief"}}
		for _, m := range sound {
			m.books.payee = &pb.Account{Payee: &pb.Payee{Address: "home"}}
		}
		listed, err := c.Accounts(t.Context(), &pb.ListAccountsRequest{WithAddress: true})
		if err != nil || listed[0].GetPayee().GetAddress() != "home" {
			t.Errorf("the client has %v, %v", listed, err)
		}
	})
}

func TestOneFaultyKeeperGetsNoAddressEncryptedToItsOwnKey(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, liar, sound := liarFirst(t)
		payer, host, thief := protocol.DeriveKey([]byte("payer"), false), protocol.DeriveKey([]byte("host"), false), protocol.DeriveKey([]byte("thief"), false)
		public := func(key ed25519.PrivateKey) []byte { return protocol.Signer{Key: key}.Public() }
		tell := func(m *mock, reader, holder ed25519.PrivateKey) {
			key := &pb.AddressKey{Number: 1, Key: public(reader)}
			m.books.settings = &pb.GetSettingsResponse{Epoch: &pb.Epoch{Version: protocol.Version7}, AddressKeys: []*pb.AddressKey{key}}
			m.books.payee = &pb.Account{Key: public(host), Signer: public(holder)}
		}
		tell(liar, thief, thief)
		for _, m := range sound {
			tell(m, payer, host)
		}
		tag, encrypted, err := c.EncryptAddress(t.Context(), "host", "home")
		if err != nil {
			t.Fatal(err)
		}
		_, notHolders := address.ReadOwn(host, public(host), tag, encrypted)
		_, notPayers := address.ReadOwn(payer, public(host), tag, &pb.EncryptedAddress{ForHolder: encrypted.GetForPayer()})
		if notHolders != nil || notPayers != nil {
			t.Errorf("the holder has %v, and the payer %v", notHolders, notPayers)
		}
	})
}

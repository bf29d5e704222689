package ledger_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var homeTag, thiefsTag = ledgertest.Tag("home"), ledgertest.Tag("thief")

func TestNoRefusalPutsAPlainAddressInTheLog(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	b := newBazaar(t)
	h, o := b.Hosts[0], b.NewMarkedOwner("acme", 1_000_000)
	// A wrong follows with no date, and a nonce that is too high, are the refusals that the log keeps.
	undated := h.Instruction(&pb.Instruction{Epoch: b.Open().Number(), Follows: make([]byte, 32), Address: new("a@bank")})
	ahead := o.OwnerOrder(&pb.OwnerOrder{Nonce: 5, Epoch: b.Open().Number(), SeenIndex: b.Open().Index(), Address: "a@bank"})
	for _, command := range []*pb.Command{
		h.InstructionCommand(&pb.Instruction{Address: new("a@bank")}), {Kind: &pb.Command_Instruction{Instruction: undated}},
		o.Command(&pb.OwnerOrder{Address: "a@bank"}), {Kind: &pb.Command_OwnerOrder{OwnerOrder: ahead}},
	} {
		result := b.Post(command)
		wantRefusal(t, result, pb.Reason_REASON_OUTDATED)
		equal(t, "it is logged", result.NeedsEntry(), false)
	}
}

func TestAnEncryptedAddressHasOneFormAndTheLastKey(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	b := newBazaar(t)
	give := func(text string, encrypted *pb.EncryptedAddress) ledger.Result {
		return b.Hosts[0].Instruct(&pb.Instruction{Address: &text, Encrypted: encrypted})
	}
	longer := ledgertest.Encrypted(1)
	longer.ForHolder = append(longer.ForHolder, 0)
	for _, result := range []ledger.Result{give("a@bank", ledgertest.Encrypted(1)), give("", ledgertest.Encrypted(1)), give(homeTag, longer), give(homeTag, ledgertest.Encrypted(0))} {
		wantRefusal(t, result, pb.Reason_REASON_MALFORMED)
	}
	wantRefusal(t, give(homeTag, ledgertest.Encrypted(2)), pb.Reason_REASON_TOO_EARLY)
	wantRefusal(t, b.order(&pb.Order{AddressKey: ledgertest.AddressKey(1)}), conflict)
	wantRefusal(t, b.order(&pb.Order{AddressKey: ledgertest.AddressKey(3)}), conflict)
	wantRefusal(t, b.order(&pb.Order{AddressKey: &pb.AddressKey{Number: 2, Key: make([]byte, 32)}}), pb.Reason_REASON_MALFORMED)
	accept(t, b.order(&pb.Order{AddressKey: ledgertest.AddressKey(2)}))
	b.Settle()
	wantRefusal(t, give(homeTag, ledgertest.Encrypted(1)), conflict)
	accept(t, give(homeTag, ledgertest.Encrypted(2)))
}

func TestAThiefCannotSpoilTheTextOfAnAddressThatItKeeps(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	b := newBazaar(t)
	h, spoilt := b.Hosts[0], ledgertest.Encrypted(1)
	spoilt.ForPayer = append([]byte{1}, spoilt.ForPayer[1:]...)
	accept(t, h.Instruct(&pb.Instruction{Address: &homeTag}))
	accept(t, h.Instruct(&pb.Instruction{Address: &homeTag, Encrypted: spoilt}))
	b.throughDelay(func() {})
	accept(t, h.Instruct(&pb.Instruction{Address: &thiefsTag}))
	accept(t, h.Instruct(&pb.Instruction{Address: &homeTag, Encrypted: spoilt}))
	if p := b.AccountOf(h.Public()).GetPayee(); !proto.Equal(p.GetEncrypted(), ledgertest.Encrypted(1)) || p.GetNextEncrypted() != nil {
		t.Errorf("the payee is %v", p)
	}
}

func TestPlainAddressesFromRules6AreStillPaid(t *testing.T) {
	b := &bazaar{Net: ledgertest.New(t, ledgertest.Config{Rules: protocol.Version6, Weights: []uint64{score, score, score}}), t: t}
	accept(t, b.order(b.Delay(payoutDelayMs)))
	b.Settle()
	accept(t, b.Hosts[0].Instruct(&pb.Instruction{Address: new("in-force"), Withdrawal: new(uint64(5))}))
	b.throughDelay(func() {})
	accept(t, b.Hosts[1].Instruct(&pb.Instruction{Address: new("waiting"), Withdrawal: new(uint64(5))}))
	b.Activate()
	for b.AccountOf(b.Hosts[1].Public()).GetPayee().GetNextAddress() != "" {
		b.Settle()
	}
	accept(t, b.pay(b.Hosts[0].Public(), "in-force", 5))
	accept(t, b.pay(b.Hosts[1].Public(), "waiting", 5))
}

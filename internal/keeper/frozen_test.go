package keeper_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func freezeOperator(t *testing.T, c *keepertest.Cluster) {
	recovery := protocol.Signer{Network: c.Operator.Network, Key: ledgertest.Key("recovery"), For: c.Network.GetOperatorKey()}
	order := func(by protocol.Signer, id string, step *pb.RecoveryStep) {
		now := get(c.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest)))
		o := &pb.Order{Id: id, Epoch: now.GetEpoch().GetNumber(), SeenIndex: now.GetIndex(), Recovery: step}
		get(c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: by.Order(o)}))
	}
	order(c.Operator, "appoint", &pb.RecoveryStep{Appoint: &pb.RecoveryKey{Key: recovery.SigningKey(), DelayMs: protocol.MaxRecoveryDelayMs}})
	order(recovery, "freeze", &pb.RecoveryStep{TakeOver: true})
}

func TestWhileAKeyIsFrozenOnlyTwoKeepersPassOnItsListOfRelays(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	freezeOperator(t, c)
	has := func(id uint64) bool {
		answer, _ := c.Client.At(id).OfferRelays(t.Context(), new(pb.OfferRelaysRequest))
		return answer.GetRelays().GetGeneration() == 5
	}
	plant := func(id uint64) {
		c.Stop(id)
		if err := disk.WriteFile(c.Disk(id), "relays.bin", get(proto.Marshal(c.Operator.Relays(&pb.RelayList{Generation: 5})))); err != nil {
			t.Fatal(err)
		}
		c.Start(id)
		c.Leader()
		c.Until("it has the list", func() bool { return has(id) })
	}
	plant(1)
	time.Sleep(3 * time.Second) // keepers ask each other every second
	if has(3) {
		t.Fatal("one keeper has spread the list")
	}
	plant(2)
	c.Until("the third has it", func() bool { return has(3) })
}

func TestAFrozenKeyListsNoRelayAndRenewsNoCertificate(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	freezeOperator(t, c)
	keeper := c.Client.At(1)
	_, listed := keeper.OfferRelays(t.Context(), &pb.OfferRelaysRequest{Relays: c.Operator.Relays(&pb.RelayList{Generation: 5})})
	_, reserved := keeper.OfferRelays(t.Context(), &pb.OfferRelaysRequest{Reserve: 5, Signature: c.Operator.Sign(protocol.ReservationHash(c.Operator.Network, 5))})
	_, renewed := keeper.Renew(t.Context(), &pb.RenewRequest{Signature: c.Operator.Sign(protocol.RenewalHash(c.Operator.Network, ""))})
	for what, err := range map[string]error{"list": listed, "reservation": reserved, "renewal": renewed} {
		if pb.ReasonOf(err) != pb.Reason_REASON_WRONG_KEY {
			t.Errorf("the frozen key's %s is answered with %v", what, err)
		}
	}
}

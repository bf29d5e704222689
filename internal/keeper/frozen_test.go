package keeper_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAFrozenKeyListsNoRelayAndRenewsNoCertificate(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	recovery := protocol.Signer{Network: c.Operator.Network, Key: ledgertest.Key("recovery"), For: c.Network.GetOperatorKey()}
	keeper := c.Client.At(1)
	order := func(by protocol.Signer, id string, step *pb.RecoveryStep) {
		now := get(c.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest)))
		o := &pb.Order{Id: id, Epoch: now.GetEpoch().GetNumber(), SeenIndex: now.GetIndex(), Recovery: step}
		get(c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: by.Order(o)}))
	}
	order(c.Operator, "appoint", &pb.RecoveryStep{Appoint: &pb.RecoveryKey{Key: recovery.SigningKey(), DelayMs: protocol.MaxRecoveryDelayMs}})
	order(recovery, "freeze", &pb.RecoveryStep{TakeOver: true})

	_, listed := keeper.OfferRelays(t.Context(), &pb.OfferRelaysRequest{Relays: c.Operator.Relays(&pb.RelayList{Generation: 5})})
	_, reserved := keeper.OfferRelays(t.Context(), &pb.OfferRelaysRequest{Reserve: 5, Signature: c.Operator.Sign(protocol.ReservationHash(c.Operator.Network, 5))})
	_, renewed := keeper.Renew(t.Context(), &pb.RenewRequest{Signature: c.Operator.Sign(protocol.RenewalHash(c.Operator.Network, ""))})
	for what, err := range map[string]error{"list": listed, "reservation": reserved, "renewal": renewed} {
		if pb.ReasonOf(err) != pb.Reason_REASON_WRONG_KEY {
			t.Errorf("the frozen key's %s is answered with %v", what, err)
		}
	}
}

package keeper_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// handOverOutsideTheLog returns the signer at the end of successions that no order has carried.
func handOverOutsideTheLog(c *keepertest.Cluster, from protocol.Signer, labels ...string) protocol.Signer {
	for _, label := range labels {
		next := setup.OperatorSigner(ledgertest.Key(label), c.Network, nil)
		next.Successions = from.HandOver(&pb.Roster{Successions: from.Successions}, next).GetSuccessions()
		from = next
	}
	return from
}

func TestAKeeperTakesAListOfRelaysOnlyFromTheKeyThatTheLogHasInForce(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	offer := func(signer protocol.Signer, generation uint64) error {
		list := signer.Relays(&pb.RelayList{Generation: uint64(len(signer.Successions))*1_000_000 + generation})
		return failure(c.Client.At(3).OfferRelays(t.Context(), &pb.OfferRelaysRequest{Relays: list}))
	}
	wantReason(t, pb.Reason_REASON_WRONG_KEY, offer(handOverOutsideTheLog(c, c.Operator, "unordered"), 7))

	c.Stop(3)
	old := c.Operator
	c.Operator = get(c.AsOperator().HandOver(t.Context(), signing.AtHand(ledgertest.Key("next")))).Signer
	c.Stop(1)
	c.Stop(2)
	c.Start(3)
	c.Until("keeper 3 answers", func() bool { return c.Status(3) != nil })
	wantReason(t, pb.Reason_REASON_UNAVAILABLE, offer(old, 8))
	wantReason(t, pb.Reason_REASON_UNAVAILABLE, offer(handOverOutsideTheLog(c, old, "thief", "thief again"), 9))

	c.Start(1)
	c.Start(2)
	c.Leader()
	wantReason(t, pb.Reason_REASON_WRONG_KEY, offer(old, 8))
	if err := offer(c.Operator, 1); err != nil {
		t.Errorf("the list of the key in force gives %v", err)
	}
}

package keeper_test

import (
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// replaceOperatorsKey puts a new key in force, and returns the signer that it replaces.
func replaceOperatorsKey(t *testing.T, c *keepertest.Cluster) (old protocol.Signer) {
	old = c.Operator
	c.Operator = get(c.AsOperator().HandOver(t.Context(), setup.OperatorSigner(ledgertest.Key("next"), c.Network, nil))).Signer
	return old
}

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
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	offer := func(signer protocol.Signer, generation uint64) error {
		list := signer.Relays(&pb.RelayList{Generation: generation})
		return failure(c.Client.At(3).OfferRelays(t.Context(), &pb.OfferRelaysRequest{Relays: list}))
	}
	wantReason(t, pb.Reason_REASON_WRONG_KEY, offer(handOverOutsideTheLog(c, c.Operator, "unordered"), 7))

	c.Stop(3)
	old := replaceOperatorsKey(t, c)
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

func TestTheReplacedKeyCannotVouchForAKeeperThatHasLostItsDisk(t *testing.T) {
	t.Parallel()
	var told atomic.Pointer[pb.Roster]
	keepFile := func(id uint64, config *keeper.Config) {
		if id != 3 {
			return
		}
		if roster := told.Load(); roster != nil {
			config.Network = client.WithRoster(config.Network, roster)
		}
		config.OnRoster = func(roster *pb.Roster) error {
			told.Store(roster)
			return nil
		}
	}
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: keepFile})
	old := replaceOperatorsKey(t, c)
	c.Until("keeper 3 has the new key in its network file", func() bool { return told.Load() != nil })
	for id := range uint64(3) {
		c.Stop(id + 1)
	}
	c.Disk(3).Wipe()
	c.Start(3)
	c.Until("keeper 3 answers", func() bool { return c.Status(3) != nil })
	signature := old.Sign(protocol.VouchHash(old.Network, 3, c.Status(3).GetStartId()))
	wantReason(t, pb.Reason_REASON_BAD_SIGNATURE, failure(c.Client.At(3).Vouch(t.Context(), &pb.VouchRequest{Signature: signature})))
}

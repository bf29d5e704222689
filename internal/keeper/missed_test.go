package keeper_test

import (
	"cmp"
	"crypto/ed25519"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestKnownIssueAKeeperThatKnowsNoneOfTheLivingStopsAMajority(t *testing.T) {
	t.Parallel()
	var updated *pb.Network
	c := keepertest.New(t, keepertest.Options{Keepers: 5, Configure: func(_ uint64, config *keeper.Config) {
		config.Network = cmp.Or(updated, config.Network)
	}})
	c.Stop(3)
	c.Leader()
	c.Change(1, 6)
	c.Start(6)
	awaitMembers(c, []uint64{2, 3, 4, 5, 6}, 2, 4, 5, 6)
	c.Stop(1)
	c.Change(2, 7)
	c.Start(7)
	awaitMembers(c, []uint64{3, 4, 5, 6, 7}, 4, 5, 6, 7)
	for _, id := range []uint64{2, 4, 5} {
		c.Stop(id)
	}
	c.Start(3)
	time.Sleep(5 * time.Second) // it asks for contacts every second
	live := c.Answer(6).GetLive()
	knownbug.Want(t, len(live) == 3, "keepers 3, 6 and 7 run, and keeper 6 hears %v", live)

	c.Stop(3)
	updated = c.Config(7).Network
	c.Start(3)
	c.Until("keeper 3 is heard", func() bool { return len(c.Status(6).GetLive()) == 3 })
	signature := ed25519.Sign(c.Operator.Key, protocol.VouchHash(c.Operator.Network, 3, c.Answer(3).GetStartId()))
	get(c.Client.At(3).Vouch(t.Context(), &pb.VouchRequest{Signature: signature}))
	c.Leader()
}

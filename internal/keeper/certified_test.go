package keeper_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAKeeperThatStartsWithNoMajorityStillShowsTheCertifiedRoster(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	firstFile := proto.CloneOf(c.Network)
	c.Change(3, 0)
	c.Until("keeper 1 has the certificate", func() bool { return c.Answer(1).GetRoster().GetGeneration() == 2 })
	for id := range uint64(3) {
		c.Stop(id + 1)
	}
	c.Start(1)
	stale := get(client.New(firstFile, client.Options{}))
	defer stale.Close()
	c.Until("a client with the first file follows the change", func() bool {
		_, _ = stale.At(1).GetStatus(t.Context(), new(pb.GetStatusRequest))
		return len(stale.Keepers()) == 2
	})
}

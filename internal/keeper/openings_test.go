package keeper_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// wantAllProofs checks that keepers export the same epoch 1, with every host's proof.
func wantAllProofs(t *testing.T, c *keepertest.Cluster, keepers ...uint64) {
	t.Helper()
	first, hosts := get(exportOf(t, c, keepers[0], 1)), map[string]bool{}
	for _, item := range first {
		for _, command := range item.GetEntry().GetBatch().GetCommands() {
			o := command.GetOpening()
			if digest := sha256.Sum256(o.GetProof()); bytes.Equal(digest[:], o.GetProofDigest()) {
				hosts[string(o.GetHost())] = true
			}
		}
	}
	if len(hosts) != len(c.Hosts) {
		t.Errorf("the export has the proofs of %d hosts, not %d", len(hosts), len(c.Hosts))
	}
	for _, id := range keepers[1:] {
		if !slices.EqualFunc(get(exportOf(t, c, id, 1)), first, func(a, b *pb.ExportResponse) bool { return proto.Equal(a, b) }) {
			t.Errorf("keeper %d exports another epoch", id)
		}
	}
}

func TestProofsOutlastTheLossOfEveryDiskInOneEpoch(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	for id := uint64(1); id <= 3; id++ {
		c.Stop(id)
		c.Disk(id).Wipe()
		c.Start(id)
		c.Until("the keeper has its proofs again", func() bool { s := c.Status(id); return s.GetReady() && s.GetWaiting() == "" })
	}
	c.Vote(e, c.Hosts...)
	c.RunTo(2, pb.Phase_PHASE_WORK)
	wantAllProofs(t, c, 1, 2, 3)
}

func TestProofsAreGatheredWhileAKeeperIsDownAndByThatKeeperLater(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Hosts: 8})
	e := c.Seal(c.Hosts...)
	for i, h := range c.Hosts {
		get(c.Client.At(uint64(i%3+1)).PostOpening(t.Context(), h.Opening(e)))
	}
	c.Stop(1)
	c.Leader()
	c.Vote(e, c.Hosts...)
	c.RunTo(2, pb.Phase_PHASE_WORK)
	wantAllProofs(t, c, 2, 3)
	c.Start(1)
	c.Leader()
	wantAllProofs(t, c, 1, 2)
}

func TestProofsPassToAKeeperThatReplacesTheOnlyOne(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	c.Change(0, 2)
	c.Start(2)
	awaitMembers(c, []uint64{1, 2}, 1, 2)
	c.Change(1, 0)
	awaitMembers(c, []uint64{2}, 2)
	c.Stop(1)
	c.Vote(e, c.Hosts...)
	c.RunTo(2, pb.Phase_PHASE_WORK)
	wantAllProofs(t, c, 2)
}

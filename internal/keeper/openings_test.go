package keeper_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// wantAllProofs checks that keepers export the same epoch 1, with every host's proof.
func wantAllProofs(t *testing.T, c *keepertest.Cluster, keepers ...uint64) {
	t.Helper()
	first, hosts := awaitExport(t, c, keepers[0], 1), map[string]bool{}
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
		if !slices.EqualFunc(awaitExport(t, c, id, 1), first, func(a, b *pb.ExportResponse) bool { return proto.Equal(a, b) }) {
			t.Errorf("keeper %d exports another epoch", id)
		}
	}
}

func TestProofsOutlastTheLossOfEveryDiskInOneEpoch(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	for id := uint64(1); id <= 3; id++ {
		c.Stop(id)
		c.Disk(id).Wipe()
		c.Start(id)
		c.Until("the keeper has its proofs again", func() bool { return c.Status(id).GetReady() })
	}
	c.Vote(e, c.Hosts...)
	c.RunTo(2, pb.Phase_PHASE_WORK)
	wantAllProofs(t, c, 1, 2, 3)
}

func TestProofsAreGatheredWhileAKeeperIsDownAndByThatKeeperLater(t *testing.T) {
	testmode.Full(t)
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
	testmode.Full(t)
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

// loseProofs deletes a stopped keeper's loose proofs.
func loseProofs(c *keepertest.Cluster, id uint64) {
	folder := get(c.Disk(id).Sub(setup.OpeningsFolder))
	for _, name := range get(folder.List()) {
		get(0, folder.Remove(name))
	}
}

func TestAKeeperIsNotReadyWhileAnotherMayHaveTheLastCopyOfAProof(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	e := c.Seal(c.Hosts...)
	c.Stop(3)
	c.Leader()
	c.Open(e, c.Hosts...)
	// Keeper 3 gets the log, and then loses its proofs again, as keeper 2 does.
	c.Start(3)
	c.Leader()
	for id := uint64(1); id <= 3; id++ {
		c.Stop(id)
	}
	for id := uint64(2); id <= 3; id++ {
		loseProofs(c, id)
		c.Start(id)
		c.Until("it answers", func() bool { return c.Status(id) != nil })
		signature := ed25519.Sign(c.Operator.Key, protocol.VouchHash(c.Operator.Network, id, c.Answer(id).GetStartId()))
		get(c.Client.At(id).Vouch(t.Context(), &pb.VouchRequest{Signature: signature}))
	}
	for id := uint64(2); id <= 3; id++ {
		c.Until("it serves", func() bool { return client.Serves(c.Status(id)) })
		if s := c.Answer(id); s.GetReady() || !strings.Contains(s.GetWaiting(), "replace no other disk") {
			t.Errorf("keeper %d lacks proofs that only keeper 1 has, and says %v", id, s)
		}
	}
	c.Start(1)
	c.Leader()
	c.Stop(1)
	c.Vote(e, c.Hosts...)
	c.RunTo(2, pb.Phase_PHASE_WORK)
	wantAllProofs(t, c, 2, 3)
}

func TestAProofThatNoKeeperHasKeepsNoneWaiting(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	restartAll := func() {
		for id := uint64(1); id <= 3; id++ {
			c.Stop(id)
			loseProofs(c, id)
		}
		for id := uint64(1); id <= 3; id++ {
			c.Start(id)
		}
		for id := uint64(1); id <= 3; id++ {
			c.Until("it is well", func() bool { s := c.Status(id); return s.GetReady() && s.GetWaiting() == "" })
		}
	}
	restartAll()
	c.Vote(e, c.Hosts...)
	c.RunTo(2, pb.Phase_PHASE_WORK)
	restartAll()
}

func TestARefillTakesOpeningsFromWhoeverKeepsThemLongest(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	playArchived(t, c, 2, 1, 2, 3)
	leader := c.Leader().GetKeeper()
	// The leader has only the last epoch's, as if it kept one.
	get(0, archive.View(archiveOf(c.Disk(leader))).Prune(2))
	empty := leader%3 + 1
	c.Stop(empty)
	c.Disk(empty).Wipe()
	c.Start(empty)
	c.Leader()
	wantAllProofs(t, c, empty)
}

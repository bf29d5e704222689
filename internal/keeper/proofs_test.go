package keeper_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// provenBy waits until one keeper proves host-0's outcome in an epoch.
func provenBy(t *testing.T, c *keepertest.Cluster, id, epoch uint64) (p *pb.Proof) {
	t.Helper()
	c.Until("the keeper gives a proof", func() bool {
		var err error
		if p, err = c.Client.At(id).ProveOutcome(t.Context(), epoch, "host-0"); err != nil && !client.Retryable(err) {
			t.Fatal(err)
		}
		return err == nil
	})
	// A claim may have been accepted before it passed.
	facts := slices.DeleteFunc(proof.Facts(p), func(f *pb.Fact) bool { return f.GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED })
	if len(facts) != 2 || facts[0].GetOutcome() != pb.Outcome_OUTCOME_PASSED || facts[1].GetOutcome() != pb.Outcome_OUTCOME_SETTLED {
		t.Fatalf("it proves %v", facts)
	}
	return p
}

func TestProofsOutlastARestartAndARefill(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Play()
	watcher := proof.NewWatcher(c.Network)
	watcher.Remember(get(proof.Verify(c.Network, provenBy(t, c, 3, 1))))
	c.Play()
	c.Stop(3)
	c.Disk(3).Wipe()
	c.Start(3)
	c.Leader()
	c.Stop(2)
	c.Start(2)
	c.Leader()
	// A majority is now the restarted keeper and the refilled one.
	c.Stop(1)
	c.Leader()
	for _, k := range c.Network.GetKeepers()[1:] {
		provenBy(t, c, k.GetId(), 1)
		provenBy(t, c, k.GetId(), 2)
		if head := get(watcher.Check(t.Context(), k, c.Client.At(k.GetId()))); uint64(head.N) != c.Epoch().GetFirstFact() {
			t.Errorf("keeper %d shows %d facts", k.GetId(), head.N)
		}
	}
}

func TestProofsVerifyAcrossAChangeOfKeepers(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Play()
	first, early := c.Network, provenBy(t, c, 1, 1)
	c.Change(1, 4)
	c.Start(4)
	c.Until("keeper 4 has replaced keeper 1", func() bool { return slices.Equal(c.Status(3).GetMembers(), []uint64{2, 3, 4}) })
	c.Stop(1)
	c.Leader()
	c.Stop(2)
	c.Leader()
	late := provenBy(t, c, 4, 1)
	get(proof.Verify(first, late))
	get(proof.Verify(c.Config(4).Network, early))
	if head := get(proof.Verify(c.Config(4).Network, late)); !slices.Equal(head.Keepers, []uint64{3, 4}) {
		t.Errorf("the new head is signed by %v", head.Keepers)
	}
}

package upgrade_test

import (
	"maps"
	"os"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/legacy/recall"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func (n *network) listedEarnings() map[string]int64 {
	listed := map[string]int64{}
	for _, a := range get(operator.Earners(n.ctx, n.client)) {
		listed[string(a.GetKey())] = int64(a.GetEarnings())
	}
	return listed
}

// loseFirstEpoch removes epoch 1 from some keepers' archives.
func loseFirstEpoch(t *testing.T, s stopped, keepers ...uint64) {
	for _, id := range keepers {
		for _, path := range glob(s.layout.Data(id), "archive", "*1.*") {
			check(t, os.Remove(path))
		}
	}
}

func TestKeepersFetchTheEpochsThatTheyLackBeforeTheyRecall(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := unpackPhase(t, protocol.Version2, "waiting")
	loseFirstEpoch(t, s, 1, 2)
	n := startKeepers(t, s.layout, s.atMs)
	n.awaitUpgrade()
	if got, want := n.listedEarnings(), n.unpaidByStatements(); len(want) == 0 || !maps.Equal(got, want) {
		t.Errorf("it lists %x for %x", got, want)
	}
}

func TestANetworkThatHasLostAnEpochIsUpgradedWithoutIt(t *testing.T) {
	t.Parallel()
	s := unpackPhase(t, protocol.Version1, "waiting")
	loseFirstEpoch(t, s, 1, 2, 3)
	n := startKeepers(t, s.layout, s.atMs, func(c *keeper.Config) { c.Recall.After = 1 })
	// No keeper is ready while a file is lost. The client repeats its calls until the upgrade is over.
	alice := get(n.client.GetHost(n.ctx, &pb.GetHostRequest{Epoch: lastSettled, Host: "alice"})).GetHost()
	if got, p := n.listedEarnings()[string(alice.GetKey())], alice.GetPayout(); got != int64(p.GetReward()-p.GetFee()) {
		t.Errorf("it lists %d after {%v}", got, p)
	}
}

func TestEarningsThatAnOldRefoundingForgotAreRecalledFromItsBackup(t *testing.T) {
	t.Parallel()
	s, b := unpackPhase(t, protocol.Version2, "waiting"), openReleasedBackup(t, protocol.Version2)
	// Release 3 made such a genesis: with the back pay, and with no earnings.
	var genesis *pb.Checkpoint
	founded := get(setup.Deal(t.TempDir(), setup.Plan{
		Name: "successor", Keepers: []setup.Addresses{{API: "keeper.example:7400", Peer: "keeper.example:7401"}},
		Genesis: func(roster *pb.Roster) (*pb.Checkpoint, error) {
			genesis = get(operator.Succeeding(get(b.Checkpoint())).Genesis(roster, t.TempDir()))
			genesis.Version, genesis.Backups = protocol.Version3, nil
			return genesis, nil
		},
	}))
	other := openReleasedBackup(t, protocol.Version3)
	if _, err := recall.Inherited(t.Context(), other, get(other.Checkpoint()), genesis); err == nil {
		t.Error("another network's backup is taken")
	}
	inherited := get(recall.Inherited(t.Context(), b, get(b.Checkpoint()), genesis))
	successor := startKeepers(t, founded.Layout, s.atMs, func(c *keeper.Config) { c.Recall.Inherited = inherited })
	old := startKeepers(t, s.layout, s.atMs)
	successor.awaitUpgrade()
	old.awaitUpgrade()
	if got, want := successor.listedEarnings(), old.unpaidByStatements(); len(want) == 0 || !maps.Equal(got, want) {
		t.Errorf("it lists %x, and the old statements show %x", got, want)
	}
}

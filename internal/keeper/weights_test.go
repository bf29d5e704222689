package keeper_test

import (
	"encoding/hex"
	"slices"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// weightBy waits until one keeper proves a host's weight.
func weightBy(t *testing.T, c *keepertest.Cluster, id, epoch uint64, host string) (p *pb.Proof, row *pb.WeightRow) {
	t.Helper()
	c.Until("the keeper proves a weight", func() bool {
		var err error
		if p, row, err = c.Client.At(id).ProveWeight(t.Context(), epoch, host); err != nil && !client.Retryable(err) {
			t.Fatal(err)
		}
		return err == nil
	})
	return p, row
}

func TestTheProvenWeightsAreTheNextSnapshots(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Newcomers: 1})
	_, _, err := c.Client.Weights(t.Context(), 0)
	wantReason(t, pb.Reason_REASON_TOO_EARLY, err)
	newcomer := c.Hosts[4]
	c.Hosts = c.Hosts[:4]
	c.Play()
	seal := c.Seal(c.Hosts...).GetSeal()
	whole, rows, err := c.Client.Weights(t.Context(), 0)
	head := proof.SignedWeights(get(whole, err))[0].GetHead()
	if len(rows) != 4 || !slices.Equal(head.GetTableHash(), seal.GetTableHash()) || head.GetClasses()[0].GetTotalWeight() != seal.GetTotalWeight() {
		t.Fatalf("%d rows have the head %v, and the next seal is %v", len(rows), head, seal)
	}
	for _, row := range rows {
		seat := get(c.Client.GetHost(t.Context(), &pb.GetHostRequest{Epoch: 2, Host: row.GetName()})).GetHost().GetSeat()
		if row.GetWeight() != seat.GetWeight() || row.GetPace() != keepertest.Score {
			t.Errorf("the row %v leads to the seat %v", row, seat)
		}
		_, proven := weightBy(t, c, 1, 1, row.GetName())
		wantEqual(t, proven, row)
	}
	for host, key := range map[string][]byte{newcomer.Name: newcomer.Public(), hex.EncodeToString(make([]byte, 32)): make([]byte, 32)} {
		if p, row := weightBy(t, c, 1, 1, host); row != nil || !slices.Equal(p.GetWeight().GetKey(), key) {
			t.Errorf("%s has no weight, and its proof is %v", host, p)
		}
	}
	_, _, err = c.Client.ProveWeight(t.Context(), 1, "nobody")
	wantReason(t, pb.Reason_REASON_NOT_FOUND, err)
	_, _, err = c.Client.ProveWeight(t.Context(), 2, "host-0")
	wantReason(t, pb.Reason_REASON_TOO_EARLY, err)
}

func TestAnEpochOfEarlierRulesHasNoWeightsToProve(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{OnRaft: true})
	c.Play()
	_, _, err := c.Client.ProveWeight(t.Context(), 1, "host-0")
	wantReason(t, pb.Reason_REASON_NOT_FOUND, err)
}

func TestAKeeperProvesWeightsAloneOnceTheyAreSettled(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Play()
	c.Until("it has kept the signature, though nobody has asked", func() bool {
		file := get(get(c.Disk(1).Sub("proofs")).Open("weights-1"))
		defer file.Close()
		return get(file.Size()) > 0
	})
	for id := range uint64(3) {
		c.Stop(id + 1)
	}
	c.Start(1)
	weightBy(t, c, 1, 1, "host-0")
}

func TestWeightsOutlastAWipedDiskAndAChangeOfKeepers(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Play()
	first := c.Network
	early, _ := weightBy(t, c, 1, 1, "host-0")
	c.Play()
	c.Stop(3)
	c.Disk(3).Wipe()
	c.Start(3)
	c.Leader()
	c.Change(1, 4)
	c.Start(4)
	c.Until("keeper 4 has replaced keeper 1", func() bool { return slices.Equal(c.Status(3).GetMembers(), []uint64{2, 3, 4}) })
	c.Stop(1)
	c.Leader()
	c.Stop(2)
	c.Leader()
	// A majority is now the new keeper and the refilled one, and neither has signed epoch 1.
	late, _ := weightBy(t, c, 4, 1, "host-0")
	wantEqual(t, late, early)
	get(proof.Verify(c.Config(4).Network, early))
	c.Play()
	latest, row := weightBy(t, c, 4, 0, "host-0")
	get(proof.Verify(first, latest))
	if epoch := latest.GetWeight().GetTable().GetHead().GetEpoch(); epoch != 3 || protocol.Key(row.GetKey()) != protocol.Key(c.Hosts[0].Public()) {
		t.Errorf("the last weights are of epoch %d, with the row %v", epoch, row)
	}
}

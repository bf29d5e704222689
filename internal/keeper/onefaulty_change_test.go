package keeper_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// removeKeeper4 lets observe change each answer to the command.
func removeKeeper4(t *testing.T, c *keepertest.Cluster, observe func(client.Attempt)) *pb.Roster {
	o := c.AsOperator()
	o.Client = get(client.New(c.Network, client.Options{Patience: time.Minute, Observe: observe}))
	defer o.Client.Close()
	roster, _, err := o.ChangeKeepers(t.Context(), operator.Change{Leave: 4, Authority: c.Authority, Genesis: c.Genesis})
	if err != nil {
		t.Fatal(err)
	}
	return roster
}

func TestOneFaultyKeeperThatCopiesADealBlocksNoChange(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 4})
	first := c.Genesis.GetRoster()
	other := get(c.Layout.Keys(2).Share(first))
	removeKeeper4(t, c, func(a client.Attempt) {
		if dealt, _ := a.Response.(*pb.ReshareResponse); a.Keeper == 1 && dealt.GetDeal() != nil {
			dealt.Deal = get(keys.Ceremony(a.Request.(*pb.ReshareRequest).GetRoster(), first.GetCommits()).Reshare(other, rand.Reader))
		}
	})
}

// Keeper 1 repeats the operator's call with keeper 3's piece of its deal spoilt, and its copy comes first.
func TestATwinDealSpoilsNoKeepersShare(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 4})
	c.Stop(4)
	c.Leader()
	first := c.Genesis.GetRoster()
	var mu sync.Mutex
	deals := map[uint64][]byte{}
	roster := removeKeeper4(t, c, func(a client.Attempt) {
		dealt, _ := a.Response.(*pb.ReshareResponse)
		if dealt.GetDeal() == nil {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		if deals[a.Keeper] = dealt.GetDeal(); len(deals) < 3 {
			return
		}
		spoilt := spoilPiece(deals[1], get(c.Layout.Keys(1).Share(first)), 0)
		twin := get(keys.NewHandover(a.Request.(*pb.ReshareRequest).GetRoster(), first.GetCommits(), [][]byte{spoilt, deals[2], deals[3]}))
		request := &pb.PrepareRequest{Handover: twin, Signature: a.Request.(*pb.ReshareRequest).GetSignature()}
		if _, err := c.Client.PatientlyAt(2).Prepare(t.Context(), request); err != nil {
			t.Errorf("the twin is refused, so this test shows nothing: %v", err)
		}
	})
	awaitMembers(c, []uint64{1, 2, 3}, 1, 2, 3)
	// Keeper 3 loses all that it has stored of the change.
	c.Stop(3)
	for _, path := range get(filepath.Glob(c.Layout.Keys(3).Path("*-2*"))) {
		get(0, os.Remove(path))
	}
	c.Start(3)
	c.Until("keeper 3 has its share again", func() bool { return failure(c.Layout.Keys(3).Share(roster)) == nil })
}

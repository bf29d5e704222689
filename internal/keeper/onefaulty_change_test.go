package keeper_test

import (
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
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

// A faulty keeper has seen the operator's signature, and its copy of the call comes first.
func TestAKeeperStoresNoPaddingOfAHandover(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 4})
	first := c.Genesis.GetRoster()
	next := &pb.Roster{Generation: first.GetGeneration() + 1, Keepers: first.GetKeepers()[:3]}
	var deals [][]byte
	for _, k := range next.GetKeepers() {
		deals = append(deals, get(keys.Ceremony(next, first.GetCommits()).Reshare(get(c.Layout.Keys(k.GetId()).Share(first)), rand.Reader)))
	}
	sound := get(keys.NewHandover(next, first.GetCommits(), deals))
	padded, padding := proto.CloneOf(sound), make([]byte, 1000)
	padded.Deals = slices.Concat(deals[:1], deals, [][]byte{padding, nil})
	padded.Roster.Signature = padding
	for _, m := range []proto.Message{padded, padded.GetRoster(), padded.GetRoster().GetKeepers()[0]} {
		m.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), padding))
	}
	request := &pb.PrepareRequest{Handover: padded, Signature: c.Operator.Sign(protocol.ProposalHash(c.Operator.Network, sound.GetRoster()))}
	c.Until("keeper 2 prepares", func() bool { return failure(c.Client.At(2).Prepare(t.Context(), request)) == nil })
	if stored := get(c.Layout.Keys(2).Handover(sound.GetRoster())); !proto.Equal(stored, sound) {
		t.Errorf("it has stored %d bytes, want %d", proto.Size(stored), proto.Size(sound))
	}
}

func TestAKeeperFetchesAHandoverWithAnEscrowOfEveryPiece(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 4})
	c.Stop(3)
	c.Leader()
	roster := removeKeeper4(t, c, nil)
	largest := get(c.Layout.Keys(1).Handover(roster))
	largest.Escrows = slices.Repeat(largest.GetEscrows()[:1], protocol.MaxKeepers*protocol.Majority(protocol.MaxKeepers))
	padded := proto.CloneOf(largest)
	padded.Deals = append(padded.Deals, nil)
	for _, id := range []uint64{1, 2} {
		c.Until("the roster is taken up", func() bool {
			status := c.Answer(id)
			return status.GetRoster().GetGeneration() == roster.GetGeneration() && status.GetHoldsShare()
		})
		get(0, c.Layout.Keys(id).ReplaceHandover(padded))
	}
	c.Start(3)
	c.Until("keeper 3 has its share", func() bool { return failure(c.Layout.Keys(3).Share(roster)) == nil })
	if !proto.Equal(get(c.Layout.Keys(3).Handover(roster)), largest) {
		t.Error("it has stored padding, or dropped escrows")
	}
}

// Keeper 1 repeats the operator's call with keeper 3's piece of its deal spoilt, and its copy comes first.
func TestKnownIssueATwinDealSpoilsTheStoredHandovers(t *testing.T) {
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
		request := &pb.PrepareRequest{Handover: twin, Signature: c.Operator.Sign(protocol.ProposalHash(c.Operator.Network, twin.GetRoster()))}
		if _, err := c.Client.At(2).Prepare(t.Context(), request); err != nil {
			t.Logf("the twin is refused: %v", err)
		}
	})
	_, err := get(c.Layout.Keys(3).Identity()).Open(get(c.Layout.Keys(2).Handover(roster)))
	knownbug.Want(t, err == nil, "keeper 2's handover gives keeper 3: %v", err)
}

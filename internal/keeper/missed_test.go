package keeper_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// leaveOnlyStrangers replaces two of five keepers while keeper 3 is down, calls then, and stops all but the newcomers, 6 and 7.
func leaveOnlyStrangers(c *keepertest.Cluster, then func()) {
	c.Stop(3)
	c.Leader()
	c.Change(1, 6)
	c.Start(6)
	awaitMembers(c, []uint64{2, 3, 4, 5, 6}, 2, 4, 5, 6)
	c.Stop(1)
	c.Change(2, 7)
	c.Start(7)
	awaitMembers(c, []uint64{3, 4, 5, 6, 7}, 4, 5, 6, 7)
	c.Stop(2)
	then()
	c.Stop(4)
	c.Stop(5)
}

func TestAKeeperThatKnowsNoneOfTheLivingMakesAMajorityWithThem(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 5})
	leaveOnlyStrangers(c, func() {})
	c.Start(3)
	c.Until("keeper 3 is heard", func() bool { return slices.Contains(c.Status(6).GetLive(), 3) })
	// A keeper that has restarted makes no bare majority without that.
	signature := ed25519.Sign(c.Operator.Key, protocol.VouchHash(c.Operator.Network, 3, c.Answer(3).GetStartId()))
	get(c.Client.At(3).Vouch(t.Context(), &pb.VouchRequest{Signature: signature}))
	c.Leader()
}

func TestABadPieceKeepsOutNoKeeperThatKnowsNoneOfTheLiving(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 5})
	leaveOnlyStrangers(c, func() {
		before := c.Status(6).GetRoster()
		orderWithABadPiece(t, c, before.GetKeepers(), 3, 4, 5, 6)
		c.Until("the newcomers have that roster", func() bool {
			return min(c.Status(6).GetRoster().GetGeneration(), c.Status(7).GetRoster().GetGeneration()) > before.GetGeneration()
		})
	})
	c.Start(3)
	c.Until("keeper 3 is heard", func() bool { return slices.Contains(c.Answer(6).GetLive(), 3) })
	signature := ed25519.Sign(c.Operator.Key, protocol.VouchHash(c.Operator.Network, 3, c.Answer(3).GetStartId()))
	get(c.Client.At(3).Vouch(t.Context(), &pb.VouchRequest{Signature: signature}))
	awaitMembers(c, []uint64{3, 4, 5, 6, 7}, 3, 6, 7)
}

func TestAStrangersRosterCountsOnlyIfTheKeepersHaveDealtForIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	var settings atomic.Pointer[consensus.Config]
	c := keepertest.New(t, keepertest.Options{Keepers: 2, Configure: func(id uint64, config *keeper.Config) {
		config.NewReplica = func(given consensus.Config) (keeper.Replica, error) {
			if id == 1 {
				settings.Store(&given)
			}
			return keeper.NewReplica(given)
		}
	}})
	c.Stop(2)
	first := c.Genesis.GetRoster()
	victim := first.GetKeepers()[0]
	stranger := peer.New(peer.Config{
		Identity: pkitest.Identity(c.Authority, 9, pkitest.SigningKey(9)), KeyOf: func(uint64) ed25519.PublicKey { return victim.GetKey() },
	})
	defer stranger.Close()
	stranger.SetMembers(map[uint64]string{1: victim.GetPeerAddress()})
	// Each roster has its generation as the ID of its newcomer.
	handover := func(id uint64, signer ed25519.PrivateKey, commits [][]byte, shares []beacon.Share) *pb.Handover {
		newcomer := &pb.Keeper{Id: id, Address: "127.0.0.1:1", PeerAddress: first.GetKeepers()[1].GetPeerAddress(), Key: pkitest.KeyOf(id)}
		newcomer.Identity = beacon.Identity{}.Public()
		roster := &pb.Roster{Generation: id, Keepers: []*pb.Keeper{victim, newcomer}}
		var deals [][]byte
		for _, share := range shares {
			deals = append(deals, get(keys.Ceremony(roster, commits).Reshare(share, rand.Reader)))
		}
		h := get(keys.NewHandover(roster, commits, deals))
		h.Roster.Signature = ed25519.Sign(signer, protocol.OrderedRosterHash(c.Operator.Network, h.GetRoster()))
		return h
	}
	shares := []beacon.Share{get(c.Layout.Keys(1).Share(first)), get(c.Layout.Keys(2).Share(first))}
	other, otherShares, err := beacon.Deal([]uint64{1, 2}, rand.Reader)
	get(0, err)
	tooFewDeals := handover(6, c.Operator.Key, first.GetCommits(), shares)
	tooFewDeals.Deals = tooFewDeals.GetDeals()[:1]
	shown := []*pb.Handover{
		tooFewDeals,
		handover(5, c.Operator.Key, other.Commits, otherShares),
		handover(4, pkitest.SigningKey(9), first.GetCommits(), shares),
		handover(3, c.Operator.Key, first.GetCommits(), shares),
	}
	c.Until("keeper 1 has no quorum", func() bool { return !c.Answer(1).GetReady() })
	var later []uint64
	c.Until("it takes a roster", func() bool {
		for _, h := range shown {
			_ = stranger.Introduce(t.Context(), 1, get(proto.Marshal(h))) // the next round tries again
		}
		later = settings.Load().LaterVoters()
		return later != nil
	})
	if !slices.Equal(later, []uint64{1, 3}) {
		t.Errorf("it has taken the roster of keepers %v", later)
	}
}

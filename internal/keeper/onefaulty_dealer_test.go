package keeper_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/canon"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// spoilPiece spoils the piece that so many others follow.
func spoilPiece(deal []byte, dealer beacon.Share, later int) []byte {
	const pieceSize = 80
	body := slices.Clone(deal[:len(deal)-beacon.SignatureSize])
	body[len(body)-1-later*pieceSize]++
	return append(body, dealer.Sign(canon.New("deal").Bytes(body).Sum())...)
}

// removeBesideABadDealer removes keeper 4. Keeper 1 spoils keeper 3's piece, and confirms no handover that lacks its deal.
func removeBesideABadDealer(t *testing.T, c *keepertest.Cluster) (*pb.Roster, error) {
	share := get(c.Layout.Keys(1).Share(c.Genesis.GetRoster()))
	var spoilt []byte
	o := c.AsOperator()
	o.Client = get(client.New(c.Network, client.Options{Patience: time.Minute, Observe: func(a client.Attempt) {
		if dealt, _ := a.Response.(*pb.ReshareResponse); a.Keeper == 1 && dealt.GetDeal() != nil {
			spoilt = spoilPiece(dealt.GetDeal(), share, 0)
			dealt.Deal = spoilt
		}
		if prepared, _ := a.Response.(*pb.PrepareResponse); a.Keeper == 1 && prepared != nil {
			if !slices.Equal(a.Request.(*pb.PrepareRequest).GetHandover().GetDeals()[0], spoilt) {
				prepared.Confirmation = nil
			}
		}
	}}))
	defer o.Client.Close()
	roster, _, err := o.ChangeKeepers(t.Context(), operator.Change{Leave: 4, Authority: c.Authority, Genesis: c.Genesis})
	return roster, err
}

func TestOneFaultyDealerAmongFourLeavesEveryKeeperAShare(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 4})
	get(removeBesideABadDealer(t, c))
	awaitMembers(c, []uint64{1, 2, 3}, 1, 2, 3)
}

// Keeper 3 rejects the deal if it is up. Up or down, the dealer has no escrow for it.
func TestOneFaultyDealerThatCannotBeSparedIsNamed(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for _, down := range []uint64{3, 4} {
		t.Run(fmt.Sprint("without ", down), func(t *testing.T) {
			t.Parallel()
			c := keepertest.New(t, keepertest.Options{Keepers: 4})
			c.Stop(down)
			c.Leader()
			if _, err := removeBesideABadDealer(t, c); err == nil || !strings.Contains(err.Error(), "keeper 1 does not show that its deal is sound") {
				t.Errorf("the change gives: %v", err)
			}
		})
	}
}

// orderWithABadPiece deals anew to some keepers, as the operator would beside a first dealer that spoils an absent keeper's piece and gives a sound escrow.
func orderWithABadPiece(t *testing.T, c *keepertest.Cluster, keepers []*pb.Keeper, absent uint64, dealers ...uint64) {
	now := get(c.Client.GetSettings(t.Context(), new(pb.GetSettingsRequest)))
	inForce := now.GetRoster()
	next := &pb.Roster{Generation: inForce.GetGeneration() + 1, Keepers: keepers}
	ceremony, dealing := keys.Ceremony(next, inForce.GetCommits()), &pb.Dealing{OldCommits: inForce.GetCommits()}
	for i, dealer := range dealers {
		share := get(c.Layout.Keys(dealer).Share(inForce))
		deal := get(ceremony.Reshare(share, rand.Reader))
		dealing.Escrows = append(dealing.Escrows, &pb.Escrow{Keeper: absent, Piece: get(ceremony.Escrow(share, deal, absent))})
		if i == 0 {
			deal = spoilPiece(deal, share, len(keepers)-1-slices.Index(setup.IDs(keepers), absent))
		}
		dealing.Deals = append(dealing.Deals, deal)
	}
	roster := get(keys.NewHandover(next, inForce.GetCommits(), dealing.GetDeals())).GetRoster()
	order := &pb.Order{Id: "bad-piece", Epoch: now.GetEpoch().GetNumber(), SeenIndex: now.GetIndex(), Roster: roster, Dealing: dealing}
	get(c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: c.Operator.Order(order)}))
}

// The order's epoch is settled before keeper 3 returns, so it gets the deals with a snapshot.
func TestAnAbsentKeeperGetsItsShareFromTheEscrowsOnTheRecord(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 4})
	c.Stop(3)
	c.Leader()
	orderWithABadPiece(t, c, c.Network.GetKeepers()[:3], 3, 1, 2, 4)
	awaitMembers(c, []uint64{1, 2, 3}, 1, 2)
	c.Stop(4)
	c.Play()
	c.Play()
	c.Start(3)
	awaitMembers(c, []uint64{1, 2, 3}, 1, 2, 3)
	// Seeds now need its share, and not the faulty dealer's.
	c.Stop(1)
	c.Leader()
	c.Play()
	c.Stop(3)
	get(0, os.Remove(c.Layout.Keys(3).Path("share-2.key")))
	c.Start(1)
	c.Start(3)
	awaitMembers(c, []uint64{1, 2, 3}, 1, 2, 3)
}

func TestTheRecordDropsTheEscrowsOfAKeeperWhosePiecesAreSound(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	var second *keeper.Keeper
	c := keepertest.New(t, keepertest.Options{Keepers: 4, Opened: func(k *keeper.Keeper) {
		if k.ID() == 2 {
			second = k
		}
	}})
	c.Stop(3)
	c.Leader()
	roster := removeKeeper4(t, c, nil)
	awaitMembers(c, []uint64{1, 2, 3}, 1, 2)
	if escrows := second.Shares().Dealing(roster).GetEscrows(); len(escrows) != 3 {
		t.Fatalf("the record has %d escrows", len(escrows))
	}
	c.Start(3)
	c.Until("they are dropped", func() bool { return len(second.Shares().Dealing(roster).GetEscrows()) == 0 })
	awaitMembers(c, []uint64{1, 2, 3}, 1, 2, 3)
}

// Those rules have no place for deals, so no keeper deals under them. One that is dead does not hold the activation up.
func TestKeepersChangeOnlyOnceRules7AreActive(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for _, rules := range []uint32{protocol.Version5, protocol.Version6} {
		t.Run(fmt.Sprint("from rules ", rules), func(t *testing.T) {
			t.Parallel()
			c := keepertest.New(t, keepertest.Options{Keepers: 4, From: keepertest.BooksOfRules(t, rules)})
			c.Stop(3)
			c.Leader()
			for ; rules < protocol.Version7; rules++ {
				_, err := removeBesideABadDealer(t, c)
				if !errors.Is(err, protocol.ErrNoDealing) {
					t.Fatalf("the change gives: %v", err)
				}
				request := dealRequest(t, c, "earlier program", c.Network.GetKeepers()[:3]...)
				wantReason(t, pb.Reason_REASON_CONFLICT, failure(c.Client.PatientlyAt(1).Reshare(t.Context(), request)))
				c.Until("the next rules are ordered", func() bool { return failure(c.AsOperator().Activate(t.Context(), 0, time.Second)) == nil })
				c.Play()
			}
			if _, err := removeBesideABadDealer(t, c); err == nil {
				t.Fatal("the bad deal is used, and leaves keeper 3 no share")
			}
			c.Change(3, 5)
			c.Start(5)
			awaitMembers(c, []uint64{1, 2, 4, 5}, 1, 2, 4, 5)
			c.Stop(1)
			c.Leader()
			c.Play()
		})
	}
}

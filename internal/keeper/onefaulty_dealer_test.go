package keeper_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/support/canon"
	"kestrelgrid.example/assay/internal/support/knownbug"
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
	roster := get(removeBesideABadDealer(t, c))
	if _, err := c.Layout.Keys(3).Handover(roster); err != nil {
		t.Errorf("keeper 3 has stored no handover that gives it a share: %v", err)
	}
}

// Keeper 3 complains if it is up. If it is down, the dealer has no escrow for it.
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

// A faulty keeper has seen the operator's signature, and repeats each handover without its escrows.
func TestAnAbsentKeeperGetsItsShareFromTheStoredEscrows(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 4})
	c.Stop(3)
	c.Leader()
	share, o := get(c.Layout.Keys(1).Share(c.Genesis.GetRoster())), c.AsOperator()
	liar := o.Client
	o.Client = get(client.New(c.Network, client.Options{Patience: time.Minute, Observe: func(a client.Attempt) {
		if request, _ := a.Request.(*pb.PrepareRequest); a.Keeper == 2 && request != nil {
			request = proto.CloneOf(request)
			request.Handover.Escrows = nil
			if _, err := liar.At(2).Prepare(t.Context(), request); err != nil {
				t.Logf("the repeat is refused: %v", err)
			}
		}
	}}))
	defer o.Client.Close()
	roster, _, err := o.ChangeKeepers(t.Context(), operator.Change{Leave: 4, Authority: c.Authority, Genesis: c.Genesis})
	handover := get(c.Layout.Keys(2).Handover(get(roster, err)))
	handover.Deals[0] = spoilPiece(handover.GetDeals()[0], share, 0)
	if _, err := get(c.Layout.Keys(3).Identity()).Open(handover); err != nil {
		t.Errorf("keeper 3 will get no share: %v", err)
	}
}

func TestKnownIssueABadDealerLeavesAnAbsentKeeperNoShareUnderRules5(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 4, From: keepertest.BooksOfRules(t, protocol.Version5)})
	c.Stop(3)
	c.Leader()
	roster, refusal := removeBesideABadDealer(t, c)
	var err error
	if refusal == nil {
		_, err = get(c.Layout.Keys(3).Identity()).Open(get(c.Layout.Keys(2).Handover(roster)))
	}
	knownbug.Want(t, err == nil, "the change gives %v, and its handover gives keeper 3: %v", refusal, err)
}

package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// removeBesideABadDealer removes keeper 4. Keeper 1 spoils keeper 3's piece, and confirms no handover that lacks its deal.
func removeBesideABadDealer(t *testing.T, c *keepertest.Cluster) (*pb.Roster, error) {
	share := get(c.Layout.Keys(1).Share(c.Genesis.GetRoster()))
	var spoilt []byte
	o := c.AsOperator()
	o.Client = get(client.New(c.Network, client.Options{Patience: time.Minute, Observe: func(a client.Attempt) {
		if dealt, _ := a.Response.(*pb.ReshareResponse); a.Keeper == 1 && dealt.GetDeal() != nil {
			body := dealt.Deal[:len(dealt.Deal)-beacon.SignatureSize]
			body[len(body)-1]++
			spoilt = slices.Concat(body, share.Sign(canon.New("deal").Bytes(body).Sum()))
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
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 4})
	roster := get(removeBesideABadDealer(t, c))
	if _, err := c.Layout.Keys(3).Handover(roster); err != nil {
		t.Errorf("keeper 3 has stored no handover that gives it a share: %v", err)
	}
}

func TestOneFaultyDealerThatCannotBeSparedIsNamed(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 4})
	c.Stop(4)
	c.Leader()
	if _, err := removeBesideABadDealer(t, c); err == nil || !strings.Contains(err.Error(), "keeper 1 does not show that its deal is sound") {
		t.Errorf("the change gives: %v", err)
	}
}

// The liar's escrow is for the piece that it has spoilt, or it gives none.
func TestOneFaultyDealerLeavesAnAbsentKeeperAShareOrIsNamed(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 4})
	c.Stop(3)
	c.Leader()
	if _, err := removeBesideABadDealer(t, c); err == nil || !strings.Contains(err.Error(), "keeper 1 does not show that its deal is sound") {
		t.Errorf("the change gives: %v", err)
	}
}

package operator

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Keeper 5 is removed, and each keeper in turn deals pieces that some of the others cannot use.
func TestOneFaultyDealerBlocksNoChangeOfKeepers(t *testing.T) {
	ids := []uint64{1, 2, 3, 4, 5}
	group, shares, err := beacon.Deal(ids, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	current := &pb.Roster{Generation: 1, Commits: group.Commits}
	for _, id := range ids {
		current.Keepers = append(current.Keepers, &pb.Keeper{Id: id, Identity: beacon.Identity{byte(id)}.Public()})
	}
	next := &pb.Roster{Generation: 2, Keepers: current.GetKeepers()[:4]}
	var deals [][]byte
	for _, share := range shares {
		deal, err := keys.Ceremony(next, group.Commits).Reshare(share, rand.Reader)
		if err != nil {
			t.Fatal(err)
		}
		deals = append(deals, deal)
	}
	for dealer, bad := range deals {
		usesBad := func(h *pb.Handover) bool {
			return slices.ContainsFunc(h.GetDeals(), func(deal []byte) bool { return bytes.Equal(deal, bad) })
		}
		for _, victims := range [][]uint64{ids, {4}} {
			handover, err := chooseHandover(current, next, deals, func(k *pb.Keeper, h *pb.Handover) error {
				if usesBad(h) && slices.Contains(victims, k.GetId()) {
					return pb.Refuse(pb.Reason_REASON_MALFORMED, "a piece does not fit its commitments")
				}
				return nil
			})
			if err != nil || usesBad(handover) {
				t.Errorf("keeper %d deals bad pieces to %v: the change gives %v, and uses them: %t", dealer+1, victims, err, usesBad(handover))
			}
		}
	}
}

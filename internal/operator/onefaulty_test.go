package operator

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var errBadPiece = pb.Refuse(pb.Reason_REASON_MALFORMED, "a piece does not fit its commitments")

// removeLast returns the rosters before and after the last keeper's removal, and each keeper's deal for it.
func removeLast(t *testing.T, ids []uint64) (current, next *pb.Roster, deals [][]byte) {
	group, shares, err := beacon.Deal(ids, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	current = &pb.Roster{Generation: 1, Commits: group.Commits}
	for _, id := range ids {
		current.Keepers = append(current.Keepers, &pb.Keeper{Id: id, Identity: beacon.Identity{byte(id)}.Public()})
	}
	next = &pb.Roster{Generation: 2, Keepers: current.GetKeepers()[:len(ids)-1]}
	for _, share := range shares {
		deal, err := keys.Ceremony(next, group.Commits).Reshare(share, rand.Reader)
		if err != nil {
			t.Fatal(err)
		}
		deals = append(deals, deal)
	}
	return current, next, deals
}

func uses(h *pb.Handover, deal []byte) bool {
	return slices.ContainsFunc(h.GetDeals(), func(used []byte) bool { return bytes.Equal(used, deal) })
}

// Keeper 5 is removed, and each keeper in turn deals pieces that some of the others cannot use.
func TestOneFaultyDealerBlocksNoChangeOfKeepers(t *testing.T) {
	testmode.Full(t)
	ids := []uint64{1, 2, 3, 4, 5}
	current, next, deals := removeLast(t, ids)
	for dealer, bad := range deals {
		usesBad := func(h *pb.Handover) bool { return uses(h, bad) }
		for _, victims := range [][]uint64{ids, {4}} {
			for _, ifLeftOut := range []error{nil, errBadPiece, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no leader")} {
				if ifLeftOut != nil && slices.Equal(victims, ids[dealer:dealer+1]) {
					continue // it harms only itself
				}
				handover, err := chooseHandover(current, next, deals, nil, func(k *pb.Keeper, h *pb.Handover) error {
					switch {
					case usesBad(h) && slices.Contains(victims, k.GetId()):
						return errBadPiece
					case !usesBad(h) && k.GetId() == ids[dealer]:
						return ifLeftOut
					}
					return nil
				})
				if err != nil || usesBad(handover) {
					t.Errorf("keeper %d deals bad pieces to %v, and if left out says %v: the change gives %v, and uses them: %t",
						dealer+1, victims, ifLeftOut, err, usesBad(handover))
				}
			}
		}
	}
}

// Keeper 1 complains of the sound deals of keepers 3 and 4, which run version 5 and so cannot refute it.
func TestKnownIssueAFalseComplaintBlocksAChangeDuringAnUpgrade(t *testing.T) {
	current, next, deals := removeLast(t, []uint64{1, 2, 3, 4, 5})
	_, err := chooseHandover(current, next, deals, nil, func(k *pb.Keeper, h *pb.Handover) error {
		for _, old := range []uint64{3, 4} {
			if k.GetId() == 1 && uses(h, deals[old-1]) {
				return errors.Join(errBadPiece, unprovenDeal{dealer: old})
			}
		}
		return nil
	})
	knownbug.Want(t, err == nil, "the change gives: %v", err)
}

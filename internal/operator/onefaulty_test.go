package operator

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/canon"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var (
	errBadPiece = pb.Refuse(pb.Reason_REASON_MALFORMED, "a piece does not fit its commitments")
	errNoAnswer = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no answer")
)

// removal is five keepers with real shares, of which the last is to leave.
type removal struct {
	current, next *pb.Roster
	ceremony      beacon.Ceremony
	shares        []beacon.Share
	deals         [][]byte
	// escrows keeps those that have been made, which takes long.
	escrows *sync.Map

	// The faulty keeper spoils its victims' pieces. Its other answers are sound, unless these hooks return an error.
	faulty    uint64
	victims   []uint64
	onEscrow  func() error
	onPrepare func(*pb.Handover) error
}

func newRemoval(t *testing.T) removal {
	ids := []uint64{1, 2, 3, 4, 5}
	group, shares, err := beacon.Deal(ids, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	r := removal{current: &pb.Roster{Generation: 1, Commits: group.Commits}, shares: shares, escrows: new(sync.Map)}
	for _, id := range ids {
		r.current.Keepers = append(r.current.Keepers, &pb.Keeper{Id: id, Identity: beacon.Identity{byte(id)}.Public()})
	}
	r.next = &pb.Roster{Generation: 2, Keepers: r.current.GetKeepers()[:len(ids)-1]}
	r.ceremony = keys.Ceremony(r.next, group.Commits)
	for _, share := range shares {
		deal, err := r.ceremony.Reshare(share, rand.Reader)
		if err != nil {
			t.Fatal(err)
		}
		r.deals = append(r.deals, deal)
	}
	return r
}

func (r removal) deal(_ context.Context, dealer uint64) ([]byte, error) {
	const pieceSize = 80
	sound := r.deals[dealer-1]
	if dealer != r.faulty {
		return sound, nil
	}
	body := slices.Clone(sound[:len(sound)-beacon.SignatureSize])
	for _, victim := range r.victims {
		body[len(body)-1-(len(r.next.GetKeepers())-int(victim))*pieceSize]++
	}
	return append(body, r.shares[dealer-1].Sign(canon.New("deal").Bytes(body).Sum())...), nil
}

func (r removal) escrow(_ context.Context, dealer uint64, _ []byte, keeper uint64) ([]byte, error) {
	if dealer == r.faulty && r.onEscrow != nil {
		return []byte("junk"), r.onEscrow()
	}
	once, _ := r.escrows.LoadOrStore([2]uint64{dealer, keeper}, sync.OnceValues(func() ([]byte, error) {
		return r.ceremony.Escrow(r.shares[dealer-1], r.deals[dealer-1], keeper)
	}))
	return once.(func() ([]byte, error))()
}

func (r removal) prepare(_ context.Context, keeper uint64, h *pb.Handover) (*pb.PrepareResponse, error) {
	if keeper == r.faulty && r.onPrepare != nil {
		if err := r.onPrepare(h); err != nil {
			return nil, err
		}
	}
	group, share, err := r.ceremony.Finish(keeper, beacon.Identity{byte(keeper)}, h.GetDeals(), h.GetEscrows()...)
	if err != nil {
		return nil, errBadPiece
	}
	return &pb.PrepareResponse{Confirmation: group.Confirm(share)}, nil
}

func (r removal) usesFaultyDeal(deals [][]byte) bool {
	return slices.ContainsFunc(deals, func(deal []byte) bool {
		dealer, _ := r.ceremony.Check(deal)
		return dealer == r.faulty
	})
}

// wantEveryShare makes the change, and fails unless its dealing gives each keeper a share of its roster.
func (r removal) wantEveryShare(t *testing.T) *pb.Dealing {
	t.Helper()
	result, err := reshare(t.Context(), r.current, r.next, r)
	if err != nil {
		t.Fatalf("the change gives: %v", err)
	}
	for _, k := range r.next.GetKeepers() {
		h := keys.HandoverFor(k.GetId(), result.roster, result.dealing)
		_, share, err := r.ceremony.Finish(k.GetId(), beacon.Identity{byte(k.GetId())}, h.GetDeals(), h.GetEscrows()...)
		if err != nil || !(beacon.Group{Commits: result.roster.GetCommits()}).Holds(share) {
			t.Errorf("keeper %d gets no share: %v", k.GetId(), err)
		}
	}
	return result.dealing
}

// Each keeper in turn deals pieces that some of the others cannot use, and may reject every choice that lacks its deal.
func TestOneFaultyDealerBlocksNoChangeOfKeepers(t *testing.T) {
	testmode.Full(t)
	sound := newRemoval(t)
	for _, dealer := range sound.current.GetKeepers() {
		for _, victims := range [][]uint64{{1, 2, 3, 4}, {4}} {
			for _, ifLeftOut := range []error{nil, errBadPiece, errNoAnswer} {
				t.Run(fmt.Sprint(dealer.GetId(), victims, ifLeftOut), func(t *testing.T) {
					r := sound
					r.faulty, r.victims, r.onEscrow = dealer.GetId(), victims, func() error { return nil }
					r.onPrepare = func(h *pb.Handover) error {
						if r.usesFaultyDeal(h.GetDeals()) {
							return nil
						}
						return ifLeftOut
					}
					if r.usesFaultyDeal(r.wantEveryShare(t).GetDeals()) {
						t.Error("the bad deal is used")
					}
				})
			}
		}
	}
}

func TestABadDealWithSoundEscrowsGivesEveryKeeperItsShare(t *testing.T) {
	testmode.Full(t)
	r := newRemoval(t)
	r.faulty, r.victims = 1, []uint64{3, 4}
	if d := r.wantEveryShare(t); !r.usesFaultyDeal(d.GetDeals()) || len(d.GetEscrows()) != 2*len(d.GetDeals()) {
		t.Errorf("there are %d escrows, or the deal is not used", len(d.GetEscrows()))
	}
}

// Keeper 1 rejects every choice of deals, all of which are sound.
func TestAFalseComplaintBlocksNoChange(t *testing.T) {
	r := newRemoval(t)
	r.faulty, r.onPrepare = 1, func(*pb.Handover) error { return errBadPiece }
	if d := r.wantEveryShare(t); len(d.GetEscrows()) != len(d.GetDeals()) {
		t.Errorf("there are %d escrows", len(d.GetEscrows()))
	}
}

func TestAKeeperThatHangsAfterItsDealIsWaitedForOnce(t *testing.T) {
	sound := newRemoval(t)
	for _, hung := range sound.next.GetKeepers() {
		var waits atomic.Int32
		r := sound
		r.faulty = hung.GetId()
		r.onEscrow = func() error {
			waits.Add(1)
			return errNoAnswer
		}
		r.onPrepare = func(*pb.Handover) error { return r.onEscrow() }
		if d := r.wantEveryShare(t); r.usesFaultyDeal(d.GetDeals()) || waits.Load() != 1 {
			t.Errorf("keeper %d was waited for %d times, or its deal is used", hung.GetId(), waits.Load())
		}
	}
}

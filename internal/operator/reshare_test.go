package operator

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/consensus/pki/pkitest"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAStepOfAChangeOutlastsAnElectionButNoOutage(t *testing.T) {
	for name, test := range map[string]struct {
		refusal error
		lasts   time.Duration
		fails   bool
		took    time.Duration
	}{
		"an election":     {tooFew("deal", 1, 2, nil), 2 * time.Second, false, 2 * time.Second},
		"an outage":       {tooFew("deal", 1, 2, nil), time.Hour, true, 3 * time.Second},
		"a final refusal": {pb.Refuse(pb.Reason_REASON_MALFORMED, "no"), time.Second, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				err := throughAnElection(t.Context(), func() error {
					if time.Since(start) < test.lasts {
						return test.refusal
					}
					return nil
				})
				if (err != nil) != test.fails || time.Since(start) != test.took {
					t.Errorf("it gave %v after %v", err, time.Since(start))
				}
			})
		})
	}
}

func TestAnInterruptedStepOfAChangeSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, interrupt := context.WithCancel(t.Context())
		time.AfterFunc(time.Second/3, interrupt)
		if err := throughAnElection(ctx, func() error { return tooFew("deal", 1, 2, nil) }); !errors.Is(err, context.Canceled) {
			t.Errorf("it gave %v", err)
		}
	})
}

// dealer is a lone keeper's part in a change. It is between leaders for 2 s from the first call of each step.
type dealer struct {
	identity            *keys.Identity
	commits             [][]byte
	share               beacon.Share
	dealing, confirming time.Time
	// before, if set, may refuse a step.
	before func(step string) error
}

func (d *dealer) refusal(step string, since *time.Time) error {
	if d.before != nil {
		return answerOf(d.before(step))
	}
	if since.IsZero() {
		*since = time.Now()
	}
	if time.Since(*since) < 2*time.Second {
		return answerOf(pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no leader"))
	}
	return nil
}

func (k *modelKeeper) Reshare(_ context.Context, r *pb.ReshareRequest) (*pb.ReshareResponse, error) {
	if err := k.dealer.refusal("deal", &k.dealer.dealing); err != nil {
		return nil, err
	}
	ceremony := keys.Ceremony(r.GetRoster(), k.dealer.commits)
	if r.GetDeal() != nil {
		escrow, err := ceremony.Escrow(k.dealer.share, r.GetDeal(), r.GetAbsent())
		return &pb.ReshareResponse{Escrow: escrow}, cmp.Or(k.dealer.refusal("escrow", &k.dealer.dealing), err)
	}
	deal, err := ceremony.Reshare(k.dealer.share, rand.Reader)
	return &pb.ReshareResponse{Deal: deal}, err
}

func (k *modelKeeper) Prepare(_ context.Context, r *pb.PrepareRequest) (*pb.PrepareResponse, error) {
	if err := k.dealer.refusal("confirm", &k.dealer.confirming); err != nil {
		return nil, err
	}
	share, err := k.dealer.identity.Open(r.GetHandover())
	if err != nil {
		return nil, err
	}
	return &pb.PrepareResponse{Confirmation: beacon.Group{Commits: r.GetHandover().GetRoster().GetCommits()}.Confirm(share)}, nil
}

// planSecondKeeper gives the model a dealer, and returns the change that adds a keeper to it.
func (m *model) planSecondKeeper() func(context.Context) (*pb.Roster, error) {
	var keepers []*pb.Keeper
	for id := uint64(1); id <= 2; id++ {
		keepers = append(keepers, &pb.Keeper{
			Id: id, Key: pkitest.KeyOf(id), Identity: keys.CeremonyIdentity(pkitest.SigningKey(id)).Public(),
			Address: fmt.Sprintf("k%d.invalid:7400", id), PeerAddress: fmt.Sprintf("k%d.invalid:7401", id),
		})
	}
	group, shares, err := beacon.Deal([]uint64{1}, rand.Reader)
	m.must(err)
	authority, err := pki.NewAuthority("test")
	m.must(err)
	signing := pkitest.SigningKey(1)
	m.dealer = &dealer{identity: &keys.Identity{Identity: pkitest.Identity(authority, 1, signing), Signing: signing}, commits: group.Commits, share: shares[0]}
	// The model's settings have no roster, and so generation 0.
	now := &pb.GetSettingsResponse{Roster: &pb.Roster{Keepers: keepers[:1], Commits: group.Commits}, Epoch: &pb.Epoch{Version: protocol.Version}}
	return func(ctx context.Context) (*pb.Roster, error) { return m.operator().orderKeepers(ctx, now, keepers) }
}

func TestAChangeOutlastsAnElectionAtEachStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t)
		change := m.planSecondKeeper()
		orders := 0
		m.aroundOrder = func(func()) error { orders++; return nil }
		roster, err := change(t.Context())
		if err != nil || len(roster.GetKeepers()) != 2 || orders != 2 {
			t.Errorf("it gave %v, %v, after %d orders", roster, err, orders)
		}
	})
}

func TestTheLoserOfTwoChangesIsRefused(t *testing.T) {
	winner := &pb.Roster{Generation: 1, Keepers: []*pb.Keeper{{Id: 1}, {Id: 3}}}
	for name, test := range map[string]struct {
		inForce, waiting *pb.Roster
		want             pb.Reason
	}{
		"the winner is in force":    {inForce: winner, want: pb.Reason_REASON_CONFLICT},
		"the winner waits":          {waiting: winner, want: pb.Reason_REASON_CONFLICT},
		"a keeper fails on its own": {want: pb.Reason_REASON_UNAVAILABLE},
	} {
		for _, lostAt := range []string{"deal", "confirm"} {
			t.Run(name+"/"+lostAt, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					m := newModel(t)
					change := m.planSecondKeeper()
					orders := 0
					m.aroundOrder = func(func()) error { orders++; return nil }
					m.dealer.before = func(step string) error {
						if step != lostAt {
							return nil
						}
						m.roster, m.nextRoster = test.inForce, test.waiting
						return pb.Refuse(pb.Reason_REASON_CONFLICT, "no")
					}
					_, err := change(t.Context())
					if pb.ReasonOf(err) != test.want || orders != 1 {
						t.Errorf("it gave %v (%v) after %d orders", err, pb.ReasonOf(err), orders)
					}
				})
			})
		}
	}
}

func TestADealerThatCannotBeReachedIsNotBlamedForItsDeal(t *testing.T) {
	testmode.Full(t)
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t)
		change := m.planSecondKeeper()
		m.aroundOrder = func(func()) error { return nil }
		m.dealer.before = func(step string) error {
			return map[string]error{"escrow": pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no leader")}[step]
		}
		_, err := change(t.Context())
		if text := fmt.Sprint(err); !strings.Contains(text, "could not be asked about its deal") || !strings.Contains(text, "no leader") {
			t.Errorf("it gave %v", err)
		}
	})
}

package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Each keeper of the next roster either confirms its pieces of the chosen deals, or gets escrows that anybody can check.
// So nobody's word counts against another: a dealer is left out only for what it fails to show itself.

// dealers are the calls of a resharing, each to one keeper.
type dealers interface {
	deal(ctx context.Context, dealer uint64) ([]byte, error)
	escrow(ctx context.Context, dealer uint64, deal []byte, keeper uint64) ([]byte, error)
	prepare(ctx context.Context, keeper uint64, h *pb.Handover) (*pb.PrepareResponse, error)
}

// dealt is a roster with its commits, and a dealing that surely gives each of its keepers a share.
type dealt struct {
	roster  *pb.Roster
	dealing *pb.Dealing
	// prepared has the part of Order.prepared of each keeper that has confirmed its share.
	prepared map[uint64][]byte
}

// deal is one that has passed every check that needs no secret.
type deal struct {
	dealer *pb.Keeper
	data   []byte
}

// resharing is one try at choosing among some deals.
type resharing struct {
	dealers
	current, next *pb.Roster
	ceremony      beacon.Ceremony

	// mu guards the map below, and that of the dealt which is being confirmed.
	mu sync.Mutex
	// unavailable has the error of each keeper that was. Those are not asked again, as each call may have to time out.
	unavailable map[uint64]error
}

func reshare(ctx context.Context, current, next *pb.Roster, keepers dealers) (result dealt, _ error) {
	r := &resharing{dealers: keepers, current: current, next: next, ceremony: keys.Ceremony(next, current.GetCommits())}
	var deals []deal
	err := throughAnElection(ctx, func() (err error) {
		deals, err = r.collectDeals(ctx)
		return err
	})
	if err != nil {
		return result, err
	}
	err = throughAnElection(ctx, func() (err error) {
		r.unavailable = map[uint64]error{}
		result, err = r.choose(ctx, slices.Clone(deals))
		return err
	})
	return result, err
}

func (r *resharing) threshold() int { return len(r.current.GetCommits()) }

func (r *resharing) leaving() []*pb.Keeper {
	return protocol.KeepersNotIn(r.current.GetKeepers(), r.next.GetKeepers())
}

func (r *resharing) staying() []*pb.Keeper {
	return protocol.KeepersNotIn(r.current.GetKeepers(), r.leaving())
}

// collectDeals returns the deals of all keepers that answer. One that leaves comes last, since it may be leaving for a fault.
func (r *resharing) collectDeals(ctx context.Context) ([]deal, error) {
	deals, failures := setup.AskEach(slices.Concat(r.staying(), r.leaving()), func(k *pb.Keeper) (deal, error) {
		data, err := r.deal(ctx, k.GetId())
		if err != nil {
			return deal{}, err
		}
		dealer, err := r.ceremony.Check(data)
		if err == nil && dealer != k.GetId() {
			err = fmt.Errorf("it gave the deal of keeper %d", dealer)
		}
		return deal{k, data}, err
	})
	if len(deals) < r.threshold() {
		return nil, tooFew("deal their shares", len(deals), r.threshold(), failures)
	}
	return deals, nil
}

// choose takes the first deals that are enough, and in the place of each whose dealer fails to give its escrows, the next.
func (r *resharing) choose(ctx context.Context, deals []deal) (dealt, error) {
	var failures error
	for len(deals) >= r.threshold() {
		chosen := deals[:r.threshold()]
		result, err := r.addUp(chosen)
		if err != nil {
			return dealt{}, err
		}
		_ = r.confirm(ctx, result) // those that fail get escrows, and are asked again
		proven, err := r.addEscrows(ctx, result, chosen)
		if err == nil {
			return result, r.needConfirmed(ctx, result)
		}
		failures, deals = errors.Join(failures, err), slices.Concat(proven, deals[len(chosen):])
	}
	return dealt{}, tooFew("show that their deals are sound", len(deals), r.threshold(), failures)
}

func (r *resharing) addUp(chosen []deal) (dealt, error) {
	var all [][]byte
	for _, d := range chosen {
		all = append(all, d.data)
	}
	h, err := keys.NewHandover(r.next, r.current.GetCommits(), all)
	return dealt{h.GetRoster(), keys.DealingOf(h), map[uint64][]byte{}}, err
}

func (d dealt) unconfirmed(among []*pb.Keeper) []*pb.Keeper {
	return slices.DeleteFunc(slices.Clone(among), func(k *pb.Keeper) bool {
		_, confirmed := d.prepared[k.GetId()]
		return confirmed
	})
}

// confirm asks the keepers that stay, and have not yet done so, to show their new shares. It returns why some did not.
func (r *resharing) confirm(ctx context.Context, d dealt) error {
	_, failures := setup.AskEach(d.unconfirmed(r.staying()), func(k *pb.Keeper) (answer *pb.PrepareResponse, _ error) {
		err := r.unlessUnavailable(k, func() (err error) {
			answer, err = r.prepare(ctx, k.GetId(), keys.HandoverFor(k.GetId(), d.roster, d.dealing))
			return err
		})
		if err != nil {
			return nil, err
		}
		if err := (beacon.Group{Commits: d.roster.GetCommits()}).CheckConfirmation(k.GetId(), answer.GetConfirmation()); err != nil {
			return nil, err
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		d.prepared[k.GetId()] = answer.GetPrepared()
		return answer, nil
	})
	return failures
}

// addEscrows gets those for every keeper that has not confirmed its share. After an error, it returns the deals whose dealers gave theirs.
func (r *resharing) addEscrows(ctx context.Context, d dealt, chosen []deal) (proven []deal, _ error) {
	var asked []*pb.Keeper
	for _, one := range chosen {
		asked = append(asked, one.dealer)
	}
	byDealer, needy := make([][]*pb.Escrow, len(chosen)), d.unconfirmed(r.next.GetKeepers())
	proven, err := setup.AskEach(asked, func(dealer *pb.Keeper) (_ deal, err error) {
		at := slices.Index(asked, dealer)
		byDealer[at], err = r.escrowsOf(ctx, chosen[at], needy)
		return chosen[at], err
	})
	d.dealing.Escrows = slices.Concat(byDealer...)
	return proven, err
}

func (r *resharing) escrowsOf(ctx context.Context, d deal, needy []*pb.Keeper) (escrows []*pb.Escrow, _ error) {
	for _, k := range needy {
		escrow := &pb.Escrow{Keeper: k.GetId()}
		err := r.unlessUnavailable(d.dealer, func() (err error) {
			escrow.Piece, err = r.escrow(ctx, d.dealer.GetId(), d.data, k.GetId())
			return err
		})
		switch {
		case err != nil && pb.ReasonOf(err) != pb.Reason_REASON_MALFORMED:
			return nil, fmt.Errorf("it could not be asked about its deal: %w", err)
		case err != nil || r.ceremony.CheckEscrow(d.data, k.GetId(), escrow.GetPiece()) != nil:
			return nil, fmt.Errorf("keeper %d does not show that its deal is sound", d.dealer.GetId())
		}
		escrows = append(escrows, escrow)
	}
	return escrows, nil
}

// needConfirmed refuses a change after which those that run could not sign without the others. A lone keeper is no majority of two.
func (r *resharing) needConfirmed(ctx context.Context, d dealt) error {
	failures := r.confirm(ctx, d)
	if need := min(protocol.Majority(len(r.next.GetKeepers())), len(r.staying())); len(d.prepared) < need {
		return tooFew("stay and confirm their new shares", len(d.prepared), need, failures)
	}
	return nil
}

func (r *resharing) unlessUnavailable(k *pb.Keeper, call func() error) error {
	r.mu.Lock()
	err := r.unavailable[k.GetId()]
	r.mu.Unlock()
	if err != nil {
		return err
	}
	err = call()
	if pb.ReasonOf(err) == pb.Reason_REASON_UNAVAILABLE {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.unavailable[k.GetId()] = err
	}
	return err
}

func tooFew(what string, have, need int, failures error) error {
	return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "nothing was changed: %d keepers must %s, and %d did\n%v", need, what, have, failures)
}

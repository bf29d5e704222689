package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// orderKeepers puts a proposal on the record, has the keepers reshare for it, and orders the roster. Before that last step nothing changes.
func (o Operator) orderKeepers(ctx context.Context, now *pb.GetSettingsResponse, keepers []*pb.Keeper) (*pb.Roster, error) {
	current := now.GetRoster()
	if err := errors.Join(protocol.CheckChange(current.GetKeepers(), keepers), setup.CheckAddresses(keepers)); err != nil {
		return nil, err
	}
	proposed := &pb.Roster{Generation: protocol.NextGeneration(current, now.GetNextRoster()), Keepers: keepers, Successions: o.Signer.Successions}
	proposal, err := o.signRoster(ctx, now, proposed)
	if err != nil {
		return nil, err
	}
	if _, err := o.send(ctx, now, proposal.order); err != nil {
		return nil, err
	}
	change, failure := o.reshare(ctx, now, proposal)
	// Keepers refuse a proposal that another change has overtaken, so the record says what a failure means.
	now, err = o.settings(ctx)
	if err != nil {
		return nil, cmp.Or(failure, err)
	}
	if err := cmp.Or(checkNotOvertaken(now, current, proposed), failure); err != nil {
		return nil, err
	}
	if protocol.NeedsPrepared(change.order, current, now.GetRecovery()) {
		if err := change.showPrepared(o.Signer.Network); err != nil {
			return nil, err
		}
	}
	_, err = o.send(ctx, now, change.order)
	return change.order.GetRoster(), err
}

// signedRoster is a roster's order, with the signature for the step that keepers take beside it. Offline keys give both at once.
type signedRoster struct {
	order     *pb.Order
	signature []byte

	mu sync.Mutex
	// prepared has each keeper's part of Order.prepared.
	prepared map[uint64][]byte
}

func (o Operator) signRoster(ctx context.Context, now *pb.GetSettingsResponse, roster *pb.Roster) (*signedRoster, error) {
	// The order has a copy, so that no keeper sees the roster signed before it is ordered.
	order, step := &pb.Order{Roster: proto.CloneOf(roster)}, &pb.Paper{Kind: &pb.Paper_Proposal{Proposal: roster}}
	err := o.Sign(ctx, nil, o.paperOf(now, order), step)
	return &signedRoster{order: order, signature: step.GetSignature(), prepared: map[uint64][]byte{}}, err
}

func (s *signedRoster) reshareRequest() *pb.ReshareRequest {
	return &pb.ReshareRequest{Roster: s.order.GetRoster(), Signature: s.signature, Proposal: s.order}
}

func (s *signedRoster) showPrepared(network []byte) (err error) {
	roster := s.order.GetRoster()
	s.order.Prepared, err = beacon.Group{Commits: roster.GetCommits()}.Combine(protocol.PreparedHash(network, roster), s.prepared)
	if err != nil {
		return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "nothing was changed: too few keepers have shown their new shares: %v", err)
	}
	return nil
}

// checkNotOvertaken refuses a proposed roster if another has been ordered, or has come into force, since it was based on one.
func checkNotOvertaken(now *pb.GetSettingsResponse, basis, proposed *pb.Roster) error {
	inForce, next := now.GetRoster(), now.GetNextRoster()
	if inForce.GetGeneration() == basis.GetGeneration() && protocol.NextGeneration(inForce, next) == proposed.GetGeneration() {
		return nil
	}
	return pb.Refuse(pb.Reason_REASON_CONFLICT, "nothing was changed: the keepers have just become %v", setup.IDs(protocol.OrderedRoster(inForce, next).GetKeepers()))
}

// reshare has the keepers deal their shares for a proposal, and confirm their new ones. It returns the roster with those.
func (o Operator) reshare(ctx context.Context, now *pb.GetSettingsResponse, proposal *signedRoster) (*signedRoster, error) {
	var deals [][]byte
	err := throughAnElection(ctx, func() (err error) {
		deals, err = o.collectDeals(ctx, now.GetRoster(), proposal)
		return err
	})
	if err != nil {
		return nil, err
	}
	sign := oncePerHandover(func(h *pb.Handover) (*signedRoster, error) { return o.signRoster(ctx, now, h.GetRoster()) })
	var escrow escrower
	if protocol.RulesOf(now.GetEpoch()) >= escrowRules {
		escrow = func(h *pb.Handover, absent []*pb.Keeper) (*pb.Handover, error) {
			return o.withEscrows(ctx, h, absent, proposal)
		}
	}
	var handover *pb.Handover
	err = throughAnElection(ctx, func() (err error) {
		handover, err = chooseHandover(now.GetRoster(), proposal.order.GetRoster(), deals, escrow, func(k *pb.Keeper, h *pb.Handover) error {
			signed, err := sign(h)
			if err != nil {
				return err
			}
			err = o.prepare(ctx, k, h, signed)
			if pb.ReasonOf(err) == pb.Reason_REASON_MALFORMED {
				return errors.Join(err, o.hearComplaint(ctx, k.GetId(), h, signed, proposal))
			}
			return err
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	return sign(handover)
}

func oncePerHandover(sign func(*pb.Handover) (*signedRoster, error)) func(*pb.Handover) (*signedRoster, error) {
	var byRoster sync.Map
	return func(h *pb.Handover) (*signedRoster, error) {
		once := sync.OnceValues(func() (*signedRoster, error) { return sign(h) })
		first, _ := byRoster.LoadOrStore(string(protocol.RosterHash(h.GetRoster())), once)
		return first.(func() (*signedRoster, error))()
	}
}

// throughAnElection repeats a step for a few seconds while too few keepers take it, since one that is between leaders refuses it.
func throughAnElection(ctx context.Context, step func() error) error {
	const limit, pause = 3 * time.Second, 250 * time.Millisecond
	err := step()
	for end := time.Now().Add(limit); pb.ReasonOf(err) == pb.Reason_REASON_UNAVAILABLE && time.Now().Before(end) && wake.Sleep(ctx, pause, nil); {
		err = step()
	}
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("nothing was changed: %w", ctx.Err())
	}
	return err
}

// collectDeals returns the deals of all keepers that answer. One that leaves comes last, since it may be leaving for a fault.
func (o Operator) collectDeals(ctx context.Context, current *pb.Roster, proposal *signedRoster) ([][]byte, error) {
	next := proposal.order.GetRoster()
	dealers := slices.Concat(stayingKeepers(current, next), protocol.KeepersNotIn(current.GetKeepers(), next.GetKeepers()))
	deals, failures := setup.AskEach(dealers, func(k *pb.Keeper) ([]byte, error) {
		answer, err := o.Client.At(k.GetId()).Reshare(ctx, proposal.reshareRequest())
		if err != nil {
			return nil, err
		}
		dealer, err := keys.Ceremony(next, current.GetCommits()).Check(answer.GetDeal())
		if err == nil && dealer != k.GetId() {
			err = fmt.Errorf("it gave the deal of keeper %d", dealer)
		}
		return answer.GetDeal(), err
	})
	threshold := len(current.GetCommits())
	if len(deals) < threshold {
		return nil, tooFew("deal their shares", len(deals), threshold, failures)
	}
	return deals, nil
}

func stayingKeepers(current, next *pb.Roster) []*pb.Keeper {
	return protocol.KeepersNotIn(current.GetKeepers(), protocol.KeepersNotIn(current.GetKeepers(), next.GetKeepers()))
}

// escrower adds to a handover the escrows for some keepers. It is nil while a dealer may run a release that gives none.
type escrower func(h *pb.Handover, absent []*pb.Keeper) (*pb.Handover, error)

// preparer returns nil once a keeper has confirmed its share of a handover.
type preparer func(*pb.Keeper, *pb.Handover) error

// untilUnavailable notes by ID the error of each keeper that is unavailable, and does not ask that one again.
func untilUnavailable(prepare preparer, unavailable *sync.Map) preparer {
	return func(k *pb.Keeper, h *pb.Handover) error {
		if earlier, has := unavailable.Load(k.GetId()); has {
			return earlier.(error)
		}
		err := prepare(k, h)
		if pb.ReasonOf(err) == pb.Reason_REASON_UNAVAILABLE {
			unavailable.Store(k.GetId(), err)
		}
		return err
	}
}

// chooseHandover returns the handover that the most keepers confirm, if those can sign without the others.
// Only its receiver can check a piece of a deal. So while any rejects its pieces, each dealer in turn is left out.
// None is chosen against which a complaint stands. Earlier releases make no complaints, so the last choice leaves out all who have complained, and wins a tie.
func chooseHandover(current, next *pb.Roster, deals [][]byte, escrow escrower, prepare preparer) (*pb.Handover, error) {
	staying := stayingKeepers(current, next)
	var best *pb.Handover
	var mostConfirmed int
	var bestFailures error
	var complained, unavailable sync.Map
	var rejected atomic.Bool
	dealtBy := func(keepers *sync.Map) func(deal []byte) bool {
		return func(deal []byte) bool {
			dealer, _ := keys.Ceremony(next, current.GetCommits()).Check(deal) // collectDeals has checked it
			_, has := keepers.Load(dealer)
			return has
		}
	}
	prepare = untilUnavailable(prepare, &unavailable)
	offer := func(handover *pb.Handover, to []*pb.Keeper) (confirmed []*pb.Keeper, failures error) {
		return setup.AskEach(to, func(k *pb.Keeper) (*pb.Keeper, error) {
			err := prepare(k, handover)
			if err != nil {
				complained.Store(k.GetId(), true)
			}
			if pb.ReasonOf(err) == pb.Reason_REASON_MALFORMED {
				rejected.Store(true)
			}
			return k, err
		})
	}
	// A lone keeper is no majority of two.
	need := min(protocol.Majority(len(next.GetKeepers())), len(staying))
	for chosen := range choicesOfDeals(deals, len(current.GetCommits()), dealtBy(&complained)) {
		handover, err := keys.NewHandover(next, current.GetCommits(), chosen)
		if err != nil {
			return nil, err
		}
		confirmed, failures := offer(handover, staying)
		// A dealer that has gone gives no escrows, and each call to it may have to time out.
		if escrow != nil && slices.ContainsFunc(chosen, dealtBy(&unavailable)) {
			if rest := slices.DeleteFunc(slices.Clone(deals), dealtBy(&unavailable)); len(rest) >= len(chosen) {
				return chooseHandover(current, next, rest, escrow, prepare)
			}
		}
		absent := protocol.KeepersNotIn(next.GetKeepers(), confirmed)
		if escrow != nil && len(absent) > 0 && len(confirmed) >= need && !errors.As(failures, new(unprovenDeal)) {
			if handover, err = escrow(handover, absent); err == nil {
				confirmed, err = offer(handover, confirmed)
			}
			failures = errors.Join(failures, err)
		}
		if errors.As(failures, new(unprovenDeal)) {
			confirmed = nil
			rejected.Store(true)
		}
		if len(confirmed) >= mostConfirmed {
			best, mostConfirmed, bestFailures = handover, len(confirmed), failures
		}
		if !rejected.Load() || len(confirmed) == len(staying) {
			break
		}
	}
	if mostConfirmed < need {
		return nil, tooFew("stay and confirm their new shares", mostConfirmed, need, bestFailures)
	}
	return best, nil
}

// choicesOfDeals yields the first deals that are enough. If there is a spare one, it then takes the place of each in turn.
// Last come those that are not in doubt by then, if they are enough.
func choicesOfDeals(deals [][]byte, threshold int, inDoubt func(deal []byte) bool) iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		if !yield(deals[:threshold]) || len(deals) == threshold {
			return
		}
		for leftOut := range threshold {
			if !yield(slices.Concat(deals[:leftOut], deals[leftOut+1:threshold+1])) {
				return
			}
		}
		if rest := slices.DeleteFunc(slices.Clone(deals), inDoubt); len(rest) >= threshold {
			yield(rest[:threshold])
		}
	}
}

// prepare returns nil once a keeper has stored a handover, and has confirmed its new share.
func (o Operator) prepare(ctx context.Context, k *pb.Keeper, handover *pb.Handover, signed *signedRoster) error {
	next := handover.GetRoster()
	request := &pb.PrepareRequest{Handover: handover, Signature: signed.signature}
	answer, err := o.Client.At(k.GetId()).Prepare(ctx, request)
	if err != nil {
		return err
	}
	signed.mu.Lock()
	signed.prepared[k.GetId()] = answer.GetPrepared()
	signed.mu.Unlock()
	return beacon.Group{Commits: next.GetCommits()}.CheckConfirmation(k.GetId(), answer.GetConfirmation())
}

func tooFew(what string, have, need int, failures error) error {
	return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "nothing was changed: %d keepers must %s, and %d did\n%v", need, what, have, failures)
}

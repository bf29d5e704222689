package uplink

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// PeerPath is where a keeper gives the others its list of relays.
const PeerPath = "/relays/1"

const (
	// A keeper asks each other one for a later list every askEvery, or every askTick until its own is current.
	askEvery, askTick = time.Second, 50 * time.Millisecond
	// askLimit leaves time for the longest list on a slow link.
	askLimit = 5 * time.Second
	// currentWait is how long a call waits for the list of a keeper that has just entered service.
	currentWait = time.Second
)

var errNotCurrent = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper is asking the others for the latest list of relays")

// CheckCurrent fails until a majority of keepers has given its lists of relays since this one entered service.
func (s *Service) CheckCurrent() error {
	if !s.current.Load() {
		return errNotCurrent
	}
	return nil
}

func (s *Service) awaitCurrent(ctx context.Context) error {
	if s.current.Load() {
		return nil
	}
	if became := s.onCurrent.Wait(); !s.current.Load() {
		if _, err := s.Health.Await(ctx, became, time.After(currentWait)); err != nil {
			return err
		}
	}
	return s.CheckCurrent()
}

// ServePeer gives another keeper the list of relays, if it is later than that keeper's.
func (s *Service) ServePeer(w http.ResponseWriter, r *http.Request) {
	after, err := strconv.ParseUint(r.FormValue("after"), 10, 64)
	peer.Answer(w, &pb.OfferRelaysResponse{Relays: s.RelaysAfter(after)}, err)
}

// inquiry is the questions to one other keeper.
type inquiry struct {
	// askedAt is when the last one began, and answeredFrom when the last that was answered did.
	askedAt, answeredFrom time.Time
	// outcome is nil unless one is under way.
	outcome chan error
}

// collect notes the outcome of the question that is under way, if it has one.
func (q *inquiry) collect() {
	select {
	case err := <-q.outcome:
		q.outcome = nil
		if err == nil {
			q.answeredFrom = q.askedAt
		}
	default:
	}
}

// Run keeps the list of relays as late as any other keeper's, until ctx ends. No slow keeper delays the questions to the rest.
func (s *Service) Run(ctx context.Context) error {
	var asking sync.WaitGroup
	defer asking.Wait()
	inquiries, outOfServiceAt := map[uint64]inquiry{}, time.Now()
	for wake.Tick(ctx, askTick, nil) {
		if _, err := s.Health.ViewInService(); err != nil {
			s.current.Store(false)
			outOfServiceAt = time.Now()
			continue
		}
		voters := s.Health.Moment().Members
		for _, id := range voters {
			q := inquiries[id]
			q.collect()
			if id != s.ID && q.outcome == nil && (!s.current.Load() || time.Since(q.askedAt) >= askEvery) {
				outcome := make(chan error, 1)
				q.askedAt, q.outcome = time.Now(), outcome
				asking.Go(func() { outcome <- s.askPeer(ctx, id) })
			}
			inquiries[id] = q
		}
		unheard := func(id uint64) bool { return id != s.ID && !inquiries[id].answeredFrom.After(outOfServiceAt) }
		heard := slices.DeleteFunc(slices.Clone(voters), unheard)
		if len(heard) >= protocol.Majority(len(voters)) && !s.current.Swap(true) {
			s.onCurrent.Fire()
		}
	}
	return nil
}

// askPeer follows another keeper's list if that is later. It may be by a key that has
// since been replaced, as it stays in force until the next key has signed one.
func (s *Service) askPeer(ctx context.Context, id uint64) error {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	answer := new(pb.OfferRelaysResponse)
	err := peer.Get(ctx, s.Peers, id, fmt.Sprint(PeerPath, "?after=", s.list.Load().GetGeneration()), answer)
	if errors.Is(err, peer.ErrUnknownPath) {
		return nil // in an upgrade, the keepers must serve beside those that do not pass the list on
	}
	list := answer.GetRelays()
	if err != nil || list == nil {
		return err
	}
	if err := protocol.CheckRelays(s.Network, list); err != nil {
		return err
	}
	if !protocol.Extends(s.Latest.State().Roster.GetSuccessions(), list.GetSuccessions()) {
		return errors.New("its list of relays is signed by a key that this keeper's record does not have")
	}
	if err := s.checkSeconded(id, list); err != nil {
		return err
	}
	if err := s.follow(list); err != nil {
		s.Logger.Warn("cannot store the list of relays", "reason", err)
	}
	return nil
}

// checkSeconded refuses a list that only one keeper has, while the operator's key is frozen. The key may have signed it since.
func (s *Service) checkSeconded(id uint64, list *pb.RelayList) error {
	view, err := s.Health.ViewInService()
	if err != nil || view.CheckOperatorUnfrozen() == nil {
		return err
	}
	s.offered.Store(id, list)
	for other, offer := range s.offered.Range {
		if its, _ := offer.(*pb.RelayList); other != id && proto.Equal(its, list) {
			return nil
		}
	}
	return errors.New("no second keeper has its list of relays, and the operator's key is frozen")
}

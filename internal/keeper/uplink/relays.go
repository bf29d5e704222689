package uplink

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/storage/disk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// relaysFile holds the latest list of relays. The other keepers bring it again if it is lost.
	relaysFile = "relays.bin"
	// reservationFile holds the operator's latest request to reserve generations.
	reservationFile = "relays-reserved.bin"
)

// load takes up the stored list, if it is later than the network file's, and the stored reservation.
func (s *Service) load() {
	list, reservation := new(pb.RelayList), new(pb.OfferRelaysRequest)
	err := s.read(relaysFile, list)
	if err == nil {
		err = protocol.CheckRelays(s.Network, list)
	}
	if err == nil {
		s.stored = list.GetGeneration()
		s.advance(list)
	} else if !errors.Is(err, fs.ErrNotExist) {
		s.Logger.Warn("cannot read the stored list of relays; the other keepers will bring it again", "reason", err)
	}
	if err := s.read(reservationFile, reservation); err == nil {
		s.reserved = reservation.GetReserve()
	} else if !errors.Is(err, fs.ErrNotExist) {
		s.Logger.Warn("cannot read which generations of the relays are reserved", "reason", err)
	}
}

func (s *Service) read(name string, into proto.Message) error {
	data, err := disk.ReadFile(s.Data, name)
	if err != nil {
		return err
	}
	return proto.Unmarshal(data, into)
}

func (s *Service) write(name string, message proto.Message) error {
	data, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return disk.WriteFile(s.Data, name, data)
}

// OfferRelays answers with a list and a reservation of one moment, both on disk. Operator.ChangeRelays depends on that.
func (s *Service) OfferRelays(ctx context.Context, r *pb.OfferRelaysRequest) (*pb.OfferRelaysResponse, error) {
	if err := s.adopt(ctx, r.GetRelays()); err != nil {
		return nil, err
	}
	if err := s.checkReservation(ctx, r); err != nil {
		return nil, err
	}
	stale := s.awaitCurrent(ctx) != nil
	s.storing <- struct{}{}
	defer func() { <-s.storing }()
	answer := &pb.OfferRelaysResponse{Relays: s.list.Load(), Reserved: s.reserved, Stale: stale}
	if err := s.storeLocked(answer.GetRelays()); err != nil {
		return nil, err
	}
	if r.GetReserve() > s.reserved {
		if err := s.write(reservationFile, &pb.OfferRelaysRequest{Reserve: r.GetReserve()}); err != nil {
			return nil, err
		}
		s.reserved = r.GetReserve()
	}
	return answer, nil
}

func (s *Service) checkReservation(ctx context.Context, r *pb.OfferRelaysRequest) error {
	if r.GetReserve() == 0 {
		return nil
	}
	view, err := s.Health.ConfirmedView(ctx)
	if err != nil {
		return err
	}
	return cmp.Or(protocol.CheckReservation(s.Network, view.Roster().GetSuccessions(), r.GetReserve(), r.GetSignature()), view.CheckOperatorUnfrozen())
}

// adopt follows a list that the operator or a relay brings, if it is later than this keeper's.
func (s *Service) adopt(ctx context.Context, list *pb.RelayList) error {
	if list.GetGeneration() <= s.list.Load().GetGeneration() {
		return nil
	}
	if err := s.checkRelays(ctx, list); err != nil {
		return err
	}
	return s.follow(list)
}

// follow puts a checked list in force before it stores it, so that no fault of the disk keeps a removed relay in service.
func (s *Service) follow(list *pb.RelayList) error {
	if s.advance(list) {
		s.Logger.Info("changed the relays", "generation", list.GetGeneration(), "relays", len(list.GetRelays()))
	}
	s.storing <- struct{}{}
	defer func() { <-s.storing }()
	return s.storeLocked(list)
}

// advance reports whether a list was later than this keeper's, which it then is.
func (s *Service) advance(list *pb.RelayList) bool {
	for held := s.list.Load(); list.GetGeneration() > held.GetGeneration(); held = s.list.Load() {
		if s.list.CompareAndSwap(held, list) {
			return true
		}
	}
	return false
}

func (s *Service) storeLocked(list *pb.RelayList) error {
	if list.GetGeneration() <= s.stored {
		return nil
	}
	if err := s.write(relaysFile, list); err != nil {
		return err
	}
	s.stored = list.GetGeneration()
	return nil
}

// checkRelays refuses a list that the operator's key in force has not signed. It asks a quorum
// which key that is: a replaced key can sign successions of its own, and a keeper that lags would believe them.
func (s *Service) checkRelays(ctx context.Context, list *pb.RelayList) error {
	if err := protocol.CheckRelays(s.Network, list); err != nil {
		return err
	}
	view, err := s.Health.ConfirmedView(ctx)
	if err != nil {
		return err
	}
	offered, inForce := list.GetSuccessions(), view.Roster().GetSuccessions()
	if len(offered) != len(inForce) || !protocol.Extends(offered, inForce) {
		return pb.Refuse(pb.Reason_REASON_WRONG_KEY, "the list of relays is not signed by the operator's key in force")
	}
	return view.CheckOperatorUnfrozen()
}

// RelaysAfter returns the list of relays if it is later than a generation.
func (s *Service) RelaysAfter(generation uint64) *pb.RelayList {
	if list := s.list.Load(); list.GetGeneration() > generation {
		return list
	}
	return nil
}

// recognize refuses a call unless it has the token of a relay in the latest list.
func (s *Service) recognize(ctx context.Context, token []byte) error {
	if err := s.awaitCurrent(ctx); err != nil {
		return err
	}
	return s.CheckListed(ctx, token)
}

// CheckListed is recognize by this keeper's own list, which may be old.
func (s *Service) CheckListed(ctx context.Context, token []byte) error {
	hash := sha256.Sum256(token)
	if !slices.ContainsFunc(s.list.Load().GetRelays(), func(r *pb.Relay) bool { return slices.Equal(r.GetTokenHash(), hash[:]) }) {
		return pb.Refuse(pb.Reason_REASON_BAD_SIGNATURE, "the operator does not list this relay")
	}
	serve.RecognizeRelay(ctx, hash)
	return nil
}

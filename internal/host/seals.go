package host

import (
	"bytes"
	"errors"
	"sync"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// Seals verifies the keepers' signature on each seal of a network, and works out its
// rounds' windows. Hosts that share one pay for that once between them.
type Seals struct {
	verify func(*pb.Seal) error

	mu sync.Mutex
	// verified is the ID of the last seal that passed.
	verified []byte
	// rounds holds those that have been asked for under that seal.
	rounds [protocol.SecondRound]*vote.Round
}

// NewSeals returns a verifier of the network's seals.
func NewSeals(network *pb.Network) *Seals {
	return &Seals{verify: func(seal *pb.Seal) error { return protocol.CheckSeal(network, seal) }}
}

// check refuses an epoch whose settings are out of range, or that the keepers have not sealed as it stands.
func (s *Seals) check(network []byte, e *pb.Epoch) error {
	if err := protocol.CheckParams(e.GetParams()); err != nil || e.GetSeal() == nil {
		return err
	}
	if err := matchSeal(network, e); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if bytes.Equal(s.verified, e.GetSeal().GetId()) {
		return nil
	}
	if err := s.verify(e.GetSeal()); err != nil {
		return err
	}
	s.verified = bytes.Clone(e.GetSeal().GetId())
	clear(s.rounds[:])
	return nil
}

// round returns vote.NewRound of an epoch that has passed check.
func (s *Seals) round(sealed *pb.Epoch, number uint32) *vote.Round {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !bytes.Equal(s.verified, sealed.GetSeal().GetId()) {
		return vote.NewRound(sealed, number)
	}
	if s.rounds[number-1] == nil {
		s.rounds[number-1] = vote.NewRound(sealed, number)
	}
	return s.rounds[number-1]
}

// matchSeal refuses an epoch that does not hash to its seal's ID. Under
// false settings, the host could compute the very outputs that a cheat has opened, and back them.
func matchSeal(network []byte, e *pb.Epoch) error {
	s := e.GetSeal()
	matches := s.GetEpoch() == e.GetNumber() &&
		bytes.Equal(s.GetChallenge(), e.GetChallenge()) &&
		bytes.Equal(s.GetParamsHash(), protocol.ParamsHash(e.GetParams())) &&
		bytes.Equal(s.GetId(), protocol.SealID(network, s))
	if !matches {
		return errors.New("the seal does not match its ID: it is damaged, or the network file is for another network")
	}
	return nil
}

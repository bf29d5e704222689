package host

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"kestrelgrid.example/assay/beacon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// Seals verifies the keepers' signature on each challenge and seal of a network, and works out the seal's
// rounds' windows. Hosts that share one pay for that once between them.
type Seals struct {
	verify func(*pb.Seal) error
	// verifySigned checks a signature under the keepers' group key.
	verifySigned func(message, signature []byte) error

	mu sync.Mutex
	// challenge is the last one that passed, after the message that it signs.
	challenge []byte
	// verified is the ID of the last seal that passed.
	verified []byte
	// rounds holds those that have been asked for under that seal.
	rounds [protocol.SecondRound]*vote.Round
}

// NewSeals returns a verifier of the network's seals.
func NewSeals(network *pb.Network) *Seals {
	return &Seals{
		verify:       func(seal *pb.Seal) error { return protocol.CheckSeal(network, seal) },
		verifySigned: func(message, signature []byte) error { return beacon.Verify(network.GetGroupKey(), message, signature) },
	}
}

// checkChallenge refuses a challenge that a majority of keepers have not signed for its epoch and attempt.
// Once there is a seal, that covers it. Earlier keepers do not give what it signs.
func (s *Seals) checkChallenge(network []byte, answer *pb.WatchResponse) error {
	e := answer.GetEpoch()
	if len(e.GetChallenge()) == 0 || e.GetSeal() != nil || protocol.RulesOf(e) < protocol.Version5 {
		return nil
	}
	message := protocol.BeaconMessage(network, &pb.Share{
		Purpose: pb.Purpose_PURPOSE_CHALLENGE, Epoch: e.GetNumber(), Attempt: e.GetAttempt(), StateHash: answer.GetCheckpointHash(),
	})
	signed := slices.Concat(message, e.GetChallenge())
	s.mu.Lock()
	defer s.mu.Unlock()
	if bytes.Equal(s.challenge, signed) {
		return nil
	}
	if err := s.verifySigned(message, e.GetChallenge()); err != nil {
		return fmt.Errorf("the challenge is not the keepers': %w", err)
	}
	s.challenge = signed
	return nil
}

// check refuses an epoch whose settings are out of range, or that the keepers have not sealed as it stands.
func (s *Seals) check(network []byte, e *pb.Epoch) error {
	for _, class := range protocol.Classes(e) {
		if err := protocol.CheckParams(protocol.ClassParams(e, class)); err != nil {
			return err
		}
	}
	if e.GetSeal() == nil {
		return nil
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

// checkSettled refuses a past epoch that the keepers have not sealed as it stands.
func (s *Seals) checkSettled(network []byte, e *pb.Epoch) error {
	if err := matchSeal(network, e); err != nil {
		return err
	}
	return s.verify(e.GetSeal())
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

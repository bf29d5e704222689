package rules2

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"kestrelgrid.example/assay/beacon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// ErrDrift is the error of Apply once a majority of keepers attest a state other than this ledger's.
var ErrDrift = errors.New("this keeper's state differs from that of a majority")

// Combine makes the group's signature from keepers' partial ones, by keeper ID.
type Combine = func(roster *pb.Roster, message []byte, partials map[uint64][]byte) ([]byte, error)

// signing collects the shares of the current phase.
type signing struct {
	partials map[uint64][]byte
	// dissent holds, by keeper, a message that it signed and that this ledger has no reason for.
	dissent map[uint64]string
}

// wantedShare returns the share that the record waits for from a keeper, less
// its partial signature, or nil. No share of the seed is wanted before the seal.
func (l *Ledger) wantedShare(keeper uint64) *pb.Share {
	e := l.epoch
	if _, given := e.signing.partials[keeper]; given || protocol.FindKeeper(l.roster.GetKeepers(), keeper) == nil {
		return nil
	}
	s := &pb.Share{Epoch: e.Number(), Attempt: e.summary.GetAttempt(), Keeper: keeper, Generation: l.roster.GetGeneration()}
	switch e.Phase() {
	case pb.Phase_PHASE_CHALLENGE:
		s.Purpose, s.StateHash = pb.Purpose_PURPOSE_CHALLENGE, e.beforeHash
	case pb.Phase_PHASE_SEALED:
		s.Purpose, s.StateHash = pb.Purpose_PURPOSE_SEED, protocol.SnapshotHash(l.network, e.snapshot)
	default:
		return nil
	}
	return s
}

func (l *Ledger) runShare(s *pb.Share) Result {
	if s.GetGeneration() != l.roster.GetGeneration() || protocol.FindKeeper(l.roster.GetKeepers(), s.GetKeeper()) == nil || l.epoch.hasSigned(s) {
		return Result{}
	}
	if _, given := l.epoch.signing.partials[s.GetKeeper()]; given {
		return Result{}
	}
	message := protocol.BeaconMessage(l.network, s)
	if want := l.wantedShare(s.GetKeeper()); want == nil || !bytes.Equal(message, protocol.BeaconMessage(l.network, want)) {
		if l.epoch.signing.dissent[s.GetKeeper()] == string(message) {
			return Result{}
		}
		l.noteDissent(s, string(message))
		return Result{Changes: true}
	}
	l.addPartial(s, message)
	return Result{Changes: true}
}

// hasSigned reports whether the record is past the signature that s is a share of.
func (e *Epoch) hasSigned(s *pb.Share) bool {
	signedIn := pb.Phase_PHASE_CHALLENGE
	if s.GetPurpose() == pb.Purpose_PURPOSE_SEED {
		signedIn = pb.Phase_PHASE_SEALED
	}
	return slices.Compare(
		[]uint64{s.GetEpoch(), uint64(s.GetAttempt()), uint64(signedIn)},
		[]uint64{e.Number(), uint64(e.summary.GetAttempt()), uint64(e.Phase())}) < 0
}

func (l *Ledger) addPartial(s *pb.Share, message []byte) {
	signing := &l.epoch.signing
	if signing.partials == nil {
		signing.partials = map[uint64][]byte{}
	}
	signing.partials[s.GetKeeper()] = s.GetPartial()
	if len(signing.partials) < protocol.Majority(len(l.roster.GetKeepers())) {
		return
	}
	signature, err := l.combine(l.roster, message, signing.partials)
	switch {
	case err != nil:
		// Damaged partials are asked for again, as the other keepers may be down. Rules 1 kept them.
		if damaged, ok := errors.AsType[beacon.BadPartialsError](err); ok && l.rules >= protocol.Version2 {
			maps.DeleteFunc(signing.partials, func(keeper uint64, _ []byte) bool { return slices.Contains(damaged, keeper) })
		}
	case s.GetPurpose() == pb.Purpose_PURPOSE_CHALLENGE:
		l.beginWork(signature)
	default:
		l.beginValidation(signature)
	}
}

func (l *Ledger) noteDissent(s *pb.Share, message string) {
	signing := &l.epoch.signing
	if signing.dissent == nil {
		signing.dissent = map[uint64]string{}
	}
	signing.dissent[s.GetKeeper()] = message
	agreeing := slices.DeleteFunc(slices.Sorted(maps.Keys(signing.dissent)), func(k uint64) bool { return signing.dissent[k] != message })
	if len(agreeing) >= protocol.Majority(len(l.roster.GetKeepers())) {
		l.fault = fmt.Errorf("%w: at entry %d, keepers %v attest state %x for epoch %d", ErrDrift, l.index, agreeing, s.GetStateHash(), s.GetEpoch())
	}
}

package rules4

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/legacy/rules2"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Combine makes the group's signature from keepers' partial ones, by keeper ID.
type Combine = func(roster *pb.Roster, message []byte, partials map[uint64][]byte) ([]byte, error)

// signing collects the shares of the current phase. Its maps are replaced, never changed.
type signing struct {
	partials map[uint64][]byte
	// dissent holds, by keeper, a message that it signed and that this ledger has no reason for.
	dissent map[uint64][]byte
}

// with returns a copy of a map that also holds a keeper's value.
func with(held map[uint64][]byte, keeper uint64, value []byte) map[uint64][]byte {
	more := map[uint64][]byte{}
	maps.Copy(more, held)
	more[keeper] = value
	return more
}

// wantedShare returns the share that the record waits for from a keeper, less its partial signature, or nil.
func (s *Epoch) wantedShare(keeper uint64) *pb.Share {
	if _, given := s.signing.partials[keeper]; given || !s.isKeeper(keeper) {
		return nil
	}
	share := &pb.Share{Epoch: s.Number(), Attempt: s.summary.GetAttempt(), Keeper: keeper, Generation: s.roster.GetGeneration()}
	switch s.Phase() {
	case pb.Phase_PHASE_CHALLENGE:
		share.Purpose, share.StateHash = pb.Purpose_PURPOSE_CHALLENGE, s.beforeHash
	case pb.Phase_PHASE_SEALED:
		share.Purpose, share.StateHash = pb.Purpose_PURPOSE_SEED, protocol.SnapshotHash(s.network, s.snapshot.seal)
	default:
		return nil
	}
	return share
}

func (s *Epoch) planShare(share *pb.Share) (change, error) {
	keeper := share.GetKeeper()
	_, given := s.signing.partials[keeper]
	if given || share.GetGeneration() != s.roster.GetGeneration() || !s.isKeeper(keeper) || s.hasSigned(share) {
		return nil, nil
	}
	message := protocol.BeaconMessage(s.network, share)
	switch want := s.wantedShare(keeper); {
	case want != nil && bytes.Equal(message, protocol.BeaconMessage(s.network, want)):
		return func(l *Ledger) { l.addPartial(share, message) }, nil
	case bytes.Equal(s.signing.dissent[keeper], message):
		return nil, nil
	}
	return func(l *Ledger) { l.noteDissent(share, message) }, nil
}

// hasSigned reports whether the record is past the signature that a share is part of.
func (s *Epoch) hasSigned(share *pb.Share) bool {
	signedIn := pb.Phase_PHASE_CHALLENGE
	if share.GetPurpose() == pb.Purpose_PURPOSE_SEED {
		signedIn = pb.Phase_PHASE_SEALED
	}
	return slices.Compare(
		[]uint64{share.GetEpoch(), uint64(share.GetAttempt()), uint64(signedIn)},
		[]uint64{s.Number(), uint64(s.summary.GetAttempt()), uint64(s.Phase())}) < 0
}

func (s *Epoch) majority() int { return protocol.Majority(len(s.roster.GetKeepers())) }

func (l *Ledger) addPartial(share *pb.Share, message []byte) {
	partials := with(l.signing.partials, share.GetKeeper(), share.GetPartial())
	l.signing.partials = partials
	if len(partials) < l.majority() {
		return
	}
	signature, err := l.combine(l.roster, message, partials)
	switch {
	case err != nil:
		// Damaged partials are asked for again, as the other keepers may be down.
		damaged, _ := errors.AsType[beacon.BadPartialsError](err)
		maps.DeleteFunc(partials, func(keeper uint64, _ []byte) bool { return slices.Contains(damaged, keeper) })
	case share.GetPurpose() == pb.Purpose_PURPOSE_CHALLENGE:
		l.beginWork(signature)
	default:
		l.beginValidation(signature)
	}
}

func (l *Ledger) noteDissent(share *pb.Share, message []byte) {
	dissent := with(l.signing.dissent, share.GetKeeper(), message)
	l.signing.dissent = dissent
	agreeing := slices.DeleteFunc(slices.Sorted(maps.Keys(dissent)), func(k uint64) bool { return !bytes.Equal(dissent[k], message) })
	if len(agreeing) >= l.majority() {
		l.fault = fmt.Errorf("%w: at entry %d, keepers %v attest state %x for epoch %d", rules2.ErrDrift, l.index, agreeing, share.GetStateHash(), share.GetEpoch())
	}
}

package beacon

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"kestrelgrid.example/assay/internal/support/canon"
)

// ErrTooFewPartials means that [Group.Combine] needs more partial signatures.
var ErrTooFewPartials = errors.New("too few valid partial signatures")

// BadPartialsError lists the keepers whose partial signatures do not verify, where too few others do.
type BadPartialsError []uint64

func (e BadPartialsError) Error() string {
	return fmt.Sprintf("%v: those of keepers %v are bad", ErrTooFewPartials, []uint64(e))
}

func (BadPartialsError) Unwrap() error { return ErrTooFewPartials }

// Group is the public side of one set of shares.
type Group struct {
	// Commits is the public polynomial, lowest coefficient first. Resharing
	// changes all but the first, which is the group key.
	Commits [][]byte
}

// Key returns the key that verifies the group's signatures, or nil for an
// empty group.
func (g Group) Key() []byte {
	if len(g.Commits) == 0 {
		return nil
	}
	return g.Commits[0]
}

// Threshold returns how many partial signatures make a signature.
func (g Group) Threshold() int { return len(g.Commits) }

// Validate checks a group that was read from a file or the network.
func (g Group) Validate() error {
	_, err := g.decode()
	return err
}

// Holds reports whether s is one of this group's shares.
func (g Group) Holds(s Share) bool {
	p, err := g.decode()
	return err == nil && p.holds(s)
}

// Hash identifies the group. Unlike the key, it changes with every resharing.
func (g Group) Hash() []byte {
	frame := canon.New("group").Uint(uint64(len(g.Commits)))
	for _, commit := range g.Commits {
		frame = frame.Bytes(commit)
	}
	return frame.Sum()
}

// Confirm returns public proof that its keeper holds s, a share of this group.
func (g Group) Confirm(s Share) []byte { return s.Sign(g.Hash()) }

// CheckConfirmation checks keeper id's result from [Group.Confirm]. It fails
// if the keeper finished the ceremony with other deals.
func (g Group) CheckConfirmation(id uint64, confirmation []byte) error {
	if err := g.CheckPartial(id, g.Hash(), confirmation); err != nil {
		return fmt.Errorf("keeper %d's confirmation is not for this group: %w", id, err)
	}
	return nil
}

// Combine returns the group's signature, given partial signatures by keeper
// ID. It passes over bad ones. If fewer than the threshold are left, it
// returns [ErrTooFewPartials], which is a [BadPartialsError] if some are bad.
func (g Group) Combine(message []byte, partials map[uint64][]byte) ([]byte, error) {
	if len(partials) < g.Threshold() {
		return nil, g.tooFew(len(partials))
	}
	key, err := decodeKey(g.Key())
	if err != nil {
		return nil, fmt.Errorf("group key: %w", err)
	}
	hashed := hashToCurve(message)

	// Bad partials are rare, so one check of the result nearly always does.
	first := g.choose(partials, func(uint64, bls.G1Affine) bool { return true })
	if sig := interpolate(first); signs(key, hashed, sig) {
		return encodeSignature(sig), nil
	}

	p, err := g.decode()
	if err != nil {
		return nil, err
	}
	valid := g.choose(partials, func(id uint64, sig bls.G1Affine) bool { return signs(p.keyAt(id), hashed, sig) })
	if len(valid) < g.Threshold() {
		bad := slices.DeleteFunc(slices.Sorted(maps.Keys(partials)), func(id uint64) bool {
			_, ok := valid[id]
			return ok
		})
		return nil, BadPartialsError(bad)
	}
	return encodeSignature(interpolate(valid)), nil
}

// choose returns the first partials, up to the threshold, that decode and
// that accept approves of.
func (g Group) choose(partials map[uint64][]byte, accept func(uint64, bls.G1Affine) bool) map[uint64]bls.G1Affine {
	chosen := make(map[uint64]bls.G1Affine, g.Threshold())
	for _, id := range slices.Sorted(maps.Keys(partials)) {
		if len(chosen) == g.Threshold() {
			break
		}
		if sig, err := decodeSignature(partials[id]); err == nil && accept(id, sig) {
			chosen[id] = sig
		}
	}
	return chosen
}

func interpolate(partials map[uint64]bls.G1Affine) (sig bls.G1Affine) {
	ids := slices.Collect(maps.Keys(partials))
	for id, partial := range partials {
		sig.Add(&sig, partial.ScalarMultiplication(&partial, integer(lagrange(id, ids))))
	}
	return sig
}

func (g Group) tooFew(have int) error {
	return fmt.Errorf("%w: have %d, need %d", ErrTooFewPartials, have, g.Threshold())
}

func (g Group) decode() (publicPolynomial, error) {
	if n := len(g.Commits); n == 0 || n > majority(MaxKeepers) {
		return nil, fmt.Errorf("group has %d commitments, want 1 to %d", n, majority(MaxKeepers))
	}
	p := make(publicPolynomial, len(g.Commits))
	for i, commit := range g.Commits {
		var err error
		if p[i], err = decodeKey(commit); err != nil {
			return nil, fmt.Errorf("commitment %d: %w", i, err)
		}
	}
	return p, nil
}

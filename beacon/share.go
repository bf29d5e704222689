package beacon

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

const (
	shareVersion = 1
	shareSize    = 1 + 8 + fr.Bytes
)

// Share is one keeper's secret part of the group key.
type Share struct {
	// Index is the keeper's ID, from 1.
	Index  uint64
	secret fr.Element
}

// Deal makes a new key and splits it among the keepers with the given IDs,
// returning their shares in the same order. The calling process sees the whole
// key, so Deal is for networks on one machine. Others hold a [Ceremony].
func Deal(ids []uint64, rand io.Reader) (Group, []Share, error) {
	if err := checkIDs(ids); err != nil {
		return Group{}, nil, err
	}
	p, err := randomPolynomial(majority(len(ids)), rand)
	if err != nil {
		return Group{}, nil, err
	}
	shares := make([]Share, len(ids))
	for i, id := range ids {
		shares[i] = p.share(id)
	}
	return p.public().group(), shares, nil
}

// Sign returns the keeper's partial signature, for [Group.Combine].
func (s Share) Sign(message []byte) []byte {
	point := hashToCurve(message)
	return encodeSignature(*point.ScalarMultiplication(&point, integer(s.secret)))
}

// String names the share without its secret, so that it is safe in a log.
func (s Share) String() string { return fmt.Sprintf("share of keeper %d", s.Index) }

// MarshalBinary encodes the share, secret included.
func (s Share) MarshalBinary() ([]byte, error) {
	data := binary.BigEndian.AppendUint64([]byte{shareVersion}, s.Index)
	return append(data, s.secret.Marshal()...), nil
}

// UnmarshalBinary decodes a share. Use [Group.Holds] to find a damaged one.
func (s *Share) UnmarshalBinary(data []byte) error {
	if len(data) != shareSize {
		return fmt.Errorf("share has %d bytes, want %d", len(data), shareSize)
	}
	if data[0] != shareVersion {
		return fmt.Errorf("share has version %d, want %d", data[0], shareVersion)
	}
	share := Share{Index: binary.BigEndian.Uint64(data[1:])}
	if share.Index == 0 {
		return errZeroID
	}
	if err := share.secret.SetBytesCanonical(data[1+8:]); err != nil {
		return fmt.Errorf("share's secret: %w", err)
	}
	*s = share
	return nil
}

// errZeroID guards the point at which the polynomial is the whole key.
var errZeroID = errors.New("keeper IDs start at 1")

func checkIDs(ids []uint64) error {
	if len(ids) == 0 || len(ids) > MaxKeepers {
		return fmt.Errorf("got %d keepers, want 1 to %d", len(ids), MaxKeepers)
	}
	seen := make(map[uint64]bool, len(ids))
	for _, id := range ids {
		if id == 0 {
			return errZeroID
		}
		if seen[id] {
			return fmt.Errorf("keeper %d is listed twice", id)
		}
		seen[id] = true
	}
	return nil
}

func majority(keepers int) int { return keepers/2 + 1 }

package beacon

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"kestrelgrid.example/assay/internal/support/canon"
)

// Only its receiver can read a piece, so a bad dealer and a false accuser would look alike. The receiver therefore signs a
// complaint, to which the dealer answers with the seed of that piece's encryption. With the seed, anybody can check the piece.
// A sound keeper complains of no sound piece, so an answer gives away only what a faulty keeper knows already.

// Complain returns keeper id's complaint of the first deal whose piece for it is bad: its signature, then the deal.
func (c Ceremony) Complain(id uint64, identity Identity, deals [][]byte) ([]byte, error) {
	t, err := c.terms()
	if err != nil {
		return nil, err
	}
	if err := t.checkKeeper(id, identity); err != nil {
		return nil, err
	}
	for _, data := range deals {
		d, err := t.readDeal(data)
		if err != nil {
			return nil, err
		}
		if _, bad := t.openPiece(d, id, identity); bad == nil {
			continue
		}
		return append(ed25519.Sign(identity.signingKey(), complaintDigest(id, data)), data...), nil
	}
	return nil, errors.New("every piece is sound")
}

// Accused checks keeper id's complaint, which must be of one of some deals, and returns the ID of the dealer.
func (c Ceremony) Accused(id uint64, complaint []byte, deals [][]byte) (dealer uint64, err error) {
	_, d, err := c.readComplaint(id, complaint)
	if err != nil {
		return 0, err
	}
	if !slices.ContainsFunc(deals, func(data []byte) bool { return bytes.Equal(data, d.data) }) {
		return 0, errors.New("the complaint is of a deal that is not in use")
	}
	return d.dealer, nil
}

// Answer returns the answer to keeper id's complaint of a deal that [Ceremony.Reshare] made from an old share.
func (c Ceremony) Answer(old Share, id uint64, complaint []byte) ([]byte, error) {
	t, d, err := c.readComplaint(id, complaint)
	if err != nil {
		return nil, err
	}
	return pieceSeed(old.secret, d.commits, t.pieceInfo(d.dealer, id)), nil
}

// Refutes reports whether an answer shows that the piece of which keeper id complains is sound.
func (c Ceremony) Refutes(id uint64, complaint, answer []byte) bool {
	t, d, err := c.readComplaint(id, complaint)
	if err != nil {
		return false
	}
	_, err = place{t, d, id}.openBySeed(answer)
	return err == nil
}

func (c Ceremony) readComplaint(id uint64, complaint []byte) (terms, deal, error) {
	t, err := c.terms()
	if err != nil {
		return t, deal{}, err
	}
	cut := min(len(complaint), ed25519.SignatureSize)
	signature, data := complaint[:cut], complaint[cut:]
	if public, listed := t.keepers[id]; !listed || !signedBy(public, complaintDigest(id, data), signature) {
		return t, deal{}, fmt.Errorf("the complaint is not signed by keeper %d", id)
	}
	d, err := t.readDeal(data)
	return t, d, err
}

func complaintDigest(id uint64, deal []byte) []byte {
	return canon.New("deal-complaint").Uint(id).Bytes(deal).Sum()
}

// pieceSeed follows from the secret that a deal splits, so that its dealer need store nothing.
func pieceSeed(secret fr.Element, commits publicPolynomial, info []byte) []byte {
	return canon.New("deal-seed").Bytes(secret.Marshal()).Bytes(commits.group().Hash()).Bytes(info).Sum()
}

package beacon

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// place names one keeper's piece of a deal.
type place struct {
	terms  terms
	deal   deal
	keeper uint64
}

func (c Ceremony) place(deal []byte, keeper uint64) (place, error) {
	t, err := c.terms()
	if err != nil {
		return place{}, err
	}
	if _, listed := t.keepers[keeper]; !listed {
		return place{}, fmt.Errorf("the ceremony does not list keeper %d", keeper)
	}
	d, err := t.readDeal(deal)
	return place{t, d, keeper}, err
}

func (p place) name() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, p.deal.dealer), p.keeper)
}

func (p place) info() []byte { return p.terms.pieceInfo(p.deal.dealer, p.keeper) }

// openBySeed returns the piece, if it is sound and was encrypted with a seed.
func (p place) openBySeed(seed []byte) (fr.Element, error) {
	public, dealt := p.terms.keepers[p.keeper], p.deal.pieces[slices.Index(p.terms.ids, p.keeper)]
	// GCM adds a key stream, so encrypting a ciphertext once more gives its plaintext.
	twice, err := encryptBySeed(public, p.info(), seed, dealt[exchangeKeySize:][:fr.Bytes])
	if err != nil {
		return fr.Element{}, err
	}
	plain := twice[exchangeKeySize:][:fr.Bytes]
	again, err := encryptBySeed(public, p.info(), seed, plain)
	if err != nil || !bytes.Equal(again, dealt) {
		return fr.Element{}, fmt.Errorf("keeper %d's piece was not encrypted with that seed", p.keeper)
	}
	return p.deal.checkPiece(p.keeper, plain)
}

package beacon

import (
	"bytes"
	"fmt"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"kestrelgrid.example/assay/internal/support/canon"
)

// Only its receiver can check a piece. For a keeper that has not confirmed its pieces, whatever the reason, each dealer therefore
// gives an escrow: the piece once more, in a form that anybody can check and only that keeper can read.
// The dealer splits the piece into two random halves many times, encrypts them all, and
// opens the half of each pair that a hash picks. One sound pair gives the piece, and spoiling all takes guessing the hash.

const (
	challengeSize = 16
	escrowPairs   = 8 * challengeSize
	// A pair is written as the opened half, and the other's ciphertext.
	pairSize = fr.Bytes + pieceSize
	// An escrow is the dealer's and the keeper's ID, the challenge, and the pairs.
	escrowNameSize = 2 * 8
	escrowSize     = escrowNameSize + challengeSize + escrowPairs*pairSize
)

// Escrow returns the escrow of keeper id's piece of a deal that [Ceremony.Reshare] made from an old share.
func (c Ceremony) Escrow(old Share, deal []byte, id uint64) ([]byte, error) {
	p, err := c.place(deal, id)
	if err != nil {
		return nil, err
	}
	seed := pieceSeed(old.secret, p.deal.commits, p.info())
	piece, err := p.openBySeed(seed)
	if err != nil {
		return nil, err
	}
	return p.writeEscrow(piece, seed)
}

// writeEscrow needs a secret seed that covers all that the challenge does, since two challenges would open both halves of a pair.
func (p place) writeEscrow(piece fr.Element, seed []byte) ([]byte, error) {
	var opened, sealed [escrowPairs][2][]byte
	transcript := p.transcript()
	for i := range escrowPairs {
		draw := func(what uint64) []byte {
			return canon.New("escrow-secret").Bytes(seed).Uint(uint64(i)).Uint(what).Sum()
		}
		var halves [2]fr.Element
		halves[0].SetBytes(append(draw(0), draw(1)...))
		halves[1].Sub(&piece, &halves[0])
		for side, half := range halves {
			var err error
			opened[i][side] = half.Marshal()
			if sealed[i][side], err = p.sealHalf(opened[i][side]); err != nil {
				return nil, err
			}
		}
		transcript = transcript.Bytes(encodeKey(publicKey(halves[0]))).Bytes(sealed[i][0]).Bytes(sealed[i][1])
	}
	challenge := transcript.Sum()[:challengeSize]
	escrow := append(p.name(), challenge...)
	for i := range escrowPairs {
		side := openedSide(challenge, i)
		escrow = append(append(escrow, opened[i][side]...), sealed[i][1-side]...)
	}
	return escrow, nil
}

// CheckEscrow returns nil if an escrow gives keeper id its piece of a deal.
func (c Ceremony) CheckEscrow(deal []byte, id uint64, escrow []byte) error {
	p, err := c.place(deal, id)
	if err != nil {
		return err
	}
	challenge, pairs := splitEscrow(findEscrow([][]byte{escrow}, p.name()))
	transcript, whole := p.transcript(), p.deal.commits.keyAt(id)
	for i, pair := range pairs {
		var keys [2]bls.G2Affine
		var sealed [2][]byte
		side := openedSide(challenge, i)
		keys[side] = publicKey(openedHalf(pair))
		keys[1-side].Sub(&whole, &keys[side])
		sealed[1-side] = pair[fr.Bytes:]
		if sealed[side], err = p.sealHalf(pair[:fr.Bytes]); err != nil {
			return err
		}
		transcript = transcript.Bytes(encodeKey(keys[0])).Bytes(sealed[0]).Bytes(sealed[1])
	}
	if !bytes.Equal(transcript.Sum()[:challengeSize], challenge) {
		return fmt.Errorf("the escrow does not give keeper %d its piece", id)
	}
	return nil
}

// openEscrow returns the piece from the first sound pair of its escrow, if that is among some.
func (p place) openEscrow(identity Identity, escrows [][]byte) (piece fr.Element, ok bool) {
	_, pairs := splitEscrow(findEscrow(escrows, p.name()))
	for _, pair := range pairs {
		other, err := identity.decrypt(p.info(), pair[fr.Bytes:])
		piece.SetBytes(other).Add(&piece, new(openedHalf(pair)))
		if err == nil && p.deal.commits.holds(Share{Index: p.keeper, secret: piece}) {
			return piece, true
		}
	}
	return fr.Element{}, false
}

func (p place) transcript() canon.Frame {
	return canon.New("escrow").Bytes(p.info()).Bytes(p.deal.commits.group().Hash())
}

// sealHalf seeds the encryption with the half itself, which is as hard to guess as a key. Whoever is shown it can so repeat that.
func (p place) sealHalf(half []byte) ([]byte, error) {
	return encryptBySeed(p.terms.keepers[p.keeper], p.info(), canon.New("escrow-half").Bytes(half).Sum(), half)
}

func findEscrow(escrows [][]byte, name []byte) []byte {
	for _, escrow := range escrows {
		if len(escrow) == escrowSize && bytes.HasPrefix(escrow, name) {
			return escrow
		}
	}
	return nil
}

func splitEscrow(escrow []byte) (challenge []byte, pairs [][]byte) {
	if escrow == nil {
		return nil, nil
	}
	return escrow[escrowNameSize:][:challengeSize], chunks(escrow[escrowNameSize+challengeSize:], pairSize)
}

func openedSide(challenge []byte, pair int) byte { return challenge[pair/8] >> (pair % 8) & 1 }

func openedHalf(pair []byte) (half fr.Element) { return *half.SetBytes(pair[:fr.Bytes]) }

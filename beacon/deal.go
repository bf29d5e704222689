package beacon

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"kestrelgrid.example/assay/internal/support/canon"
)

const (
	dealVersion    = 1
	dealHeaderSize = 1 + sha256.Size + 8 // version, ceremony, dealer
	aeadTagSize    = 16
	pieceSize      = exchangeKeySize + fr.Bytes + aeadTagSize
)

// deal is one dealer's secret, split among the keepers, whose signatures have
// been checked.
type deal struct {
	dealer  uint64
	commits publicPolynomial
	pieces  [][]byte // encrypted, in order of keeper ID
}

// bodySize is the length of the signed part of a deal.
func (t terms) bodySize() int {
	return dealHeaderSize + t.threshold()*KeySize + len(t.ids)*pieceSize
}

func (t terms) dealSize() int {
	if t.resharing() {
		return t.bodySize() + SignatureSize
	}
	return t.bodySize() + SignatureSize + ed25519.SignatureSize
}

// writeDeal encodes and signs the deal of polynomial p.
//
// Every deal is signed with the secret that it splits. In a resharing that is
// the old share, which identifies the dealer. For a new key it stops a dealer
// from choosing a commitment that cancels the others', and signingKey
// identifies the dealer.
func (t terms) writeDeal(dealer uint64, p secretPolynomial, signingKey ed25519.PrivateKey) ([]byte, error) {
	data := binary.BigEndian.AppendUint64(append([]byte{dealVersion}, t.id...), dealer)
	commits := p.public()
	data = append(data, slices.Concat(commits.group().Commits...)...)
	for _, id := range t.ids {
		secret, info := p.share(id).secret, t.pieceInfo(dealer, id)
		piece, err := encryptBySeed(t.keepers[id], info, pieceSeed(p[0], commits, info), secret.Marshal())
		if err != nil {
			return nil, fmt.Errorf("encrypt to keeper %d: %w", id, err)
		}
		data = append(data, piece...)
	}
	digest := dealDigest(data)
	data = append(data, Share{secret: p[0]}.Sign(digest)...)
	if !t.resharing() {
		data = append(data, ed25519.Sign(signingKey, digest)...)
	}
	return data, nil
}

func (t terms) readDeal(data []byte) (deal, error) {
	switch {
	case len(data) < dealHeaderSize || data[0] != dealVersion:
		return deal{}, fmt.Errorf("not a deal of version %d", dealVersion)
	case !bytes.HasPrefix(data[1:], t.id):
		return deal{}, errors.New("made for another ceremony: the context, keepers or old group differ")
	case len(data) != t.dealSize():
		return deal{}, fmt.Errorf("has %d bytes, want %d", len(data), t.dealSize())
	}
	body, signatures := data[:t.bodySize()], data[t.bodySize():]
	commitsEnd := dealHeaderSize + t.threshold()*KeySize
	commits, err := Group{Commits: chunks(body[dealHeaderSize:commitsEnd], KeySize)}.decode()
	if err != nil {
		return deal{}, err
	}
	d := deal{
		dealer:  binary.BigEndian.Uint64(body[1+sha256.Size:]),
		commits: commits,
		pieces:  chunks(body[commitsEnd:], pieceSize),
	}
	if !t.authentic(d, dealDigest(body), signatures) {
		return deal{}, fmt.Errorf("not signed by keeper %d", d.dealer)
	}
	return d, nil
}

func (t terms) authentic(d deal, digest, signatures []byte) bool {
	if verify(d.commits[0], digest, signatures[:SignatureSize]) != nil {
		return false
	}
	if t.resharing() {
		oldKey := t.old.keyAt(d.dealer)
		return d.dealer != 0 && oldKey.Equal(&d.commits[0])
	}
	public, listed := t.keepers[d.dealer]
	return listed && signedBy(public, digest, signatures[SignatureSize:])
}

// openPiece decrypts keeper id's piece of a deal and checks it against the
// dealer's commitments.
func (t terms) openPiece(d deal, id uint64, identity Identity) (fr.Element, error) {
	plain, err := identity.decrypt(t.pieceInfo(d.dealer, id), d.pieces[slices.Index(t.ids, id)])
	if err != nil {
		return fr.Element{}, fmt.Errorf("decrypt keeper %d's piece: %w", id, err)
	}
	return d.checkPiece(id, plain)
}

func (d deal) checkPiece(id uint64, plain []byte) (fr.Element, error) {
	piece := Share{Index: id}
	if piece.secret.SetBytesCanonical(plain) != nil || !d.commits.holds(piece) {
		return fr.Element{}, fmt.Errorf("keeper %d's piece does not match the commitments", id)
	}
	return piece.secret, nil
}

// pieceInfo binds a ciphertext to its place, so that it cannot be copied into
// another deal.
func (t terms) pieceInfo(dealer, keeper uint64) []byte {
	return canon.New("deal-piece").Bytes(t.id).Uint(dealer).Uint(keeper).Sum()
}

// pieceSeed follows from the secret that a deal splits, so that its dealer need store nothing to give an escrow.
func pieceSeed(secret fr.Element, commits publicPolynomial, info []byte) []byte {
	return canon.New("deal-seed").Bytes(secret.Marshal()).Bytes(commits.group().Hash()).Bytes(info).Sum()
}

func dealDigest(body []byte) []byte { return canon.New("deal").Bytes(body).Sum() }

func chunks(data []byte, size int) [][]byte { return slices.Collect(slices.Chunk(data, size)) }

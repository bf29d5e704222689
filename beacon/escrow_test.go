package beacon

import (
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestOnlyAnEscrowThatGivesThePieceIsAccepted(t *testing.T) {
	testmode.Full(t)
	const absent = 3
	ids := []uint64{1, 2, absent}
	first := ceremonyOf(ids, Group{})
	group, shares := finishAll(t, first, generateAll(t, first))
	c := ceremonyOf(ids, group)
	deals := reshareAll(t, c, shares, 1)
	if _, err := c.Escrow(shares[1], deals[0], absent); err == nil {
		t.Error("a keeper gives an escrow for another's deal")
	}
	sound, err := c.Escrow(shares[0], deals[0], absent)
	if err != nil {
		t.Fatal(err)
	}
	body := deals[0][:len(deals[0])-SignatureSize]
	body[len(body)-1]++
	deals[0] = slices.Concat(body, shares[0].Sign(dealDigest(body)))
	if _, _, err := c.Finish(absent, identityOf(absent), deals); err == nil {
		t.Fatal("the piece is not spoilt")
	}
	if err := c.CheckEscrow(deals[0], absent, sound); err != nil {
		t.Fatal(err)
	}
	next, share, err := c.Finish(absent, identityOf(absent), deals, sound)
	if err != nil || next.CheckConfirmation(absent, next.Confirm(share)) != nil {
		t.Errorf("the escrow gives no share: %v", err)
	}

	p, err := c.place(deals[0], absent)
	if err != nil {
		t.Fatal(err)
	}
	ofAnotherValue, err := p.writeEscrow(fr.One(), []byte("seed"))
	if err != nil {
		t.Fatal(err)
	}
	unsound := [][]byte{nil, sound[:escrowSize-pairSize], ofAnotherValue}
	for _, at := range []int{7, 15, escrowNameSize, escrowSize - pairSize, escrowSize - pieceSize, escrowSize - 1} {
		flipped := slices.Clone(sound)
		flipped[at] ^= 2
		unsound = append(unsound, flipped)
	}
	for i, escrow := range unsound {
		if c.CheckEscrow(deals[0], absent, escrow) == nil {
			t.Errorf("unsound escrow %d is accepted", i)
		}
	}
}

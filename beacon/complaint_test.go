package beacon

import (
	"crypto/ed25519"
	"slices"
	"testing"
)

func TestOnlyASoundDealerRefutesAComplaint(t *testing.T) {
	const victim = 3
	ids := []uint64{1, 2, victim}
	first := ceremonyOf(ids, Group{})
	group, shares := finishAll(t, first, generateAll(t, first))
	c := ceremonyOf(ids, group)
	terms, err := c.terms()
	if err != nil {
		t.Fatal(err)
	}
	dealer, sound := shares[0], reshareAll(t, c, shares, 1)[0]
	if _, err := c.Complain(victim, identityOf(victim), [][]byte{sound}); err == nil {
		t.Error("a sound keeper complains of a sound deal")
	}
	complaintBy := func(id uint64) []byte {
		return append(ed25519.Sign(identityOf(id).signingKey(), complaintDigest(victim, sound)), sound...)
	}
	if _, err := c.Answer(dealer, victim, complaintBy(2)); err == nil {
		t.Error("the dealer gives a piece away on another keeper's complaint")
	}
	seed, err := c.Answer(dealer, victim, complaintBy(victim))
	if err != nil || !c.Refutes(victim, complaintBy(victim), seed) {
		t.Fatalf("a false complaint stands: %v", err)
	}

	wrongValue, err := encryptBySeed(c.Keepers[victim], terms.pieceInfo(1, victim), seed, make([]byte, 32))
	if err != nil {
		t.Fatal(err)
	}
	start := terms.bodySize() - pieceSize
	wrongKey, wrongTag := slices.Clone(sound[start:][:pieceSize]), slices.Clone(sound[start:][:pieceSize])
	wrongKey[0]++
	wrongTag[pieceSize-1]++
	for name, piece := range map[string][]byte{"value": wrongValue, "key": wrongKey, "tag": wrongTag} {
		body := slices.Concat(sound[:start], piece)
		spoilt := [][]byte{slices.Concat(body, dealer.Sign(dealDigest(body)))}
		complaint, err := c.Complain(victim, identityOf(victim), spoilt)
		if accused, _ := c.Accused(victim, complaint, spoilt); accused != 1 {
			t.Errorf("a piece with a wrong %s accuses keeper %d: %v", name, accused, err)
		}
		if c.Refutes(victim, complaint, seed) || c.Refutes(victim, complaint, nil) {
			t.Errorf("a piece with a wrong %s passes for sound", name)
		}
	}
}

// A keeper that spoils its own piece, and gives no answer, could otherwise rule out every list of deals.
func TestAComplaintCountsOnlyAgainstADealInUse(t *testing.T) {
	ids := []uint64{1, 2, 3}
	first := ceremonyOf(ids, Group{})
	group, shares := finishAll(t, first, generateAll(t, first))
	c := ceremonyOf(ids, group)
	deals := slices.Concat(reshareAll(t, c, shares, 1), reshareAll(t, c, shares, 2))
	complaint := append(ed25519.Sign(identityOf(1).signingKey(), complaintDigest(1, deals[0])), deals[0]...)
	if accused, err := c.Accused(1, complaint, deals); accused != 1 {
		t.Errorf("a complaint of a deal in use accuses keeper %d: %v", accused, err)
	}
	if _, err := c.Accused(1, complaint, deals[1:]); err == nil {
		t.Error("a complaint of another deal counts")
	}
}

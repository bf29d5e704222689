package beacon

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrelgrid.example/assay/internal/support/testmode"
)

func identityOf(id uint64) (identity Identity) {
	binary.BigEndian.PutUint64(identity[:], id)
	return identity
}

func ceremonyOf(ids []uint64, old Group) Ceremony {
	c := Ceremony{Context: []byte("test"), Keepers: make(map[uint64][]byte), Old: old}
	for _, id := range ids {
		c.Keepers[id] = identityOf(id).Public()
	}
	return c
}

func generateAll(t fataler, c Ceremony) (deals [][]byte) {
	t.Helper()
	rand := seeded(3)
	for _, id := range slices.Sorted(maps.Keys(c.Keepers)) {
		deal, err := c.Generate(id, identityOf(id), rand)
		noError(t, err)
		deals = append(deals, deal)
	}
	return deals
}

func reshareAll(t fataler, c Ceremony, shares []Share, seed byte) (deals [][]byte) {
	t.Helper()
	rand := seeded(seed)
	for _, s := range shares {
		deal, err := c.Reshare(s, rand)
		noError(t, err)
		deals = append(deals, deal)
	}
	return deals
}

// finishAll ends a ceremony at every keeper and checks their confirmations.
func finishAll(t fataler, c Ceremony, deals [][]byte) (group Group, shares []Share) {
	t.Helper()
	group, err := c.Group(deals)
	noError(t, err)
	for _, id := range slices.Sorted(maps.Keys(c.Keepers)) {
		own, share, err := c.Finish(id, identityOf(id), deals)
		noError(t, err)
		noError(t, group.CheckConfirmation(id, own.Confirm(share)))
		shares = append(shares, share)
	}
	return group, shares
}

func TestGeneratedKeyOutlivesAnyChangeOfKeepers(t *testing.T) {
	testmode.Full(t)
	rapid.Check(t, func(t *rapid.T) {
		c := ceremonyOf(drawIDs(t, 3), Group{})
		group, shares := finishAll(t, c, generateAll(t, c))
		key, want := group.Key(), signed(t, group, shares)

		dealers := rapid.Permutation(shares).Draw(t, "dealers")[:group.Threshold()]
		c = ceremonyOf(drawIDs(t, 4), group)
		group, shares = finishAll(t, c, reshareAll(t, c, dealers, 4))

		signers := rapid.Permutation(shares).Draw(t, "signers")[:len(shares)/2+1]
		if !bytes.Equal(group.Key(), key) || !bytes.Equal(signed(t, group, signers), want) {
			t.Fatal("resharing changed the key or its signatures")
		}
	})
}

func TestEveryKeeperCanBeReplacedAfterItIsGone(t *testing.T) {
	testmode.Full(t)
	c := ceremonyOf(five, Group{})
	group, shares := finishAll(t, c, generateAll(t, c))
	first := signed(t, group, shares)
	for gone := range uint64(5) {
		c = ceremonyOf([]uint64{gone + 2, gone + 3, gone + 4, gone + 5, gone + 6}, group)
		group, shares = finishAll(t, c, reshareAll(t, c, shares[1:], byte(gone)))
		noError(t, Verify(group.Key(), message, first))
	}
	if !bytes.Equal(signed(t, group, shares[2:]), first) {
		t.Fatal("keepers 8 to 10 sign differently from keepers 1 to 3")
	}
}

func TestOldSharesDoNotMixWithNew(t *testing.T) {
	old, oldShares := dealt(t, five, 1)
	c := ceremonyOf(five, old)
	group, shares := finishAll(t, c, reshareAll(t, c, oldShares, 4))
	_, err := group.Combine(message, partialsOf([]Share{oldShares[0], shares[1], shares[2]}))
	if !errors.Is(err, ErrTooFewPartials) || group.Holds(oldShares[0]) {
		t.Fatalf("an old share still counts: %v", err)
	}
}

func TestCeremonyWaitsForEnoughDealers(t *testing.T) {
	old, shares := dealt(t, five, 1)
	generation, resharing := ceremonyOf(five, Group{}), ceremonyOf(five, old)
	_, err := generation.Group(generateAll(t, generation)[1:])
	wantError(t, err, "need 5, have those of keepers [2 3 4 5]")
	_, _, err = resharing.Finish(1, identityOf(1), reshareAll(t, resharing, []Share{shares[0], shares[1], shares[0]}, 4))
	if !errors.Is(err, ErrTooFewDeals) {
		t.Fatalf("two deals from one keeper: got %v, want ErrTooFewDeals", err)
	}
}

func TestRestartedDealerAndLateDealsChangeNothing(t *testing.T) {
	old, shares := dealt(t, five, 1)
	c := ceremonyOf(five, old)
	deals := reshareAll(t, c, shares, 4)
	_, want := finishAll(t, c, deals[:3])

	stored, err := json.Marshal(c)
	noError(t, err)
	var restarted Ceremony
	noError(t, json.Unmarshal(stored, &restarted))
	again := reshareAll(t, restarted, shares[:1], 5)
	if _, got := finishAll(t, restarted, slices.Concat(deals[:1], again, deals[1:])); !slices.Equal(got, want) {
		t.Fatal("shares changed")
	}
}

func TestConfirmationExposesAKeeperWithOtherDeals(t *testing.T) {
	old, shares := dealt(t, five, 1)
	c := ceremonyOf(five, old)
	deals := reshareAll(t, c, shares, 4)
	group, err := c.Group(deals)
	noError(t, err)
	own, share, err := c.Finish(2, identityOf(2), deals[1:])
	noError(t, err)
	wantError(t, group.CheckConfirmation(2, own.Confirm(share)), "not for this group")
	wantError(t, group.CheckConfirmation(2, group.Confirm(share)), "not for this group")
	wantError(t, own.CheckConfirmation(3, own.Confirm(share)), "not for this group")
}

// oneDealOfEachKind returns a key generation and a resharing, with a deal of each.
func oneDealOfEachKind(t fataler) ([]Ceremony, [][]byte) {
	old, shares := dealt(t, five, 1)
	generation, resharing := ceremonyOf(five[:2], Group{}), ceremonyOf(five[:2], old)
	return []Ceremony{generation, resharing}, [][]byte{generateAll(t, generation)[0], reshareAll(t, resharing, shares[:1], 4)[0]}
}

func TestEveryByteOfADealIsChecked(t *testing.T) {
	testmode.Full(t)
	ceremonies, deals := oneDealOfEachKind(t)
	for kind, c := range ceremonies {
		if dealer, err := c.Check(deals[kind]); dealer != 1 || err != nil {
			t.Fatalf("got dealer %d, %v", dealer, err)
		}
		for i := range deals[kind] {
			damaged := slices.Clone(deals[kind])
			damaged[i] ^= 1 << (i % 8)
			if _, err := c.Check(damaged); err == nil {
				t.Fatalf("deal of kind %d accepted with byte %d changed", kind, i)
			}
		}
	}
}

func TestDealIsBoundToItsCeremony(t *testing.T) {
	old, _ := dealt(t, five, 1)
	deal := generateAll(t, ceremonyOf(five, Group{}))[0]
	for name, change := range map[string]func(*Ceremony){
		"context":   func(c *Ceremony) { c.Context = nil },
		"keepers":   func(c *Ceremony) { delete(c.Keepers, 5) },
		"identity":  func(c *Ceremony) { c.Keepers[5] = identityOf(6).Public() },
		"old group": func(c *Ceremony) { c.Old = old },
	} {
		t.Run(name, func(t *testing.T) {
			c := ceremonyOf(five, Group{})
			change(&c)
			_, err := c.Check(deal)
			wantError(t, err, "another ceremony")
		})
	}
}

// forge returns a well-formed deal of a random secret in the name of dealer.
func forge(t *testing.T, c Ceremony, dealer uint64, signer Identity) []byte {
	terms, err := c.terms()
	noError(t, err)
	p, err := randomPolynomial(terms.threshold(), seeded(9))
	noError(t, err)
	deal, err := terms.writeDeal(dealer, p, signer.signingKey())
	noError(t, err)
	return deal
}

func TestOutsiderCannotDeal(t *testing.T) {
	ceremonies, _ := oneDealOfEachKind(t)
	for _, c := range ceremonies {
		for _, dealer := range []uint64{0, 1, 6} {
			_, err := c.Check(forge(t, c, dealer, identityOf(6)))
			wantError(t, err, "not signed by keeper")
		}
	}
}

func TestDealerMustKnowTheSecretItCommitsTo(t *testing.T) {
	c := ceremonyOf(five, Group{})
	deals := generateAll(t, c)
	deal, end := deals[0], len(deals[0])-ed25519.SignatureSize
	copy(deal[dealHeaderSize:][:KeySize], deals[1][dealHeaderSize:])
	copy(deal[end:], ed25519.Sign(identityOf(1).signingKey(), dealDigest(deal[:end-SignatureSize])))
	_, err := c.Check(deal)
	wantError(t, err, "not signed by keeper 1")
}

func TestPieceOpensOnlyForItsKeeperAndCommitments(t *testing.T) {
	c := ceremonyOf(five, Group{})
	terms, err := c.terms()
	noError(t, err)
	deals, err := terms.count(generateAll(t, c))
	noError(t, err)
	_, err = terms.openPiece(deals[0], 2, identityOf(3))
	wantError(t, err, "decrypt")

	copied := deals[1]
	copied.pieces = deals[0].pieces
	_, err = terms.openPiece(copied, 2, identityOf(2))
	wantError(t, err, "decrypt")

	deals[0].commits = deals[1].commits
	_, err = terms.openPiece(deals[0], 2, identityOf(2))
	wantError(t, err, "does not match the commitments")
}

func TestCeremonyRefusesMistakes(t *testing.T) {
	old, shares := dealt(t, five, 1)
	_, strangers := dealt(t, five, 2)
	generation, resharing := ceremonyOf(five, Group{}), ceremonyOf(five, old)

	_, err := generation.Generate(1, identityOf(2), seeded(1))
	wantError(t, err, "does not list this identity as keeper 1")
	_, _, err = generation.Finish(6, identityOf(6), nil)
	wantError(t, err, "does not list this identity as keeper 6")
	_, err = resharing.Generate(1, identityOf(1), seeded(1))
	wantError(t, err, "reshares a key")
	_, err = generation.Reshare(shares[0], seeded(1))
	wantError(t, err, "not from the group")
	_, err = resharing.Reshare(strangers[0], seeded(1))
	wantError(t, err, "not from the group")
	_, err = generation.Group([][]byte{nil})
	wantError(t, err, "deal 1 of 1: not a deal")

	public := identityOf(1).Public()
	for want, c := range map[string]Ceremony{
		"got 0 keepers": {},
		"start at 1":    {Keepers: map[uint64][]byte{0: public}},
		"has 63 bytes":  {Keepers: map[uint64][]byte{1: public[1:]}},
		"same identity": {Keepers: map[uint64][]byte{1: public, 2: public}},
		"old group":     {Keepers: generation.Keepers, Old: Group{Commits: [][]byte{public}}},
	} {
		_, err := c.Group(nil)
		wantError(t, err, want)
	}
}

func FuzzDealCannotBeAltered(f *testing.F) {
	ceremonies, deals := oneDealOfEachKind(f)
	f.Add([]byte{}, uint16(0))
	f.Add(make([]byte, 300), uint16(0))
	f.Add(append(make([]byte, dealHeaderSize), 0x20), uint16(0))
	f.Add([]byte{}, uint16(100))
	// Encryption makes the deals differ in every process, so the input is a
	// change to a deal rather than a deal.
	f.Fuzz(func(t *testing.T, mask []byte, trim uint16) {
		for kind, c := range ceremonies {
			data := make([]byte, max(len(deals[kind]), len(mask)))
			copy(data, deals[kind])
			for i, bits := range mask {
				data[i] ^= bits
			}
			data = data[:max(0, len(data)-int(trim))]
			if _, err := c.Check(data); (err == nil) != bytes.Equal(data, deals[kind]) {
				t.Fatalf("deal %x: %v", data, err)
			}
		}
	})
}

func BenchmarkCeremony(b *testing.B) {
	old, shares := dealt(b, five, 1)
	for name, c := range map[string]Ceremony{"generation": ceremonyOf(five, Group{}), "resharing": ceremonyOf(five, old)} {
		b.Run(name, func(b *testing.B) {
			var deals [][]byte
			if c.Old.Threshold() == 0 {
				deals = generateAll(b, c)
			} else {
				deals = reshareAll(b, c, shares, 4)
			}
			for b.Loop() {
				_, _, err := c.Finish(1, identityOf(1), deals)
				noError(b, err)
			}
			b.ReportMetric(float64(len(deals[0])), "deal-bytes")
		})
	}
}

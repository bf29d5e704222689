package beacon

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"kestrelgrid.example/assay/internal/support/canon"
)

// ErrTooFewDeals means that a ceremony needs deals from more keepers.
var ErrTooFewDeals = errors.New("too few deals")

// Ceremony describes one distributed key generation or resharing. It is
// public, and everyone who takes part must hold the same one.
//
//  1. Each dealer publishes a deal, from [Ceremony.Generate] or
//     [Ceremony.Reshare]. Deals are signed and encrypted, so any channel will do.
//  2. Each keeper passes the same list of deals to [Ceremony.Finish], stores
//     its share and publishes [Group.Confirm].
//  3. Whoever puts the group to use gets it from [Ceremony.Group] and checks
//     the confirmations. Only then may old shares be destroyed.
//
// No step keeps state, so a process can stop between steps or repeat one. Of
// two deals from one keeper the first in the list stands, and once a list is
// long enough, adding to it changes nothing.
type Ceremony struct {
	// Context sets this ceremony apart from others with the same keepers: for
	// example the network's name and a count of changes.
	Context []byte
	// Keepers holds, by ID, the [Identity.Public] of each keeper that is to
	// get a share.
	Keepers map[uint64][]byte
	// Old is the group to reshare. If it is empty, a new key is generated.
	Old Group
}

// Generate returns a keeper's deal towards a new key. Every keeper must deal.
func (c Ceremony) Generate(id uint64, identity Identity, rand io.Reader) ([]byte, error) {
	t, err := c.terms()
	if err != nil {
		return nil, err
	}
	if t.resharing() {
		return nil, errors.New("this ceremony reshares a key and cannot generate one")
	}
	if err := t.checkKeeper(id, identity); err != nil {
		return nil, err
	}
	p, err := randomPolynomial(t.threshold(), rand)
	if err != nil {
		return nil, err
	}
	return t.writeDeal(id, p, identity.signingKey())
}

// Reshare returns the deal of an old share's holder, who need not be among the
// new keepers. The old group's threshold of holders must deal.
func (c Ceremony) Reshare(old Share, rand io.Reader) ([]byte, error) {
	t, err := c.terms()
	if err != nil {
		return nil, err
	}
	if !t.resharing() || !t.old.holds(old) {
		return nil, fmt.Errorf("the %v is not from the group that this ceremony reshares", old)
	}
	p, err := randomPolynomial(t.threshold(), rand)
	if err != nil {
		return nil, err
	}
	p[0] = old.secret
	return t.writeDeal(old.Index, p, nil)
}

// Check makes every check of a deal that needs no secret, and returns the
// dealer's ID.
func (c Ceremony) Check(deal []byte) (dealer uint64, err error) {
	t, err := c.terms()
	if err != nil {
		return 0, err
	}
	d, err := t.readDeal(deal)
	return d.dealer, err
}

// Group returns the group that a list of deals makes, or [ErrTooFewDeals].
func (c Ceremony) Group(deals [][]byte) (Group, error) {
	t, err := c.terms()
	if err != nil {
		return Group{}, err
	}
	counted, err := t.count(deals)
	if err != nil {
		return Group{}, err
	}
	return t.sumCommits(counted).group(), nil
}

// Finish returns the group that a list of deals makes and keeper id's share
// of it, or [ErrTooFewDeals]. A piece that is bad is taken from its [Ceremony.Escrow].
func (c Ceremony) Finish(id uint64, identity Identity, deals [][]byte, escrows ...[]byte) (Group, Share, error) {
	t, err := c.terms()
	if err != nil {
		return Group{}, Share{}, err
	}
	if err := t.checkKeeper(id, identity); err != nil {
		return Group{}, Share{}, err
	}
	counted, err := t.count(deals)
	if err != nil {
		return Group{}, Share{}, err
	}
	share := Share{Index: id}
	for _, d := range counted {
		piece, err := t.openPiece(d, id, identity)
		if err != nil {
			var ok bool
			if piece, ok = (place{t, d, id}).openEscrow(identity, escrows); !ok {
				return Group{}, Share{}, fmt.Errorf("deal from keeper %d: %w", d.dealer, err)
			}
		}
		weight := t.weight(d, counted)
		share.secret.Add(&share.secret, piece.Mul(&piece, &weight))
	}
	return t.sumCommits(counted).group(), share, nil
}

// terms is a ceremony that has been checked and decoded.
type terms struct {
	id      []byte // hash of the whole ceremony, to which every deal is bound
	ids     []uint64
	keepers map[uint64][]byte
	old     publicPolynomial
}

func (c Ceremony) terms() (t terms, err error) {
	t = terms{ids: slices.Sorted(maps.Keys(c.Keepers)), keepers: c.Keepers}
	if err := checkIDs(t.ids); err != nil {
		return terms{}, err
	}
	if len(c.Old.Commits) > 0 {
		if t.old, err = c.Old.decode(); err != nil {
			return terms{}, fmt.Errorf("old group: %w", err)
		}
	}
	frame := canon.New("ceremony").Bytes(c.Context).Bytes(c.Old.Hash()).Uint(uint64(len(t.ids)))
	holder := make(map[string]uint64, len(t.ids))
	for _, id := range t.ids {
		public := c.Keepers[id]
		if len(public) != PublicIdentitySize {
			return terms{}, fmt.Errorf("keeper %d's public identity has %d bytes, want %d", id, len(public), PublicIdentitySize)
		}
		// One machine with two shares would count twice towards the majority.
		if other, taken := holder[string(public)]; taken {
			return terms{}, fmt.Errorf("keepers %d and %d have the same identity", other, id)
		}
		holder[string(public)] = id
		frame = frame.Uint(id).Bytes(public)
	}
	t.id = frame.Sum()
	return t, nil
}

func (t terms) resharing() bool { return len(t.old) > 0 }

func (t terms) threshold() int { return majority(len(t.ids)) }

func (t terms) checkKeeper(id uint64, identity Identity) error {
	if !bytes.Equal(t.keepers[id], identity.Public()) {
		return fmt.Errorf("the ceremony does not list this identity as keeper %d", id)
	}
	return nil
}

// count returns the deals that count: the first from each dealer, until there
// are enough.
func (t terms) count(deals [][]byte) ([]deal, error) {
	need := len(t.ids)
	if t.resharing() {
		need = len(t.old)
	}
	var counted []deal
	for i, data := range deals {
		d, err := t.readDeal(data)
		if err != nil {
			return nil, fmt.Errorf("deal %d of %d: %w", i+1, len(deals), err)
		}
		if !slices.Contains(dealers(counted), d.dealer) {
			counted = append(counted, d)
		}
		if len(counted) == need {
			return counted, nil
		}
	}
	return nil, fmt.Errorf("%w: need %d, have those of keepers %v", ErrTooFewDeals, need, dealers(counted))
}

// weight returns the factor of a deal in the sum that makes the new shares. A
// new key is the plain sum of the dealers' secrets; an old key is the
// interpolation of their shares.
func (t terms) weight(d deal, counted []deal) fr.Element {
	if !t.resharing() {
		return fr.One()
	}
	return lagrange(d.dealer, dealers(counted))
}

func (t terms) sumCommits(counted []deal) publicPolynomial {
	sum := make(publicPolynomial, t.threshold())
	for _, d := range counted {
		weight := integer(t.weight(d, counted))
		for i, commit := range d.commits {
			sum[i].Add(&sum[i], commit.ScalarMultiplication(&commit, weight))
		}
	}
	return sum
}

func dealers(deals []deal) []uint64 {
	ids := make([]uint64, len(deals))
	for i, d := range deals {
		ids[i] = d.dealer
	}
	return ids
}

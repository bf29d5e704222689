package rules2

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"kestrelgrid.example/assay/internal/support/canon"
)

// openPlaceDivisor is the part of all places that goes by score alone, so that
// known hosts cannot shut others out by splitting their work into many claims.
const openPlaceDivisor = 16

// admitClaims returns the claims that get a place in the snapshot, each list in order of key.
func (l *Ledger) admitClaims() (known, newcomers []*claim) {
	e := l.epoch
	if places := int(e.params().GetMaxClaims()); len(e.claims) > places {
		l.displace(places)
	}
	for _, key := range slices.SortedFunc(maps.Keys(e.claims), compareKeys) {
		if l.bank.byKey[key].known(e.Number()) {
			known = append(known, e.claims[key])
		} else {
			newcomers = append(newcomers, e.claims[key])
		}
	}
	return known, newcomers
}

// bidder is a claim in the contest for places.
type bidder struct {
	*account
	score uint64
	lot   []byte
}

// byScore puts the largest bonds first. Ties go by lot, so that neither speed nor choice of key wins.
func byScore(a, b bidder) int {
	return cmp.Or(cmp.Compare(b.score, a.score), bytes.Compare(a.lot, b.lot))
}

// displace refunds the claims that get no place. Known hosts are ranked by
// weight: a score is still unproven, so fakes could push weight out of the table.
func (l *Ledger) displace(places int) {
	e := l.epoch
	var known, rest []bidder
	for key, c := range e.claims {
		b := bidder{l.bank.byKey[key], c.score, canon.New("lot").Bytes(e.summary.GetChallenge()).Bytes(key[:]).Sum()}
		if b.known(e.Number()) {
			known = append(known, b)
		} else {
			rest = append(rest, b)
		}
	}
	slices.SortFunc(known, func(a, b bidder) int { return cmp.Or(cmp.Compare(b.weight, a.weight), byScore(a, b)) })
	kept := min(len(known), places-places/openPlaceDivisor)
	rest = append(rest, known[kept:]...)
	slices.SortFunc(rest, byScore)
	for _, b := range rest[places-kept:] {
		b.stake(0)
		delete(e.claims, b.key)
		e.counts().Displaced++
	}
}

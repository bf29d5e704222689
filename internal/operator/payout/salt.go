package payout

import (
	"bytes"
	"context"
	"encoding/hex"
	"slices"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/support/canon"
)

// A salt is the list_hash of a payout's debit, so the record alone gives the payments' IDs again, should the folder be lost.
// It is saltMark, the start of the ID of the network for which the payout was planned, and a lineage,
// which is the start of the ID of the first network in a line of refoundings.
// Those of format 2 are just the network's ID.
type salt []byte

const (
	saltMark                   = "pay3"
	networkBytes, lineageBytes = 12, 16
	// idBytes fits the many banks that take IDs of up to 35 characters.
	idBytes = 16
)

func newSalt(network, lineage []byte) salt {
	return slices.Concat([]byte(saltMark), network[:networkBytes], lineage[:lineageBytes])
}

func (s salt) hasLineage() bool {
	return len(s) == len(saltMark)+networkBytes+lineageBytes && bytes.HasPrefix(s, []byte(saltMark))
}

// isFor reports whether a payout is known to have been planned for a network.
func (s salt) isFor(network []byte) bool {
	return bytes.Equal(s, network) || s.hasLineage() && bytes.HasPrefix(s[len(saltMark):], network[:networkBytes])
}

// paymentID needs only the row's account if the salt has a lineage, so the bank can be asked about a payout that nothing else remembers.
func (s salt) paymentID(number uint64, row csvfile.Amount) string {
	id := canon.New("payment").Text(numberedID(number)).Bytes(row.Key)
	switch {
	case s.hasLineage():
		id = id.Bytes(s[len(s)-lineageBytes:])
	case s == nil:
		id = id.Uint(row.Amount).Text(row.Address)
	default:
		id = id.Uint(row.Amount).Text(row.Address).Bytes(s)
	}
	return hex.EncodeToString(id.Sum()[:idBytes])
}

// lineages returns all under which a lost payout can have been made. New payouts have the first, which never changes.
// Earlier releases took the first address key, or else the first payout's hash.
func (r *run) lineages(ctx context.Context) ([][]byte, error) {
	origin, err := r.Payer.FirstNetwork(ctx)
	if err != nil {
		return nil, err
	}
	all := [][]byte{origin}
	keys, err := r.Payer.Client.AddressKeys(ctx)
	if err != nil {
		return nil, err
	}
	if len(keys) > 0 {
		all = append(all, canon.New("lineage").Bytes(keys[0].GetKey()).Sum())
	}
	first, err := r.Payer.PastDebit(ctx, numberedID(1))
	if first != nil {
		all = append(all, first.GetContentHash())
	}
	return all, err
}

// nextSalt returns that of a new payout.
func (r *run) nextSalt(ctx context.Context) (salt, error) {
	origin, err := r.Payer.FirstNetwork(ctx)
	return newSalt(r.networkID, origin), err
}

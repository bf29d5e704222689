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
// It is saltMark, the start of the ID of the network for which the payout was planned, and a lineage.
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

// lineage returns what this network shares with those that it was founded from or will found, and with no other.
// That is its first address key, or else its first payout's hash. It is nil if it has neither yet.
func (r *run) lineage(ctx context.Context) ([]byte, error) {
	keys, err := r.Payer.Client.AddressKeys(ctx)
	if err != nil {
		return nil, err
	}
	if len(keys) > 0 {
		return canon.New("lineage").Bytes(keys[0].GetKey()).Sum(), nil
	}
	first, err := r.Payer.PastDebit(ctx, numberedID(1))
	return first.GetContentHash(), err
}

// nextSalt returns that of a new payout.
func (r *run) nextSalt(ctx context.Context) (salt, error) {
	lineage, err := r.lineage(ctx)
	if lineage == nil {
		lineage = r.networkID
	}
	return newSalt(r.networkID, lineage), err
}

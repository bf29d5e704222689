package epochs

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/proofs"
)

// A Census checks an epoch's openings and proofs against its stored record, which it unpacks once for both. It is safe for concurrent use.
type Census struct {
	stored
	mu    sync.Mutex
	taken *tally
	fault error
}

// tally is what a record says of its openings.
type tally struct {
	proofs []proofs.Digest
	whole  uint64
}

// Census returns one that has read nothing yet. It must not outlast the record's file.
func (s *Store) Census(number uint64) *Census {
	return &Census{stored: stored{store: s, number: number}}
}

// CheckOf returns the check of the openings or of the proofs.
func (c *Census) CheckOf(part archive.Part) archive.Check {
	if part == archive.Proofs {
		return c.checkProofs
	}
	return c.checkOpenings
}

// take tries again after a failure.
func (c *Census) take() (*tally, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.taken == nil {
		c.taken, c.fault = c.tallyOpenings()
	}
	return c.taken, c.fault
}

// Fault returns why the last check could not read the record, or nil. No copy of the openings or proofs is to blame for that.
func (c *Census) Fault() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.fault
}

func (e stored) tallyOpenings() (*tally, error) {
	all := new(tally)
	for entry, err := range e.skim() {
		if err != nil {
			return nil, err
		}
		all.proofs = append(all.proofs, ProofsOf(entry, e.number)...)
		for range wholeOpenings(entry) {
			all.whole++
		}
	}
	all.proofs = proofs.Sorted(all.proofs)
	return all, nil
}

func (c *Census) checkProofs(table *archive.Table) error {
	named, err := c.take()
	if err != nil {
		return err
	}
	var held []proofs.Digest
	for r, err := range table.Scan(nil) {
		if err != nil {
			return err
		}
		digest := sha256.Sum256(r.Value)
		if !bytes.Equal(digest[:], r.Key) {
			return c.damaged(archive.Proofs, errors.New("a proof does not have its digest"))
		}
		held = append(held, digest)
	}
	if !slices.Equal(held, named.proofs) {
		return c.ofAnotherHistory(archive.Proofs)
	}
	return nil
}

func (c *Census) checkOpenings(table *archive.Table) error {
	named, err := c.take()
	if err == nil && named.whole != table.Len() {
		return c.ofAnotherHistory(archive.Openings)
	}
	return err
}

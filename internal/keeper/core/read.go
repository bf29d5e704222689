package core

import (
	"sort"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Epoch reads an epoch, open or settled. Number 0 is the open one, and a later
// one is refused with REASON_NOT_SEALED.
func (c *Core) Epoch(number uint64) (epochs.Epoch, error) {
	if epoch, err := c.inMemory(number); epoch != nil || err != nil {
		return epoch, err
	}
	return c.store.Epoch(number)
}

// inMemory returns nil for an epoch that is in the archive.
func (c *Core) inMemory(number uint64) (epochs.Epoch, error) {
	if open := c.View().Number(); number > open {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_SEALED, "epoch %d has not begun, so it is not sealed; the open epoch is %d", number, open)
	}
	if record := c.InMemory(number); record != nil {
		return epochs.InMemory(record), nil
	}
	return nil, nil
}

// InMemory returns the open epoch, also for number 0, or a settled one that is not archived yet. For any other it returns nil.
func (c *Core) InMemory(number uint64) ledger.Record {
	s := c.state.Load()
	if number == 0 || number == s.view.Number() {
		return s.view
	}
	for _, settled := range s.settled {
		if settled.Number() == number {
			return settled
		}
	}
	return nil
}

// InBucket reports whether reading an epoch needs the bucket.
func (c *Core) InBucket(number uint64) bool {
	return c.InMemory(number) == nil && c.store.Moved(number)
}

// LoggedBallot returns what a settled epoch knows of the ballot with a hash, or nil if it has none.
func (c *Core) LoggedBallot(number uint64, hash [32]byte) (court.LoggedBallot, error) {
	if view, ok := c.InMemory(number).(ledger.Details); ok {
		return view.LoggedBallot(hash), nil
	}
	if number > c.Archived() {
		return nil, nil
	}
	return c.store.LoggedBallot(number, hash)
}

// Store returns the archived epochs.
func (c *Core) Store() *epochs.Store { return c.store }

// Archived returns the last epoch in the archive.
func (c *Core) Archived() uint64 { return c.Position().Archived }

// Position is how far a keeper has come.
type Position struct {
	// Open is the open epoch, and Archived the last one in the archive.
	Open, Archived uint64
	// FirstFact is the seq of the open epoch's first fact, and Facts the number of all facts.
	FirstFact, Facts uint64
}

// Position returns how far this keeper has come.
func (c *Core) Position() Position {
	s := c.state.Load()
	open := s.view
	first := open.Before().GetFactCount()
	return Position{
		Open: open.Number(), Archived: open.Number() - 1 - uint64(len(s.settled)),
		FirstFact: first, Facts: first + uint64(len(open.Facts())),
	}
}

// Facts returns up to limit facts of one epoch, the first of which has the
// given seq, or none if this keeper has not come that far.
func (c *Core) Facts(from uint64, limit int) ([]*pb.Fact, error) {
	number, err := c.EpochOfFact(from)
	if err != nil {
		return nil, err
	}
	epoch, err := c.Epoch(number)
	if err != nil {
		return nil, err
	}
	return epoch.Facts(from, limit)
}

// EpochOfFact returns the epoch that has a fact, or the open one if it has not been made.
func (c *Core) EpochOfFact(seq uint64) (number uint64, failure error) {
	at := c.Position()
	if seq >= at.FirstFact {
		return at.Open, nil
	}
	// Index i stands for epoch i + 1, so the first that starts later is also the answer's number.
	// One that cannot be read counts as earlier, since a refill brings the oldest last. Only the answer itself must be read.
	later := sort.Search(int(at.Open), func(i int) bool {
		first, err := c.firstFact(uint64(i + 1))
		startsLater := err == nil && first > seq
		if !startsLater {
			failure = err
		}
		return startsLater
	})
	return uint64(later), failure
}

func (c *Core) firstFact(number uint64) (uint64, error) {
	epoch, err := c.inMemory(number)
	if err != nil {
		return 0, err
	} else if epoch == nil {
		return c.store.FirstFact(number)
	}
	return epoch.Summary().GetFirstFact(), nil
}

// Export sends all that is needed to recompute an epoch up to Position.Archived.
// The items are the same on every keeper.
func (c *Core) Export(number uint64, withOpenings bool, send func(*pb.ExportResponse) error) error {
	return c.store.Export(c.config.Network, number, withOpenings, send)
}

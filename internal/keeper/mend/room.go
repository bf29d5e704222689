package mend

import (
	"context"
	"iter"

	"golang.org/x/sync/semaphore"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A check holds what about six steps of reading a copy have taken.
const (
	// A step may take one part in sharedParts of the memory, or one in aloneParts while no other copy of that donor's does.
	sharedParts, aloneParts = 256, 10
	// memoryARow is enough for a checkpoint's account or order, or for a claim. So no limit keeps a keeper from files of its own network's size.
	memoryARow = 1 << 10
)

// roomsFor yields the rooms in which a donor's copy is checked. Each donor has its own turns, so that a faulty one holds up no other.
func (m *Mender) roomsFor(ctx context.Context, from *donors, donor uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if !yield(m.Memory / sharedParts) {
			return
		}
		stored, _ := m.turns.LoadOrStore(donor, semaphore.NewWeighted(1))
		if turn := stored.(*semaphore.Weighted); turn.Acquire(ctx, 1) == nil {
			defer turn.Release(1)
			yield(max(m.Memory/aloneParts, memoryOf(from.snapshot), memoryOf(m.Core.LastArchived())))
		}
	}
}

func memoryOf(c *pb.Checkpoint) uint64 {
	return memoryARow * uint64(len(c.GetAccounts())+len(c.GetOrders())+len(c.GetCutoffs()))
}

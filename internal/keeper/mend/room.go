package mend

import (
	"context"
	"iter"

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
		if turn := turnsIn(&m.turns, donor, 1); turn.Acquire(ctx, 1) == nil {
			defer turn.Release(1)
			yield(max(m.Memory/aloneParts, memoryOf(from.snapshot), memoryOf(m.Core.LastArchived())))
		}
	}
}

func memoryOf(c *pb.Checkpoint) uint64 {
	return memoryARow * uint64(len(c.GetAccounts())+len(c.GetOrders())+len(c.GetCutoffs()))
}

package keeper_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// loggedBytes returns the size of the leader's log, once all that the faulty keeper has proposed is in it or dropped.
func (f *oneFaulty) loggedBytes() (size int) {
	// A proposal of this size takes the same way as the larger ones before it.
	last := f.batch(rulingCommand(&pb.Ruling{Keeper: f.id, Clean: make([]byte, 200<<10)}))
	f.propose(last)
	f.Until("the last proposal is logged", func() (logged bool) {
		stored, _ := f.runners.Load(f.Leader().GetKeeper())
		runner := stored.(*replica.Runner)
		size = 0
		for entry, err := range runner.Entries(0, runner.Status().Applied) {
			size += len(get(entry, err).Data)
			logged = logged || slices.Equal(entry.Data, last)
		}
		return logged
	})
	return size
}

func TestOneFaultyKeepersBatchOfEmptyOrdersEntersNoLog(t *testing.T) {
	f := newOneFaulty(t)
	heavy := f.batch(slices.Repeat([]*pb.Command{{Kind: &pb.Command_Order{Order: new(pb.Order)}}}, 1<<18)...)
	f.propose(heavy)
	// It offers that batch again and again, and the others settle an epoch meanwhile.
	f.Ignore(f.id)
	f.RunTo(2, pb.Phase_PHASE_WORK)
	for id := uint64(1); id <= 5; id++ {
		if named := f.Answer(id).GetSignedUnsoundBatch(); len(named) > 0 {
			t.Errorf("keeper %d has decoded the batch of %v", id, named)
		}
	}
}

func TestKnownIssueOneKeeperFillsDisks(t *testing.T) {
	f := newOneFaulty(t)
	const batches, batchBytes = 8, 1 << 20
	for i := range uint32(batches) {
		f.propose(f.batch(rulingCommand(&pb.Ruling{Keeper: f.id, Claim: i, Clean: make([]byte, batchBytes)})))
	}
	size := f.loggedBytes()
	knownbug.WantByChance(t, size < batches*batchBytes, "the log took %d bytes of one keeper's malformed rulings", size)
}

package keeper_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// loggedBytes returns the size of the leader's log, once all that the faulty keeper has proposed is in it or dropped.
func (f *oneFaulty) loggedBytes(round uint32) (size int) {
	// A proposal of this size takes the same way as the larger ones before it.
	last := f.batch(rulingCommand(&pb.Ruling{Keeper: f.id, Claim: round, Clean: make([]byte, 8<<10)}))
	f.propose(last)
	f.Until("the last proposal is logged", func() (logged bool) {
		stored, _ := f.runners.Load(f.Leader().GetKeeper())
		runner := stored.(keeper.Replica)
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
	testmode.Full(t)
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

// watchHeap keeps the most by which the process's heap has grown, until ctx ends.
func watchHeap(ctx context.Context) *atomic.Int64 {
	size := func() int64 {
		sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	runtime.GC()
	first, growth := size(), new(atomic.Int64)
	go func() {
		for wake.Sleep(ctx, time.Millisecond, nil) {
			growth.Store(max(growth.Load(), size()-first))
		}
	}()
	return growth
}

// It runs alone, since it watches the whole process. One such batch takes over 1 GB once decoded.
func TestOneFaultyKeepersLargestEntriesAreRefusedWithinMemory(t *testing.T) {
	testmode.Full(t)
	const entries, mostBytes = 8, 1 << 30
	f := startOneFaulty(t)
	leader := f.Leader().GetKeeper()
	order := get(proto.Marshal(&pb.Batch{Commands: []*pb.Command{{Kind: &pb.Command_Order{Order: new(pb.Order)}}}}))
	growth := watchHeap(t.Context())
	for nonce := range uint64(entries) {
		head := get(proto.Marshal(&pb.Batch{Version: protocol.Version, Keeper: f.id, Nonce: nonce}))
		unsigned := slices.Concat(head, bytes.Repeat(order, (consensus.MaxProposal-len(head))/len(order)))
		wanted := refusal{leader, sha256.Sum256(unsigned)}
		f.push(unsigned)
		f.Until("the leader has refused it", func() bool {
			_, refused := f.refused.Load(wanted)
			return refused
		})
	}
	credit := []*pb.Transfer{{Host: f.Hosts[0].Public(), Credit: 1}}
	get(f.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: f.Operator.Order(&pb.Order{Id: "after", Epoch: 1, Transfers: credit})}))
	f.RunTo(2, pb.Phase_PHASE_WORK)
	if took := growth.Load(); took > mostBytes {
		t.Errorf("five keepers together took %d MB", took>>20)
	}
	t.Log("the heap grew by", growth.Load()>>20, "MB")
	for id := uint64(1); id <= 5; id++ {
		if f.Ended(id) {
			t.Errorf("keeper %d halted: %v", id, f.Halt(id))
		}
	}
}

// It runs alone, since its entries starve the keepers of other tests.
// The ration is a follower's, and a leader has five. So a flood counts only until the faulty keeper's turn to lead, and one flood must end before that.
func TestOneFaultyKeepersRulingsStopAtItsRation(t *testing.T) {
	testmode.Full(t)
	const floods = 5
	for range floods {
		var isWhole bool
		passed := t.Run("flood", func(t *testing.T) { isWhole = floodAsFollower(t) })
		if isWhole || !passed {
			return
		}
	}
	t.Errorf("the faulty keeper's turn to lead came in each of %d floods", floods)
}

// floodAsFollower has the last keeper in line propose more than its ration. It returns false if that keeper's turn to lead came first.
func floodAsFollower(t *testing.T) (isWhole bool) {
	// A smaller batch could go in a plea. Under the race detector, a larger one stalls the leader into an election.
	const batches, batchBytes, rationBytes, refillBytes = 39, 2 << 20, 64 << 20, 2 << 20
	const viewsToItsTurn = 4
	f := startOneFaulty(t)
	f.turns.Clear()
	f.id = (f.Leader().GetKeeper()-1+viewsToItsTurn)%5 + 1
	for i := range uint32(batches) {
		f.push(f.batch(rulingCommand(&pb.Ruling{Keeper: f.id, Claim: i, Clean: make([]byte, batchBytes)})))
		size := f.loggedBytes(i)
		if _, hasCome := f.turns.Load(f.id); hasCome {
			t.Logf("its turn came at batch %d", i)
			return false
		}
		if size > rationBytes+refillBytes {
			t.Fatalf("the log took %d bytes of one keeper's malformed rulings", size)
		}
	}
	return true
}

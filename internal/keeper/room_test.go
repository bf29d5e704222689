package keeper_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// It measures the whole process, so it runs beside no other test.
func TestTheOperatorsTransfersWaitForTheNextEpochOnceTheyFillTheirMemory(t *testing.T) {
	testmode.Full(t)
	c := keepertest.New(t, keepertest.Options{Configure: func(_ uint64, config *keeper.Config) { config.Memory = serve.MinMemory }})
	rows := slices.Repeat([]*pb.Transfer{{Host: c.Hosts[0].Public(), Credit: 1}}, protocol.MaxTransfers)
	give := func(order *pb.Order) error {
		order.Epoch = c.Epoch().GetNumber()
		var err error
		// The server frees a call's memory just after it has answered, and may refuse the next until then.
		c.Until("the server has room for the call", func() bool {
			_, err = c.Client.At(1).PostOrder(t.Context(), &pb.PostOrderRequest{Order: c.Operator.Order(order)})
			return err == nil || !strings.Contains(err.Error(), "no room for more calls")
		})
		return err
	}
	credit := func(number int) error { return give(&pb.Order{Id: fmt.Sprint(number), Transfers: rows}) }

	const fewest, most = 100, 150
	taken, refusal, before := -1, error(nil), liveHeap()
	for refusal == nil && taken < most {
		taken++
		refusal = credit(taken)
	}
	if pb.ReasonOf(refusal) != pb.Reason_REASON_OVERLOADED || taken < fewest {
		t.Fatalf("after %d orders the answer is %v", taken, refusal)
	}
	// docs/limits.md gives the record, connections and samples 60% in all.
	if grown := liveHeap() - before; grown > serve.MinMemory/2 {
		t.Errorf("%d orders hold %d MiB of %d", taken, grown>>20, serve.MinMemory>>20)
	}
	if err := credit(0); err != nil {
		t.Errorf("a repeat gets %v", err)
	}
	if err := give(&pb.Order{Id: "rent", Leases: []*pb.Lease{{Host: c.Hosts[0].Public(), Epochs: 1}}}); pb.ReasonOf(err) != pb.Reason_REASON_OVERLOADED {
		t.Errorf("a lease gets %v", err)
	}
	if err := give(&pb.Order{Id: "revoke", PaymentsKey: []byte{}}); err != nil {
		t.Errorf("an order with no transfer gets %v", err)
	}
	c.Play()
	if err := credit(taken); err != nil {
		t.Errorf("in the next epoch the order gets %v", err)
	}
}

package epochs_test

import (
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// interloper is a lock that lets something happen each time before it is taken.
type interloper func()

func (i interloper) Lock() { i() }
func (interloper) Unlock() {}

func TestAHostIsReadAtOneMomentWhateverHappensBetweenLocks(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{256}, 4)})
	claimant := n.Hosts[0]
	claimant.Claim(256, 256)
	n.Seal()
	events := []func(){
		func() {}, func() {}, func() { claimant.Open() }, // the committee sits after the slots were located
		func() {}, func() {}, func() { n.Vote(n.Hosts[:2], protocol.FirstRound, n.Honest) },
		func() {}, func() { n.Vote(n.Hosts[2:], protocol.FirstRound, n.Honest) }, n.Rule,
	}
	e := epochs.InMemory(n.Open(), interloper(func() {
		events[0]()
		events = events[1:]
	}))
	var got *pb.HostRecord
	for len(events) > 0 {
		var err error
		if got, err = e.Host(claimant.Name); err != nil || !proto.Equal(got, claimant.In(n.Open())) || len(got.GetClaim().GetFirstVotes()) == 0 {
			t.Fatalf("read %v, %v; the ledger has %v", got, err, claimant.In(n.Open()))
		}
	}
	if got.GetClaim().GetVerdict().GetOutcome() != pb.Outcome_OUTCOME_PASSED {
		t.Errorf("the last read is %v", got)
	}
}

// The race detector checks here that locating slots reads nothing that Apply writes.
func TestHostsCanBeReadWhileVotesAreApplied(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{256}, 40)})
	for _, h := range n.Hosts {
		h.Claim(256, 256)
	}
	n.Seal()
	for _, h := range n.Hosts {
		h.Open()
	}
	var lock sync.RWMutex
	e := epochs.InMemory(n.Open(), lock.RLocker())
	var reader sync.WaitGroup
	reader.Go(func() {
		for silent := true; silent; {
			hosts, err := e.Hosts(nil, len(n.Hosts))
			if err != nil || len(hosts) != len(n.Hosts) {
				t.Errorf("read %d hosts, %v", len(hosts), err)
				return
			}
			silent = slices.ContainsFunc(hosts, func(h *pb.HostRecord) bool { return slices.Contains(h.GetClaim().GetFirstVotes(), protocol.SlotSilent) })
		}
	})
	for i := range n.Hosts {
		lock.Lock()
		n.Vote(n.Hosts[i:i+1], protocol.FirstRound, n.Honest)
		lock.Unlock()
	}
	reader.Wait()
}

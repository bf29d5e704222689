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

func TestAnEpochInMemoryRefusesWhatIsNotThere(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{256}, 4)})
	claimant := n.Hosts[0]
	claimant.Claim(256, 256)
	if _, err := epochs.InMemory(n.Open()).Host(claimant.Name); pb.ReasonOf(err) != pb.Reason_REASON_NOT_SEALED {
		t.Errorf("before the seal, a host gives %v", err)
	}
	n.Seal()
	e := epochs.InMemory(n.Open())
	if got, err := e.Host(claimant.Name); err != nil || !proto.Equal(got, claimant.In(n.Open())) {
		t.Errorf("read %v, %v", got, err)
	}
	_, noHost := e.Host("nobody")
	_, noClaim := e.Claimants([]uint32{0, 1})
	if pb.ReasonOf(noHost) != pb.Reason_REASON_NOT_FOUND || pb.ReasonOf(noClaim) != pb.Reason_REASON_NOT_FOUND {
		t.Errorf("an unknown host gives %v, and an unknown claim %v", noHost, noClaim)
	}
}

// The race detector checks here that a reader needs no lock.
func TestHostsCanBeReadWhileVotesAreApplied(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{256}, 40)})
	for _, h := range n.Hosts {
		h.Claim(256, 256)
	}
	n.Seal()
	for _, h := range n.Hosts {
		h.Open()
	}
	e := epochs.InMemory(n.Open())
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
		n.Vote(n.Hosts[i:i+1], protocol.FirstRound, n.Honest)
	}
	reader.Wait()
}

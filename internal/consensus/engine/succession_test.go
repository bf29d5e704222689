package engine

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/consensustest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// Keepers of version 6 would warn of each message.
func TestASuccessorIsSilentUntilRaftEndsAndKeepsItsConvictions(t *testing.T) {
	log, err := wal.Open(memdisk.New(), wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	roster := []uint64{1, 2, 3}
	bequest := consensus.Bequest{Whole: true, Voters: roster, Forkers: []uint64{3}}
	n, err := NewNode(NodeConfig{
		ID: 1, Members: roster, Keys: consensustest.Keys(1), Log: log, Clock: func() (int64, int64) { return 0, 0 },
		Bequest: func() consensus.Bequest { return bequest },
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, origin := range []*consensus.Origin{nil, {Index: 9, Roster: roster}} {
		bequest.Origin = origin
		for range second {
			n.Tick()
		}
		if out, err := n.Output(); err != nil || (len(out.Messages) > 0) != (origin != nil) || len(out.Writes) > 0 {
			t.Errorf("with the origin %v, it has %+v (%v)", origin, out, err)
		}
	}
	if faulty := n.Status().Faulty; !slices.Equal(faulty, bequest.Forkers) {
		t.Errorf("it names %v as faulty", faulty)
	}
}

package main

import (
	"testing"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestKeepersThatShareTheNetworkFileKeepALaterListOfRelays(t *testing.T) {
	c := keepertest.New(t, keepertest.Options{Keepers: 1})
	file := &networkFile{path: c.Layout.Network()}
	for generation := uint64(1); generation <= 20; generation++ {
		var writers errgroup.Group
		for range 3 {
			writers.Go(func() error { return file.update(c.Network, c.Genesis.GetRoster()) })
		}
		later := c.Operator.Relays(&pb.RelayList{Generation: generation})
		writers.Go(func() error { return (&operating{network: file}).storeRelays(c.AsOperator(), later) })
		noError(t, writers.Wait())

		stored, err := file.read()
		noError(t, err)
		if got := stored.GetRelays().GetGeneration(); got != generation {
			t.Fatalf("the file has list %d of the relays, want %d", got, generation)
		}
	}
}

func TestARelayThatSharesTheNetworkFileKeepsALaterRoster(t *testing.T) {
	c := keepertest.New(t, keepertest.Options{Keepers: 1})
	file := &networkFile{path: c.Layout.Network()}
	for _, step := range []struct{ told, want uint64 }{{3, 3}, {2, 3}, {4, 4}} {
		noError(t, file.advance(c.Network, &pb.Roster{Generation: step.told, Keepers: c.Network.GetKeepers()}))
		stored, err := file.read()
		noError(t, err)
		if got := stored.GetGeneration(); got != step.want {
			t.Errorf("told of roster %d, the file has %d, want %d", step.told, got, step.want)
		}
	}
}

package keeper_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/protocol"
)

func TestAFloodOfNewcomersOpensAfterKnownHostsHaveVerdicts(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Hosts: 4, Newcomers: 257})
	e, known := c.Seal(c.Hosts...), c.Hosts[:4]
	if !protocol.Flooded(e.GetSeal()) {
		t.Fatalf("%v is no flood", e.GetSeal())
	}
	opened, opening := make(chan error), c.Hosts[4].Opening(e)
	go func() {
		_, err := c.Client.PostOpening(t.Context(), opening)
		opened <- err
	}()
	c.Open(e, known...)
	c.Vote(e, known...)
	if err := <-opened; err != nil {
		t.Fatal(err)
	}
	if counts := c.Epoch().GetCounts(); counts.GetOpened() != 5 || counts.GetKnownVerdicts() != 4 {
		t.Errorf("when the newcomer's opening was answered, the counts were %v", counts)
	}
}

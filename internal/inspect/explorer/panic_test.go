package explorer

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAPanicSpoilsOnlyItsOwnPage(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.Play()
	s.x.mux.Handle("GET /planted", s.x.handler(func(*Explorer, context.Context, *http.Request) (page, error) { panic("planted") }))
	if shown := s.expect("/planted", http.StatusInternalServerError, "its log says where"); strings.Contains(shown, "goroutine") {
		t.Errorf("a viewer is shown the stack: %s", shown)
	}

	// Heads, surveys and censuses are read on goroutines of their own.
	sound := s.x.record.client
	settled, err := s.Client.GetEpoch(t.Context(), &pb.GetEpochRequest{Epoch: 1})
	s.must(settled, err)
	s.x.record.client = s.Client.Share(client.Options{Observe: func(client.Attempt) { panic("planted") }})
	s.expect("/epochs/2", http.StatusInternalServerError)
	s.Until("the census fails", func() bool {
		_, err := s.x.record.census(settled.GetEpoch())
		return err != nil
	})
	s.x.record.client = sound
	s.Until("the census is taken again", func() bool { return s.fetch("/epochs/1").Code == http.StatusOK })
}

func TestASecondCommitteeThatSatBeforeAnUpgradeIsDrawn(t *testing.T) {
	const size = 128
	e := &pb.Epoch{Rules: protocol.Version3, InheritedVotes: true, Params: ledgertest.Params(), Seal: &pb.Seal{Id: make([]byte, 32), Claims: 1, TotalWeight: 1000}}
	e.Params.EscalationSlots = size
	votes := make([]byte, size)
	votes[0] = protocol.SlotValid
	p := newPanel(e, &pb.ClaimRecord{SecondVotes: votes}, protocol.SecondRound, make([]*pb.Slot, size))
	if p.Name != "Second" || len(p.Seats) != size || p.Seats[0].mark != markValid || p.Seats[1].mark != markSilent {
		t.Errorf("the panel is %+v", p)
	}
}

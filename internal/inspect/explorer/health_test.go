package explorer

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAnEpochWithAnOutageWasNotWell(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	outage := func(said string) {
		s.Stop(1)
		s.Advance(time.Hour)
		s.Start(1)
		s.Until("the open epoch shows the outage", func() bool {
			s.Advance(time.Millisecond) // a keeper reports no service while time stands still
			return strings.Contains(textOf(s.fetch("/")), said)
		})
	}
	const restarted, putOff = "the work phase began again", "no majority of keepers served hosts"
	s.RunTo(1, pb.Phase_PHASE_WORK)
	outage(restarted)
	s.Play()
	s.expect("/epochs/1", http.StatusOK, "Not all was well", restarted)
	e := s.Seal(s.Hosts...)
	s.Open(e, s.Hosts...)
	outage(putOff)
	s.Vote(e, s.Hosts...)
	s.RunTo(3, pb.Phase_PHASE_WORK)
	s.expect("/epochs/2", http.StatusOK, "Not all was well", putOff)
}

func TestASeedThatAnOutageHeldUpIsReported(t *testing.T) {
	for waitMs, want := range map[int64]int{800: 0, 180_000: 1} {
		if found := outageTroubles(&pb.Epoch{SealedAt: 1000, SeedAt: 1000 + waitMs}); len(found) != want {
			t.Errorf("a wait of %d ms gives %v", waitMs, found)
		}
	}
}

func TestSilenceThatWouldCostTheQuorumIsReportedFromTheMidpoint(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	e := s.Seal(s.Hosts...)
	s.Open(e, s.Hosts...)
	s.Vote(e, s.Hosts[2:]...)
	s.expect("/", http.StatusOK, "All is well")
	s.RunPast(e.GetMidpoint())
	s.expect("/", http.StatusOK, "Not all is well", "50% of the slots have not voted")
	s.RunTo(2, pb.Phase_PHASE_WORK)
	s.expect("/epochs/1/hosts/host-0", http.StatusOK, "128 did not vote in time, and 0 voted invalid")
}

func TestAHostThatEarnedNothingIsToldWhyItHasNoRank(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.playTroubled(4)
	s.expect("/ranking?q=host-0", http.StatusOK, "No host that matches has a reward in this epoch, and only those that do are ranked.")
}

func TestPagesOpenWithASlashAtTheEnd(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.Play()
	s.Play()
	for path, said := range map[string]string{
		"/epochs/1/": "All was well", "/hosts/": "Hosts of epoch 2", "/epochs/1/hosts/?q=host-1": "1 to 1 of 1", "/books/": "Values Epoch 1 4 Epoch 2 4",
	} {
		s.expect(path, http.StatusOK, said)
	}
}

func TestAVerdictOpensByNameInAnExplorerThatStartsWithoutAQuorum(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{Keepers: 3})
	s.Play()
	e := s.Seal(s.Hosts...)
	s.Open(e, s.Hosts...)
	s.voteAllBut(e, s.Hosts[1], s.Hosts...)
	s.Until("the claim has passed", func() bool { return s.record(2, s.Hosts[2]).GetClaim().GetVerdict() != nil })
	s.loseQuorum()
	for _, host := range []string{"host-2", fmt.Sprintf("%x", s.Hosts[2].Public())} {
		s.restart(t.Context())
		s.expectHeld("/epochs/2/hosts/"+host, http.StatusOK, "✓ passed", "host-2")
	}
}

func TestAnOpenEpochIsNotWellIfAQuarterOfItsWeightMadeNoClaim(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.Seal(s.Hosts[1:]...)
	if err := s.x.record.scanning.Acquire(t.Context(), 1); err != nil { // as another epoch's census would
		t.Fatal(err)
	}
	s.deny(s.fetch("/").Body.String(), "All is well")
	s.x.record.scanning.Release(1)
	s.expect("/", http.StatusOK, "Not all is well", "25% of the weight made no claim")
}

package explorer

import (
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueExplorerHidesShownVerdict(t *testing.T) {
	t.Parallel()
	const page = "/epochs/1/hosts/host-0"
	s := newSite(t, keepertest.Options{Keepers: 3})
	e := s.Seal(s.Hosts...)
	s.Open(e, s.Hosts...)
	s.voteAllBut(e, s.Hosts[1], s.Hosts...)
	s.Until("the verdict is shown", func() bool { return strings.Contains(textOf(s.fetch(page)), "128 valid") })
	survivor := s.Leader().GetKeeper()
	s.Stop(survivor%3 + 1)
	s.Stop((survivor+1)%3 + 1)
	s.Until("the quorum is missed", func() bool { return strings.Contains(textOf(s.fetch("/")), "No quorum") })
	w := s.fetch(page)
	knownbug.Want(t, w.Code == http.StatusOK, "without a quorum, the page of a claim that has passed has status %d", w.Code)
}

func TestKnownIssueExplorerSearchDeniesAccount(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.Play()
	s.addHost("Zoë Dürer/lab")
	denies := strings.Contains(s.expect("/search?q=Dürer", http.StatusOK), "No host matches")
	knownbug.Want(t, !denies, "a search for a funded account says that no host matches: %t", denies)
}

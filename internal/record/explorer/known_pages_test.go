package explorer

import (
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueExplorerSearchDeniesAccount(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.Play()
	s.addHost("Zoë Dürer/lab")
	denies := strings.Contains(s.expect("/search?q=Dürer", http.StatusOK), "No host matches")
	knownbug.Want(t, !denies, "a search for a funded account says that no host matches: %t", denies)
}

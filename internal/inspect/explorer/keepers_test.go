package explorer

import (
	"net/http"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestWhileANewKeeperIsAwaitedTheOneThatLeavesStillCounts(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	s := newSite(t, keepertest.Options{Keepers: 3})
	s.Change(3, 4)
	s.Stop(1)
	s.Until("the page counts keepers 2 and 3", func() bool {
		return strings.Contains(textOf(s.fetch("/keepers")), "Ready: 2 of 3 keepers. The record needs 2")
	})
	s.expect("/keepers", http.StatusOK, "Keeper 3 is leaving, and still counts.", "Keeper 4 does not count yet.")
}

func TestALoneKeeperThatAwaitsItsSecondIsAQuorum(t *testing.T) {
	t.Parallel()
	s := newSite(t, keepertest.Options{})
	s.Change(0, 2)
	s.expect("/keepers", http.StatusOK, "Ready: 1 of 1 keeper. The record needs 1", "Keeper 2 does not count yet.")
}

package main

import (
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

func TestResultsListsAnEpochOrAHost(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	c.Seal(c.Hosts...)
	expectOn(t, c, resultsCommand(), 0, ",host-3,true,256,256,passed,", "--epoch", "1", "--csv")
	expectOn(t, c, resultsCommand(), 0, `"name":"host-3","settled":false`, "--epoch", "2", "--json")
	table := expectOn(t, c, resultsCommand(), 0, "(not settled)\n1 ", "--host", "host-0")
	if header, rows, _ := strings.Cut(table, "\n"); strings.Index(header, "NOTES") != strings.Index(rows, "(not settled)") {
		t.Errorf("a short row moves the columns of those below it:\n%s", table)
	}
	expectOn(t, c, resultsCommand(), exitBadInput, "no part in any", "--host", "nobody")
	expectOn(t, c, resultsCommand(), exitBadInput, "epoch 9", "--epoch", "9")
}

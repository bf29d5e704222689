//go:build external && linux

package deploy

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

// exporter serves a text as node_exporter serves a file.
func exporter(t *testing.T, text func() string) *node {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, text()) }))
	t.Cleanup(server.Close)
	return &node{job: "node", url: server.URL, web: server.Client()}
}

func hourly(t *testing.T, watched *node) *prometheus {
	p := alone(t, watched)
	p.hourly = true
	return p
}

func TestMoneyThatWaitsAlertsWhateverKeepsItBack(t *testing.T) {
	t.Parallel()
	p := newPayer(t, keepertest.New(t, keepertest.Options{}))
	file := exporter(t, func() string { return readText(p.path("payouts.prom")) })
	after := func(line string, code int) *prometheus {
		t.Helper()
		p.wantExit(line+"; pay --metrics-file payouts.prom", code, "")
		return hourly(t, file).scrape(1)
	}
	longAgo := time.Now().Add(-97 * time.Hour).UTC().Format(time.RFC3339)
	p.earn("first", 2, func(int) uint64 { return 5 })
	after("touch slow", 1).wantFiring()
	after(`sed -Ei 's/"made":"[^"]+"/"made":"`+longAgo+`"/' payouts/*.payout`, 1).wantFiring("AssayPayoutsOverdue")
	after("rm slow; sed -i s/pending/sent/ bank.log", 0).wantFiring()
	after("touch down; echo "+longAgo+" >payouts/caught-up", 4).wantFiring("AssayPayoutsFailing", "AssayPayoutsOverdue")
	after("rm down; sed -i s/sent/returned/ bank.log; cut -d, -f2 bank.log >closed", 0).wantFiring("AssayPayoutsFailing")
	// No further run comes.
	idle := after("rm closed", 0).scrape(4*24 - 1)
	idle.wantFiring()
	idle.scrape(2).wantFiring("AssayPayoutsOverdue")
}

func TestAMarketThatNeverPaysAlerts(t *testing.T) {
	t.Parallel()
	const eightDays = 8 * 24
	n := newNetwork(t, keepertest.Options{})
	used := regexp.MustCompile(`(?m)^assay_keeper_(funds\{total="(debited|rewarded)"\}|ready) .*\n`)
	books := exporter(t, func() string { return strings.Join(used.FindAllString(n.nodes[0].metrics(), -1), "") })
	n.await(books, "assay_keeper_ready", 1)
	p := hourly(t, books).scrape(eightDays)
	n.Play()
	n.Until("the rewards show", func() bool { return books.value("assay_keeper_funds") > 0 })
	p.scrape(2).wantFiring("AssayNothingPaid")
}

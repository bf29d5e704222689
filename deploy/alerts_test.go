package deploy

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/payout"
)

// allMetrics returns the /metrics of a keeper, a relay, and a host with an auditor and a payer, once an epoch has settled.
func allMetrics(t *testing.T) (keeper, relay, hosts string) {
	n := newNetwork(t, keepertest.Options{})
	n.Play()
	n.Until("the keeper reports the settled epoch", func() bool {
		keeper = n.nodes[0].metrics()
		return strings.Contains(keeper, "assay_keeper_settled_counts")
	})
	return keeper, n.addRelay().metrics(), n.addHost(0, host.Plan{}, nil).metrics() + n.addAuditor(t.TempDir()).metrics() + payoutMetrics(t)
}

func payoutMetrics(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "payouts.prom")
	get(0, payout.Report{}.WriteMetrics(path))
	ofTheUnit := names(`(assay_payouts_\w+)`, readText("systemd/assay-payouts.service"))[0]
	return readText(path) + "# TYPE " + ofTheUnit + "\n" + ofTheUnit + " 0\n"
}

// names returns, sorted, the distinct texts that a pattern's group matches.
func names(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	slices.Sort(found)
	return slices.Compact(found)
}

func readText(path string) string { return string(get(os.ReadFile(path))) }

func wantSame(t *testing.T, where string, exist, listed []string) {
	t.Helper()
	for _, name := range exist {
		if !slices.Contains(listed, name) {
			t.Errorf("%s lacks %s", where, name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(exist, name) {
			t.Errorf("%s has %s, which does not exist", where, name)
		}
	}
	if len(exist) == 0 {
		t.Error("found nothing to look for")
	}
}

func TestThePageListsExactlyTheMetricsAndAlertsThatExist(t *testing.T) {
	const where = "docs/monitoring.md"
	page := readText("../" + where)
	keeper, relay, hosts := allMetrics(t)
	// The page lists once, with a star, what keepers and relays both serve.
	both := strings.ReplaceAll(page, "`assay_*_", "`assay_keeper_") + strings.ReplaceAll(page, "`assay_*_", "`assay_relay_")
	// A relay has no series of calls until it has had one.
	relay += "# TYPE assay_relay_requests_total\n# TYPE assay_relay_request_duration_seconds\n"
	// Nor has a keeper one of classes until there are several.
	keeper += "# TYPE assay_keeper_class_counts\n"
	wantSame(t, where, names(`# TYPE (assay_\w+)`, keeper+relay+hosts), names("`(assay_\\w+)", both))
	wantSame(t, where, names(`alert: (\w+)`, readText("alerts.yml")), names("`(Assay\\w+)", page))

	_, counts, _ := strings.Cut(page, "| `of` | count |")
	counts, _, _ = strings.Cut(counts, "\n\n")
	wantSame(t, where, names(`of="(\w+)"`, keeper), names("`(\\w+)`", counts))
}

func TestAlertsUseOnlyMetricsThatNodesServe(t *testing.T) {
	keeper, relay, hosts := allMetrics(t)
	served := keeper + relay + hosts
	used := regexp.MustCompile(`assay_\w+(\{.*?\})?`).FindAllString(readText("alerts.yml"), -1)
	for _, series := range used {
		if !strings.Contains(served, "\n"+series+" ") && !strings.Contains(served, "\n"+series+"{") {
			t.Errorf("no node serves %s", series)
		}
	}
	if len(used) == 0 {
		t.Error("the rules use no metric")
	}
}

func TestEveryAlertIsRaisedByATestWithRealNodes(t *testing.T) {
	var tests string
	for _, path := range get(filepath.Glob("live_*_test.go")) {
		tests += readText(path)
	}
	wantSame(t, "live_*_test.go", names(`alert: (\w+)`, readText("alerts.yml")), names(`"(Assay\w+)"`, tests))
}

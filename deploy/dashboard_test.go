//go:build external && linux

package deploy

import (
	"encoding/json"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestEveryQueryOfTheDashboardFindsDataInARunningNetwork(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keepertest.Options{Keepers: 3})
	n.addRelay()
	h := n.addHost(0, host.Plan{Target: keepertest.Score}, nil)
	p := n.prometheus()
	for epoch := uint64(1); epoch <= 2; epoch++ {
		n.await(h, "assay_host_epoch", float64(epoch))
		n.await(h, "assay_host_score", keepertest.Score)
		e := n.Seal(n.Hosts[1:]...)
		n.Open(e, n.Hosts[1:]...)
		n.await(h, "assay_host_opened", 1)
		n.Vote(e, n.Hosts[1:]...)
		n.RunTo(epoch+1, pb.Phase_PHASE_WORK)
		n.awaitSettlement()
		p.scrape(1)
	}

	var dashboard struct {
		Panels []struct {
			Type, Title string
			Targets     []struct{ Expr string }
		}
	}
	get(0, json.Unmarshal([]byte(readText("dashboard.json")), &dashboard))
	var checks []object
	for _, panel := range dashboard.Panels {
		if panel.Type != "row" && len(panel.Targets) == 0 {
			t.Errorf("the panel %q has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			// The comparison drops NaN, which a panel would show as a gap.
			query := "group((" + strings.ReplaceAll(target.Expr, "$__rate_interval", "5m") + ") > -Inf)"
			checks = append(checks, object{"expr": query, "eval_time": "1m", "exp_samples": []object{{"labels": "{}", "value": 1}}})
		}
	}
	if len(checks) == 0 {
		t.Fatal("the dashboard has no query")
	}
	p.check(checks...)
}

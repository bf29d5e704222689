//go:build external && linux

package deploy

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// wantFiring has promtool judge the rules on a keeper whose metrics stay as they are now for 20 minutes.
func wantFiring(t *testing.T, c *keepertest.Cluster, alerts ...string) {
	t.Helper()
	type object = map[string]any
	series := []object{{"series": `up{job="assay-keeper"}`, "values": "1x20"}}
	for line := range strings.Lines(keeperMetrics(c)) {
		if strings.HasPrefix(line, "assay_") {
			gap := strings.LastIndex(line, " ")
			series = append(series, object{"series": line[:gap], "values": strings.TrimSpace(line[gap:]) + "x20"})
		}
	}
	firing := []object{}
	for _, alert := range alerts {
		firing = append(firing, object{"labels": fmt.Sprintf("{alertname=%q}", alert), "value": 1})
	}
	check := object{"expr": `count by (alertname) (ALERTS)`, "eval_time": "20m", "exp_samples": firing}
	// JSON is also YAML.
	test := get(json.Marshal(object{
		"rule_files": []string{get(filepath.Abs("alerts.yml"))},
		"tests":      []object{{"interval": "1m", "input_series": series, "promql_expr_test": []object{check}}},
	}))
	file := filepath.Join(t.TempDir(), "test.yml")
	get(0, os.WriteFile(file, test, 0o600))
	runIn(t, ".", nil, "promtool", "test", "rules", file)
}

func TestMassAbsenceRaisesItsAlertOnARealKeeperUntilTheHostsReturn(t *testing.T) {
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	wantFiring(t, c)

	e := c.Seal(c.Hosts[0])
	c.Open(e, c.Hosts[0])
	c.Vote(e, c.Hosts...)
	c.RunTo(e.GetNumber()+1, pb.Phase_PHASE_WORK)
	wantFiring(t, c, "AssayWeightsCarriedOver")

	c.Play()
	wantFiring(t, c)
}

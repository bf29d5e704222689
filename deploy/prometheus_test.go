//go:build external && linux

package deploy

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// samples are the values of some series at one moment.
type samples map[string]float64

// read returns the series of a node that rules and the dashboard may use, with the labels that Prometheus adds.
func (n *node) read() samples {
	labels := fmt.Sprintf("job=%q,instance=%q", n.job, n.url)
	status, text := n.fetch("/metrics")
	if status != http.StatusOK {
		return samples{"up{" + labels + "}": 0}
	}
	found := samples{"up{" + labels + "}": 1}
	for line := range strings.Lines(text) {
		used := strings.HasPrefix(line, "assay_") || strings.HasPrefix(line, "process_")
		if !used {
			continue
		}
		gap := strings.LastIndex(line, " ")
		name, own, _ := strings.Cut(line[:gap], "{")
		found[name+"{"+labels+","+cmp.Or(own, "}")] = get(strconv.ParseFloat(strings.TrimSpace(line[gap:]), 64))
	}
	return found
}

// value returns the sum of a node's series of one name.
func (n *node) value(name string) (sum float64) {
	for series, value := range n.read() {
		if strings.HasPrefix(series, name+"{") {
			sum += value
		}
	}
	return sum
}

// await waits until a metric of a node has a value.
func (n *network) await(of *node, name string, value float64) {
	n.t.Helper()
	n.Until(fmt.Sprint(name, " is ", value), func() bool { return of.value(name) == value })
}

// prometheus records what real nodes serve, and has promtool run the rules on it. A state that
// the nodes have reached is repeated for as many minutes as a rule waits, so no test takes that long.
type prometheus struct {
	t     *testing.T
	nodes *[]*node
	// start is the real time of the first minute, which promtool calls 0.
	start   time.Time
	minutes []samples
	// hourly makes each of those stand for an hour, for rules that look back over days.
	hourly bool
}

func (n *network) prometheus() *prometheus {
	return &prometheus{t: n.t, nodes: &n.nodes, start: time.Now()}
}

func (p *prometheus) read() samples {
	all := samples{}
	for _, n := range *p.nodes {
		maps.Copy(all, n.read())
	}
	return all
}

// scrape records the nodes as they are now, for so many minutes.
func (p *prometheus) scrape(minutes int) *prometheus {
	now := p.read()
	for range minutes {
		p.minutes = append(p.minutes, now)
	}
	return p
}

// scrapeRising records some series as rising, in each of so many minutes, by what they rise while event runs.
func (p *prometheus) scrapeRising(minutes int, event func(), names ...string) *prometheus {
	before := p.read()
	event()
	after := p.read()
	for minute := range minutes {
		now := maps.Clone(after)
		for series := range now {
			if name, _, _ := strings.Cut(series, "{"); slices.Contains(names, name) {
				now[series] += float64(minute) * (after[series] - before[series])
			}
		}
		p.minutes = append(p.minutes, now)
	}
	return p
}

// wantFiring checks that exactly these alerts fire in the last minute.
func (p *prometheus) wantFiring(alerts ...string) {
	p.t.Helper()
	p.want(`ALERTS{alertstate="firing"}`, alerts)
}

// wantNoneEver checks that no alert has fired in any minute.
func (p *prometheus) wantNoneEver() {
	p.t.Helper()
	p.want(`count_over_time(ALERTS{alertstate="firing"}[1d])`, nil)
}

type object = map[string]any

func (p *prometheus) want(query string, alerts []string) {
	p.t.Helper()
	firing := []object{}
	for _, alert := range alerts {
		firing = append(firing, object{"labels": fmt.Sprintf("{alertname=%q}", alert), "value": 1})
	}
	check := object{"expr": "group by (alertname) (" + query + ")", "eval_time": fmt.Sprint(len(p.minutes)-1, p.unit()), "exp_samples": firing}
	p.check(check)
}

func (p *prometheus) unit() string {
	if p.hourly {
		return "h"
	}
	return "m"
}

// check has promtool compare queries' results with the samples that each expects.
func (p *prometheus) check(checks ...object) {
	p.t.Helper()
	// JSON is also YAML.
	test := get(json.Marshal(object{
		"rule_files":          []string{get(filepath.Abs("alerts.yml"))},
		"evaluation_interval": "1" + p.unit(),
		"tests":               []object{{"interval": "1" + p.unit(), "input_series": p.series(), "promql_expr_test": checks}},
	}))
	file := filepath.Join(p.t.TempDir(), "test.yml")
	get(0, os.WriteFile(file, test, 0o600))
	runIn(p.t, ".", nil, "promtool", "test", "rules", file)
}

// series returns the recording in promtool's form.
func (p *prometheus) series() (input []object) {
	all := samples{}
	for _, minute := range p.minutes {
		maps.Copy(all, minute)
	}
	for series := range all {
		var zero float64
		if strings.HasPrefix(series, "process_start_") || strings.Contains(series, "_expiry_") || strings.Contains(series, "_since_") {
			zero = float64(p.start.Unix())
		}
		var values []string
		for _, minute := range p.minutes {
			text := "stale"
			if value, served := minute[series]; served {
				text = strconv.FormatFloat(value-zero, 'f', -1, 64)
			}
			values = append(values, text)
		}
		input = append(input, object{"series": series, "values": strings.Join(values, " ")})
	}
	return input
}

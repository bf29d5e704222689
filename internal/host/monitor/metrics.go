// Package monitor shows a running host to its operator, as a log and as
// Prometheus metrics.
package monitor

import (
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kestrelgrid.example/assay/internal/host"
)

// Source is the part of a host that can be watched.
type Source interface {
	Status() host.Status
	Counters() *host.Counters
}

const prefix = "assay_host_"

var gauges = []struct {
	name, help string
	read       func(host.Status) float64
}{
	{"epoch", "The open epoch, or 0 before a keeper has answered.", func(s host.Status) float64 { return float64(s.Epoch.GetNumber()) }},
	{"phase", "The open epoch's phase, numbered as in the schema.", func(s host.Status) float64 { return float64(s.Epoch.GetPhase()) }},
	{"seconds_left", "Time to the seal or the deadline.", func(s host.Status) float64 { return s.Left.Seconds() }},
	{"contact_age_seconds", "Time since a keeper last said where the epoch stands.", func(s host.Status) float64 { return s.Silence.Seconds() }},
	{"score", "The score claimed in the open epoch.", func(s host.Status) float64 { return float64(s.Score) }},
	{"opened", "1 once the claim is opened.", func(s host.Status) float64 { return flag(s.Opened) }},
	{"weight", "Voting weight.", func(s host.Status) float64 { return float64(s.Account.GetWeight()) }},
	{"balance", "Funds that are free to stake.", func(s host.Status) float64 { return float64(s.Account.GetBalance()) }},
	{"duties", "Claims to check in the first round.", func(s host.Status) float64 { return float64(s.Duties) }},
	{"duties_done", "Those that need no more from this host.", func(s host.Status) float64 { return float64(s.Voted) }},
	{"behind", "1 while the checks will not be finished by the deadline.", func(s host.Status) float64 { return flag(s.Behind) }},
	{"key_elsewhere", "1 if another process used the key in this epoch or the last.", func(s host.Status) float64 { return flag(s.Twin) }},
	{"restart_safe", "1 while a restart costs nothing.", func(s host.Status) float64 { return flag(s.RestartCost == "") }},
}

// Metrics returns the handler of a host's /metrics.
func Metrics(h Source) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	for _, g := range gauges {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + g.name, Help: g.help},
			func() float64 { return g.read(h.Status()) }))
	}
	counters := h.Counters()
	for _, c := range []struct {
		name, help string
		value      *atomic.Uint64
	}{
		{"units", "Units computed for this host's claims.", &counters.Units},
		{"checks", "Claims checked.", &counters.Checks},
		{"samples", "Samples recomputed for checks.", &counters.Samples},
		{"ballots", "Ballots acknowledged.", &counters.Ballots},
		{"votes", "Votes counted.", &counters.Votes},
		{"check_errors", "Checks that gave no vote.", &counters.CheckErrors},
		{"refusals", "Requests and votes that the record turned down.", &counters.Refusals},
	} {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: prefix + c.name + "_total", Help: c.help},
			func() float64 { return float64(c.value.Load()) }))
	}
	// A compressor's megabyte would be a large part of a host's memory.
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
}

func flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}

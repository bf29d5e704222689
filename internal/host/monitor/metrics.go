package monitor

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/support/spool"
	"kestrelgrid.example/assay/internal/support/version"
)

const prefix = "assay_host_"

type status = host.Status

var gauges = []struct {
	name, help string
	read       func(status) float64
}{
	{"ready", "1 while /readyz succeeds.", func(s status) float64 { return flag(trouble(s) == nil) }},
	{"epoch", "The open epoch, or 0 before a keeper has answered.",
		func(s status) float64 { return float64(s.Epoch.GetNumber()) }},
	{"phase", "The open epoch's phase, numbered as in the schema.",
		func(s status) float64 { return float64(s.Epoch.GetPhase()) }},
	{"seconds_left", "Time until the epoch is due, is sealed or has its deadline.",
		func(s status) float64 { return s.Left.Seconds() }},
	{"contact_age_seconds", "Time since a keeper last said where the epoch stands, or since the start.",
		func(s status) float64 { return s.Silence.Seconds() }},
	{"score", "The score claimed in the open epoch.", func(s status) float64 { return float64(s.Score) }},
	{"opened", "1 once the claim is opened.", func(s status) float64 { return flag(s.Opened) }},
	{"weight", "Voting weight.", func(s status) float64 { return float64(s.Account.GetWeight()) }},
	{"balance", "Funds that are free to stake.", func(s status) float64 { return float64(s.Account.GetBalance()) }},
	{"short_of_funds", "1 if its funds limited its last sealed score, or cover no claim now.",
		func(s status) float64 { return flag(s.ShortOfFunds) }},
	{"duties", "Claims to check in the first round.", func(s status) float64 { return float64(s.Duties) }},
	{"duties_done", "Those that need no more from this host.", func(s status) float64 { return float64(s.Voted) }},
	{"behind", "1 while the checks will not be finished by the deadline.",
		func(s status) float64 { return flag(s.Behind) }},
	{"key_elsewhere", "1 if another process used the key in this epoch or the last.",
		func(s status) float64 { return flag(s.Twin) }},
	{"address_changing", "1 while a new payout address waits.",
		func(s status) float64 { return flag(s.Account.GetPayee().GetNextAddress() != "") }},
	{"owner_changing", "1 while its owner's key or recovery key is about to be replaced.",
		func(s status) float64 { return flag(s.OwnerChanging) }},
	{"leaving", "1 from `assay host leave` until `assay host join`.",
		func(s status) float64 { return flag(s.Leaving) }},
	{"outdated", "1 while the network follows other rules than this program.",
		func(s status) float64 { return flag(s.Outdated) }},
	{"job_stuck", "1 while --after-work fails.", func(s status) float64 { return flag(s.JobStuck) }},
	{"restart_safe", "1 while a restart costs nothing.", func(s status) float64 { return flag(s.RestartCost == "") }},
}

func (m *Monitor) metrics() http.Handler {
	h, registry := m.host, prometheus.NewRegistry()
	prometheus.WrapRegistererWithPrefix(prefix, registry).MustRegister(version.Metric())
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	for _, g := range gauges {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + g.name, Help: g.help},
			func() float64 { return g.read(h.Status()) }))
	}
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "epochs_without_claim", Help: "Settled epochs in a row, since its start, in which it had no claim and was not leased, paused or leaving.",
	}, func() float64 { return float64(m.unclaimed.Load()) }))
	counters := h.Counters()
	for _, c := range []struct {
		name, help string
		read       func() uint64
	}{
		{"units", "Units computed for this host's claims.", counters.Units.Load},
		{"checks", "Claims checked.", counters.Checks.Load},
		{"samples", "Samples recomputed for checks.", counters.Samples.Load},
		{"ballots", "Ballots acknowledged.", counters.Ballots.Load},
		{"votes", "Votes counted.", counters.Votes.Load},
		{"check_errors", "Checks that gave no vote.", counters.CheckErrors.Load},
		{"faults", "Computations that gave two different results.", counters.Faults.Load},
		{"refusals", "Requests and votes that the record turned down.", counters.Refusals.Load},
		{"burnt", "Funds burnt since its start, and at the last burn before if no claim has been accepted since.", m.burnt.Load},
		{"log_dropped_lines", "Lines of the log that were dropped, as its reader was slow or gone.", spool.Dropped},
	} {
		options := prometheus.CounterOpts{Name: prefix + c.name + "_total", Help: c.help}
		registry.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(c.read()) }))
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

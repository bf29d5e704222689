package payout

import "github.com/prometheus/client_golang/prometheus"

// WriteMetrics replaces a file for node_exporter's textfile collector. If no run comes, the file grows stale, and so alerts too.
func (r Report) WriteMetrics(path string) error {
	registry := prometheus.NewRegistry()
	gauge := func(name, help string, value float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "assay_payouts_" + name, Help: help}, func() float64 { return value }))
	}
	problems := len(r.Unfinished)
	if r.Stopped != nil {
		problems++
	}
	gauge("due_since_seconds", "The Unix time since which money has waited that could have been paid.", float64(r.DueSince.Unix()))
	gauge("problems", "How many things the last run could not do.", float64(problems))
	gauge("returned_ratio", "The share of the newest payout's payments that have come back.", r.ReturnedRatio)
	return prometheus.WriteToTextfile(path, registry)
}

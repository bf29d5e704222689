package payout

import (
	"regexp"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// WriteMetrics replaces a file for node_exporter's textfile collector. If no run comes, the file grows stale, and so alerts too.
func (r Report) WriteMetrics(path string) error {
	registry := prometheus.NewRegistry()
	gauge := func(name, help string, value float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "assay_payouts_" + name, Help: help}, func() float64 { return value }))
	}
	problems := len(r.Unfinished) + len(r.Bouncing)
	if r.Stopped != nil {
		problems++
	}
	dueSince := float64(r.DueSince.Unix())
	if r.DueSince.IsZero() {
		dueSince = lastDueSince(path)
	}
	gauge("due_since_seconds", "The Unix time since which money has waited that could have been paid.", dueSince)
	gauge("problems", "How many things the last run could not do.", float64(problems))
	gauge("returned_ratio", "The share of the newest payout's payments that have come back.", r.ReturnedRatio)
	return prometheus.WriteToTextfile(path, registry)
}

var dueSinceLine = regexp.MustCompile(`(?m)^assay_payouts_due_since_seconds (.+)$`)

// lastDueSince is for a run that has not read its folder. It keeps the time that the file has, or else begins with the present.
func lastDueSince(path string) float64 {
	text, _ := readIfThere(path)
	if line := dueSinceLine.FindSubmatch(text); line != nil {
		if seconds, err := strconv.ParseFloat(string(line[1]), 64); err == nil {
			return seconds
		}
	}
	return float64(time.Now().Unix())
}

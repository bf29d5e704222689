package relay

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/wire/envelope"
)

const metricsPrefix = "assay_relay_"

// metrics are one relay's, besides those of its server. docs/monitoring.md lists them.
type metrics struct {
	registry                          *prometheus.Registry
	questions, batches, failedBatches *prometheus.CounterVec
	feedBreaks                        prometheus.Counter
}

func newMetrics(r *Relay) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	with := promauto.With(prometheus.WrapRegistererWithPrefix(metricsPrefix, registry))
	gauge := func(name, help string, read func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	gauge("ready", "1 while /readyz succeeds.", func() float64 {
		if r.health() != nil {
			return 0
		}
		return 1
	})
	gauge("epoch", "The open epoch in its copy.", func() float64 { return float64(r.state.Load().epoch.GetNumber()) })
	gauge("certificate_expiry_seconds", "When its TLS certificate expires.", func() float64 {
		return float64(r.identity.Expires().Unix())
	})
	gauge("feed_age_seconds", "Time since a keeper last fed it.", func() float64 { return time.Since(r.state.Load().fedAt).Seconds() })
	gauge("keepers_ready", "Keepers that it reaches, and that are ready.", r.sumOverKeepers(func(u *uplink) float64 {
		if u.condition() != ready {
			return 0
		}
		return 1
	}))
	gauge("questions_under_way", "Questions that keepers have been sent and have not answered.",
		r.sumOverKeepers(func(u *uplink) float64 { return float64(u.underWay.Load()) }))
	byKind := func(name, help string) *prometheus.CounterVec {
		counters := with.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"kind"})
		// A counter that first appears above zero has no rate.
		for kind := range envelope.Fetch + 1 {
			counters.WithLabelValues(kind.String())
		}
		return counters
	}
	return &metrics{
		registry:      registry,
		questions:     byKind("questions_total", "Questions sent to keepers."),
		batches:       byKind("batches_total", "Batches sent to keepers."),
		failedBatches: byKind("failed_batches_total", "Batches that a keeper did not answer in full."),
		feedBreaks:    with.NewCounter(prometheus.CounterOpts{Name: "feed_breaks_total", Help: "Feeds that failed or broke off."}),
	}
}

func (r *Relay) sumOverKeepers(read func(*uplink) float64) func() float64 {
	return func() (sum float64) {
		for _, u := range *r.keepers.Load() {
			sum += read(u)
		}
		return sum
	}
}

func (m *metrics) noteBatch(kind envelope.Kind, questions int, err error) {
	m.questions.WithLabelValues(kind.String()).Add(float64(questions))
	m.batches.WithLabelValues(kind.String()).Inc()
	if err != nil && !serve.NeededBucket(err) {
		m.failedBatches.WithLabelValues(kind.String()).Inc()
	}
}

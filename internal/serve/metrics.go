package serve

import (
	"context"
	"errors"
	"path"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/support/spool"
	"kestrelgrid.example/assay/internal/support/version"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// metrics count calls and memory. docs/monitoring.md lists them.
type metrics struct {
	with       promauto.Factory
	requests   *prometheus.CounterVec
	durations  *prometheus.HistogramVec
	turnedAway *prometheus.CounterVec
	crowdedOut prometheus.Counter
}

func newMetrics(s *Server) *metrics {
	with := promauto.With(s.config.Metrics)
	m := &metrics{
		with: with,
		requests: with.NewCounterVec(
			prometheus.CounterOpts{Name: "requests_total", Help: "Calls by result."}, []string{"method", "result"}),
		durations: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "request_duration_seconds", Help: "Time from reading a call to answering it.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 16),
		}, []string{"method"}),
		turnedAway: with.NewCounterVec(
			prometheus.CounterOpts{Name: "turned_away_total", Help: "Requests refused unread."}, []string{"lane"}),
		crowdedOut: with.NewCounter(prometheus.CounterOpts{
			Name: "crowded_out_total", Help: "Calls that found no room, but for those of a stranger who had only used up its own share.",
		}),
	}
	s.config.Metrics.MustRegister(version.Metric())
	with.NewGauge(prometheus.GaugeOpts{Name: "memory_limit_bytes", Help: "The memory limit."}).Set(float64(s.config.Memory))
	with.NewCounterFunc(prometheus.CounterOpts{Name: "log_dropped_lines_total", Help: "Lines of output that nobody read in time."},
		func() float64 { return float64(spool.Dropped()) })
	for pool, name := range admit.PoolNames {
		m.showFullness(name, func() float64 { return s.memory.Fullness(admit.Pool(pool)) })
	}
	// A counter that first appears above zero has no rate.
	for _, l := range s.limits {
		m.turnedAway.WithLabelValues(l.Name)
	}
	for _, l := range []*Limits{lookups, downloads, reflections} {
		m.turnedAway.WithLabelValues(l.Name)
	}
	return m
}

func (m *metrics) showFullness(name string, read func() float64) {
	m.with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "budget_used_ratio", Help: "Share of a pool of memory, or of the connections, that is taken.",
		ConstLabels: prometheus.Labels{"lane": name},
	}, read)
}

func (m *metrics) observe(procedure string, err error, took time.Duration) {
	result := "ok"
	if reason := pb.ReasonOf(err); reason != pb.Reason_REASON_UNSPECIFIED {
		result = pb.Word(reason)
	} else if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		result = "left"
	} else if err != nil && !NeededBucket(err) {
		result = "error"
	}
	method := path.Base(procedure)
	m.requests.WithLabelValues(method, result).Inc()
	m.durations.WithLabelValues(method).Observe(took.Seconds())
}

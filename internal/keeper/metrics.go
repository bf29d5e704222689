package keeper

import (
	"context"
	"errors"
	"path"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// metrics are one keeper's, so that several keepers can share a process.
type metrics struct {
	registry   *prometheus.Registry
	requests   *prometheus.CounterVec
	durations  *prometheus.HistogramVec
	turnedAway *prometheus.CounterVec
	reruns     prometheus.Counter
}

func newMetrics(k *Keeper) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	with := promauto.With(prometheus.WrapRegistererWithPrefix("assay_keeper_", registry))
	gauge := func(name, help string, labels prometheus.Labels, value func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, value)
	}
	replicaGauges(k, gauge)
	epochGauges(k, gauge)
	const fullness = "Share of a budget that is taken."
	gauge("budget_used_ratio", fullness, prometheus.Labels{"lane": "connections"}, k.limits.connections.Used)
	for _, lane := range k.limits.lanes {
		gauge("budget_used_ratio", fullness, prometheus.Labels{"lane": lane.name}, lane.Used)
	}
	m := &metrics{
		registry: registry,
		requests: with.NewCounterVec(prometheus.CounterOpts{Name: "requests_total", Help: "Calls by method and result."}, []string{"method", "result"}),
		durations: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "request_duration_seconds", Help: "Time from reading a call to answering it.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 16),
		}, []string{"method"}),
		turnedAway: with.NewCounterVec(prometheus.CounterOpts{Name: "turned_away_total", Help: "Requests refused unread, as too large or too many."}, []string{"lane"}),
		reruns:     with.NewCounter(prometheus.CounterOpts{Name: "reruns_total", Help: "Rulings that this keeper worked out."}),
	}
	// A counter that first appears above zero has no rate.
	for _, lane := range k.limits.lanes {
		m.turnedAway.WithLabelValues(lane.name)
	}
	return m
}

type addGauge func(name, help string, labels prometheus.Labels, value func() float64)

func replicaGauges(k *Keeper, gauge addGauge) {
	status := k.replica.Status
	gauge("ready", "1 while /readyz succeeds.", nil, func() float64 { return one(k.health() == nil) })
	gauge("recovering", "1 from a start until it has caught up.", nil, func() float64 { return one(status().Recovering) })
	gauge("leader", "The leader's ID, or 0.", nil, func() float64 { return float64(status().Leader) })
	gauge("term", "The Raft term.", nil, func() float64 { return float64(status().Term) })
	gauge("commit_index", "The last entry known to be committed.", nil, func() float64 { return float64(status().Commit) })
	gauge("applied_index", "The last entry applied.", nil, func() float64 { return float64(status().Applied) })
	gauge("live_keepers", "Keepers heard from lately, this one included.", nil, func() float64 { return float64(len(status().Live)) })
	gauge("voting_keepers", "Keepers that vote.", nil, func() float64 { return float64(len(status().Members)) })
	roster := func() *pb.Roster { return k.announced.Load().roster }
	gauge("roster_generation", "Rises with each change of keepers.", nil, func() float64 { return float64(roster().GetGeneration()) })
	gauge("roster_keepers", "Keepers in the roster.", nil, func() float64 { return float64(len(roster().GetKeepers())) })
	gauge("holds_share", "1 if it has its seed share of the roster.", nil, func() float64 { return one(k.holdsShare(roster())) })
	gauge("record_time_seconds", "Record time.", nil, func() float64 { return float64(k.replica.Now()) / 1000 })
	gauge("certificate_expiry_seconds", "When its TLS certificate expires.", nil, func() float64 { return float64(k.identity.Expires().Unix()) })
}

func epochGauges(k *Keeper, gauge addGauge) {
	open := func() *pb.Epoch { return k.announced.Load().epoch }
	gauge("epoch", "The open epoch.", nil, func() float64 { return float64(open().GetNumber()) })
	gauge("phase", "The open epoch's phase, numbered as in the schema.", nil, func() float64 { return float64(open().GetPhase()) })
	gauge("deadline_seconds", "The open epoch's deadline, or 0.", nil, func() float64 { return float64(open().GetDeadline()) / 1000 })
	gauge("epoch_length_seconds", "The open epoch's three windows together.", nil, func() float64 {
		p := open().GetParams()
		return float64(p.GetWorkMs()+p.GetValidationMs()+p.GetEscalationMs()) / 1000
	})
	gauge("archived_epoch", "The last epoch in the archive.", nil, func() float64 { return float64(k.core.Position().Archived) })
	fields := new(pb.Counts).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); field.Kind() == protoreflect.Uint32Kind || field.Kind() == protoreflect.Uint64Kind {
			gauge("epoch_counts", "The open epoch's running counts.", prometheus.Labels{"of": string(field.Name())}, func() float64 {
				return float64(open().GetCounts().ProtoReflect().Get(field).Uint())
			})
		}
	}
}

// health says why the keeper is not ready, or why the record makes no progress although it has a leader.
func (k *Keeper) health() error {
	if !k.ready() {
		return k.unavailable()
	}
	if waiting := k.replica.Status().Waiting; waiting != "" {
		return errors.New(waiting)
	}
	return nil
}

func one(is bool) float64 {
	if is {
		return 1
	}
	return 0
}

func (m *metrics) observe(procedure string, err error, took time.Duration) {
	result := "ok"
	if reason := pb.ReasonOf(err); reason != pb.Reason_REASON_UNSPECIFIED {
		result = pb.Word(reason)
	} else if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		result = "left"
	} else if err != nil {
		result = "error"
	}
	method := path.Base(procedure)
	m.requests.WithLabelValues(method, result).Inc()
	m.durations.WithLabelValues(method).Observe(took.Seconds())
}

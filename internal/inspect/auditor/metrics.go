package auditor

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// metrics are listed in docs/monitoring.md.
type metrics struct {
	registry                              *prometheus.Registry
	settled, audited, stalled, timeOffset prometheus.Gauge
	unmatched                             prometheus.Gauge
	withoutProofs                         prometheus.Counter
}

func newMetrics(dir disk.FS) metrics {
	registry := prometheus.NewRegistry()
	with := promauto.With(prometheus.WrapRegistererWithPrefix("assay_auditor_", registry))
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "failed_epochs", Help: "Exports in its folder that have a discrepancy."},
		func() float64 { return countFailed(dir) })
	return metrics{
		registry:      registry,
		settled:       with.NewGauge(prometheus.GaugeOpts{Name: "settled_epoch", Help: "The last epoch that it knows to be settled."}),
		audited:       with.NewGauge(prometheus.GaugeOpts{Name: "audited_epoch", Help: "The last epoch that it has audited."}),
		stalled:       with.NewGauge(prometheus.GaugeOpts{Name: "stalled", Help: "1 if its last try ended in an error."}),
		timeOffset:    with.NewGauge(prometheus.GaugeOpts{Name: "record_time_offset_seconds", Help: "Record time, less this machine's."}),
		unmatched:     with.NewGauge(prometheus.GaugeOpts{Name: "unmatched_credits", Help: "Credits by granted keys that the bank has not confirmed in time."}),
		withoutProofs: with.NewCounter(prometheus.CounterOpts{Name: "epochs_without_proofs_total", Help: "Epochs that it could only recount."}),
	}
}

func countFailed(dir disk.FS) (count float64) {
	names, _ := dir.List() // a folder that cannot be read stalls the audit
	for _, name := range names {
		if strings.HasPrefix(name, failedPrefix) {
			count++
		}
	}
	return count
}

// noteTry records how a try to audit ended.
func (a *Auditor) noteTry(err error) {
	a.lastTry.Store(&err)
	if err != nil {
		a.metrics.stalled.Set(1)
		return
	}
	a.metrics.stalled.Set(0)
}

// Handler serves /metrics, /livez and /readyz.
func (a *Auditor) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(a.metrics.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", a.serveReady)
	return mux
}

func (a *Auditor) serveReady(w http.ResponseWriter, _ *http.Request) {
	switch try := a.lastTry.Load(); {
	case try == nil:
		http.Error(w, "the auditor's first try has not ended yet", http.StatusServiceUnavailable)
	case *try != nil:
		http.Error(w, fmt.Sprint("cannot audit the next epoch: ", *try), http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(w, "ok")
	}
}

// Package monitor shows a running host to its operator: as a log, as health probes and as Prometheus metrics.
package monitor

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/support/version"
)

// silenceLimit is over two of a host's longest polls, so that one lost poll does not make it unready.
const silenceLimit = time.Minute

// Source is the part of a host that can be watched.
type Source interface {
	Status() host.Status
	Counters() *host.Counters
}

// Monitor watches one host.
type Monitor struct {
	host Source
	// burnt adds up the burns of the settlements that Progress has read.
	burnt atomic.Uint64
	// unclaimed counts the last of those settlements that had no claim, and no excuse for that.
	unclaimed atomic.Uint64
}

// New returns a monitor of a host.
func New(h Source) *Monitor { return &Monitor{host: h} }

// Handler serves /metrics, /livez, /readyz and /status.
func (m *Monitor) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", m.metrics())
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", m.serveReady)
	mux.HandleFunc("GET /status", m.serveStatus)
	return mux
}

// trouble says why a host cannot follow the record, or returns nil.
func trouble(s host.Status) error {
	switch {
	case s.Outdated:
		return errors.New("the network follows other rules than this program")
	case s.Epoch == nil:
		return errors.New("the host has not followed the record yet; its log says why")
	case s.Silence > silenceLimit:
		return fmt.Errorf("the host has not followed the record for %v; its log says why", s.Silence.Round(time.Second))
	}
	return nil
}

func (m *Monitor) serveReady(w http.ResponseWriter, _ *http.Request) {
	if err := trouble(m.host.Status()); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

func (m *Monitor) serveStatus(w http.ResponseWriter, _ *http.Request) {
	s := m.host.Status()
	err := trouble(s)
	status := map[string]any{"version": version.String(), "ready": err == nil, "epoch": s.Epoch.GetNumber(), "phase": word(s.Epoch.GetPhase().String())}
	if err != nil {
		status["waiting"] = err.Error()
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(status) // it fails only if the caller has left
}

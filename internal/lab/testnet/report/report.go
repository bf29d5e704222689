// Package report sums up a run from its history alone, so every figure is what
// clients saw through the public API.
package report

import (
	"encoding/json"
	"fmt"
	"math"
	"os"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/promise"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
)

// Report is the result of a run.
type Report struct {
	Violations    []Violation `json:"violations"`
	HostProcesses int         `json:"host_processes"`
	// Accused are the keepers that were deposed or named as faulty. Whoever followed their status fills it in.
	Accused []uint64 `json:"accused_keepers,omitempty"`
	// Clients cannot see these four, so they are for whoever ran the processes to fill in.
	// A wait is the time that threads were ready to run and had no core.
	KeeperCPUWaitS  float64 `json:"keeper_cpu_wait_s"`
	HostCPUWaitS    float64 `json:"host_cpu_wait_s"`
	KeeperPeakRSSMB float64 `json:"keeper_peak_rss_mb"`
	KeeperCPUS      float64 `json:"keeper_cpu_s"`
	RelayPeakRSSMB  float64 `json:"relay_peak_rss_mb,omitempty"`
	CheckerCPUS     float64 `json:"checker_cpu_s,omitempty"`
	RelayCPUS       float64 `json:"relay_cpu_s,omitempty"`
	// These two leave out processes that were killed or are still running.
	HostPeakRSSMB float64 `json:"host_peak_rss_mb"`
	HostCPUS      float64 `json:"host_cpu_s"`
	// ConnectionsPerHost is HostConnections over the number of hosts with weight.
	HostConnections    int     `json:"host_connections"`
	ConnectionsPerHost float64 `json:"connections_per_host"`
	// These two are for each host with weight and each epoch. They leave out processes that were killed.
	BytesSentPerHost     uint64 `json:"bytes_sent_per_host"`
	BytesReceivedPerHost uint64 `json:"bytes_received_per_host"`
	// Pay and WorstAckMS are over all the epochs.
	Pay
	WorstAckMS    float64          `json:"worst_ack_ms"`
	HistoryEvents int              `json:"history_events"`
	Promises      []promise.Result `json:"promises"`
	// Epochs holds those that were seen to settle.
	Epochs []Epoch `json:"epochs"`
}

// Violation is one sign that a promise was broken, or that too little was observed to tell.
type Violation struct {
	Promise string `json:"promise"`
	Detail  string `json:"detail"`
}

// FromFolder checks and sums up a run's folder, or a folder of history files and keepers' logs.
func FromFolder(dir string) (*Report, error) {
	files, logs := scenario.Folder(dir).History(), scenario.Folder(dir).Logs()
	if _, err := os.Stat(files); err != nil {
		files, logs = dir, dir
	}
	h, err := history.Skim(files)
	if err != nil {
		return nil, err
	}
	if err := h.ReadLogs(logs); err != nil {
		return nil, err
	}
	return New(h), nil
}

// New checks and sums up a history.
func New(h *history.History) *Report {
	r := &Report{Violations: []Violation{}, Epochs: []Epoch{}, HistoryEvents: h.Events}
	roles := h.RolesByKey()
	r.Promises = promise.CheckAndVisit(h, func(e *history.Epoch) {
		if summary, hosts := e.Settled(); summary != nil {
			r.Epochs = append(r.Epochs, settled{h, e, roles, summary, hosts}.sumUp())
		}
	})
	for _, result := range r.Promises {
		for _, detail := range result.Details {
			r.Violations = append(r.Violations, Violation{result.Promise, detail})
		}
		if more := result.Violations - len(result.Details); more > 0 {
			r.Violations = append(r.Violations, Violation{result.Promise, fmt.Sprintf("and %d more", more)})
		}
	}
	names, cpuUs := map[string]bool{}, int64(0)
	for _, p := range h.Processes {
		if p.PlaysHosts {
			names[p.Name] = true
			r.HostPeakRSSMB = max(r.HostPeakRSSMB, float64(p.End.GetPeakRssBytes()>>10)/1024)
			cpuUs += p.End.GetCpuUs()
			r.BytesSentPerHost += p.End.GetBytesSent()
			r.BytesReceivedPerHost += p.End.GetBytesReceived()
		}
	}
	r.HostProcesses, r.HostCPUS = len(names), float64(cpuUs/usPerMs)/1000
	hosts := max(hostsWithWeight(h), 1)
	r.HostConnections, r.ConnectionsPerHost = h.Connections, math.Round(100*float64(h.Connections)/float64(hosts))/100
	hostEpochs := uint64(hosts * max(len(h.Epochs), 1))
	r.BytesSentPerHost /= hostEpochs
	r.BytesReceivedPerHost /= hostEpochs
	for _, e := range r.Epochs {
		r.add(e.Pay)
		r.WorstAckMS = max(r.WorstAckMS, e.WorstAckMS)
	}
	return r
}

func hostsWithWeight(h *history.History) int {
	hosts := 0
	for _, role := range h.Roles {
		if role.GetBehaviour() != string(scenario.Fake) {
			hosts++
		}
	}
	return hosts
}

// Save writes the report to a JSON file.
func (r *Report) Save(path string) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

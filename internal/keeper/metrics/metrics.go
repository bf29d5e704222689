// Package metrics is what a keeper shows at /metrics. docs/monitoring.md lists it.
package metrics

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/keeper/latest"
	"kestrelgrid.example/assay/internal/keeper/members"
	"kestrelgrid.example/assay/internal/keeper/posts"
	"kestrelgrid.example/assay/internal/keeper/shelving"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/storage/proofs"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Metrics are one keeper's, so that several keepers can share a process.
type Metrics struct {
	// Registry gives all that /metrics shows, and Prefixed takes a metric under the keeper's prefix.
	Registry *prometheus.Registry
	Prefixed prometheus.Registerer

	Reruns, ProposalErrors, DamagedShares prometheus.Counter
	ModuleFails                           prometheus.Gauge
	SkippedEntries                        *prometheus.CounterVec
	epochCollector
}

// Sources are the parts of a keeper that its gauges read.
type Sources struct {
	// BackupTrouble is backups.Feeder.Trouble.
	BackupTrouble func() string
	// Checking reports the cores for samples, and CheckerSamples is checkers.Pool.Samples.
	Checking       func() *pb.CheckingStatus
	CheckerSamples func() uint64

	Core     *core.Core
	Latest   *latest.Record
	Health   *health.Monitor
	Posts    *posts.Intake
	Members  *members.Group
	Proofs   *proofs.Store
	Mover    *shelving.Mover
	Identity *keys.Identity
	Logger   *slog.Logger
	// Clock is the machine's wall clock.
	Clock func() time.Time
}

// UnknownKeeper labels a skipped entry that proves no keeper faulty.
const UnknownKeeper = "unknown"

// New registers the counters.
func New() *Metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	prefixed := prometheus.WrapRegistererWithPrefix("assay_keeper_", registry)
	with := promauto.With(prefixed)
	skipped := with.NewCounterVec(counter("skipped_entries_total", "Unsound log entries, by the keeper that they prove faulty."), []string{"faulty_keeper"})
	skipped.WithLabelValues(UnknownKeeper)
	return &Metrics{
		Registry:       registry,
		Prefixed:       prefixed,
		Reruns:         with.NewCounter(counter("reruns_total", "Rulings that this keeper worked out.")),
		ProposalErrors: with.NewCounter(counter("proposal_errors_total", "Failed tries to propose.")),
		DamagedShares:  with.NewCounter(counter("damaged_shares_total", "Its partial signatures that did not verify.")),
		SkippedEntries: skipped,
		ModuleFails:    with.NewGauge(prometheus.GaugeOpts{Name: "module_fails", Help: "1 if the open epoch's module failed when it was tried here."}),
	}
}

// Observe registers the gauges. Call it once, before Run.
func (m *Metrics) Observe(s *Sources) {
	for _, g := range slices.Concat(replicaGauges(s), rosterGauges(s), epochGauges(s), backupGauges(s), bucketGauges(s), keyGauges(s), rulesGauges(s), checkingGauges(s)) {
		promauto.With(m.Prefixed).NewGaugeFunc(prometheus.GaugeOpts{Name: g.name, Help: g.help}, g.read)
	}
	m.Sources = s
	m.Prefixed.MustRegister(badCopiesCounter(s), checkedSamplesCounter(s), &m.epochCollector)
}

func counter(name, help string) prometheus.CounterOpts {
	return prometheus.CounterOpts{Name: name, Help: help}
}

// gauge is a metric that is read at each scrape. It must not wait for the ledger or a disk.
type gauge struct {
	name, help string
	read       func() float64
}

func replicaGauges(s *Sources) []gauge {
	status := s.Health.Moment
	return []gauge{
		{"ready", "1 while /readyz succeeds.", func() float64 { return one(s.Health.Check() == nil) }},
		{"recovering", "1 from a start until it has caught up.", func() float64 { return one(status().Recovering) }},
		{"lagging", "1 while it does not keep up with the others.", func() float64 { return one(status().Lagging) }},
		{"leader", "The leader's ID, or 0.", func() float64 { return float64(status().Leader) }},
		{"term", "A number that rises with each new leader, and when a keeper joins or rejoins.", func() float64 { return float64(status().Term) }},
		{"forking_keeper", "A keeper that it has seen sign two histories, or 0.", func() float64 { return float64(cmp.Or(status().Faulty...)) }},
		{"deposed_keeper", "A leader that it has deposed in the last 10 minutes, or 0.", func() float64 { return float64(cmp.Or(status().Deposed...)) }},
		{"commit_index", "The last entry known to be committed.", func() float64 { return float64(status().Commit) }},
		{"applied_index", "The last entry applied.", func() float64 { return float64(status().Applied) }},
		{"live_keepers", "Keepers heard from lately.", func() float64 { return float64(len(status().Live)) }},
		{"voting_keepers", "Keepers that vote.", func() float64 { return float64(len(status().Members)) }},
		{"waiting_posts", "Posts that wait for their turn at the log.", func() float64 {
			return float64(s.Posts.Waiting())
		}},
		{"hosts_with_notes", "Hosts whose closing notes are held for the coming seal.", func() float64 { return float64(s.Core.HostsWithNotes()) }},
		{"record_time_seconds", "Record time.", func() float64 { return seconds(status().Record) }},
		{"record_time_offset_seconds", "Record time, less this machine's.", func() float64 {
			return seconds(status().Record - s.Clock().UnixMilli())
		}},
	}
}

func rosterGauges(s *Sources) []gauge {
	roster := func() *pb.Roster { return s.Latest.State().Roster }
	return []gauge{
		{"id", "Its ID.", func() float64 { return float64(s.Identity.ID()) }},
		{"roster_generation", "Rises with each change.", func() float64 { return float64(roster().GetGeneration()) }},
		{"roster_keepers", "Keepers in the roster.", func() float64 { return float64(len(roster().GetKeepers())) }},
		{"removed", "1 once it has left the roster.", func() float64 { return one(s.Latest.State().Removed) }},
		{"holds_share", "1 if it has its seed share.", func() float64 { return one(s.Members.HoldsShare(roster())) }},
		{"certificate_expiry_seconds", "When its TLS certificate expires.", func() float64 {
			return float64(s.Identity.Expires().Unix())
		}},
	}
}

func epochGauges(s *Sources) []gauge {
	open := func() *pb.Epoch { return s.Latest.State().Epoch }
	return []gauge{
		{"epoch", "The open epoch.", func() float64 { return float64(open().GetNumber()) }},
		{"phase", "Its phase, numbered as in the schema.", func() float64 { return float64(open().GetPhase()) }},
		{"due_seconds", "When it is to begin, or was to. With surprise, when its latest draw is due.", func() float64 {
			return seconds(cmp.Or(open().GetDrawAt(), open().GetDueAt()))
		}},
		{"seal_seconds", "When its work phase ends, or 0.", func() float64 { return seconds(open().GetSealAt()) }},
		{"deadline_seconds", "Its deadline, or 0.", func() float64 { return seconds(open().GetDeadline()) }},
		{"last_wait_seconds", "When its last wait for hosts ends, or 0.", func() float64 { return seconds(open().GetSecondDeadline()) }},
		{"served_until_seconds", "How far its clock has come.", func() float64 { return seconds(open().GetServedUntil()) }},
		{"outage_seconds", "What outages have added to its windows.", func() float64 { return seconds(open().GetOutageMs()) }},
		{"overdue_seconds", "How long ago its phase should have ended, or 0.", func() float64 {
			return seconds(protocol.OverdueMs(open(), s.Health.Moment().Record))
		}},
		{"held", "1 if the operator's hold covers it.", func() float64 { return one(protocol.Held(open())) }},
		{"epoch_length_seconds", "Its three windows together.", func() float64 {
			p := open().GetParams()
			return seconds(p.GetWorkMs() + p.GetValidationMs() + p.GetEscalationMs())
		}},
		{"carried_epochs", "Settlements in a row at which the old weights stood, for lack of any score.",
			func() float64 { return float64(open().GetCarriedEpochs()) }},
		{"unfound_proofs", "Proofs that it lacks, and that no keeper within reach had.",
			func() float64 { return float64(s.Proofs.Progress().Unfound) }},
		{"archived_epoch", "The last epoch in the archive.", func() float64 { return float64(s.Latest.Archived()) }},
	}
}

func seconds(ms int64) float64 { return float64(ms) / 1000 }

func one(is bool) float64 {
	if is {
		return 1
	}
	return 0
}

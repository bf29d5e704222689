// Package checks decides which samples a keeper runs, when it calls second committees,
// and when it gives a claim up. None of this is a rule of the record.
// It has no clock or goroutine. journal/keeper-checks.md has the reasons.
package checks

import (
	"bytes"
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/trust"
)

// Config is what a Planner needs.
type Config struct {
	Keeper  uint64
	Network []byte
	// Workers returns how many jobs run at once under some settings. Nil stands for one.
	Workers func(*pb.Params) int
	// Runner and Modules may be nil.
	Runner  *trust.Runner
	Modules *load.Cache
	// Secret is known to no other. It chooses the samples that this keeper runs in two engines.
	Secret []byte
	// Submit queues a command for the log. It calls done once the command is applied or given up.
	Submit func(command *pb.Command, done func())
}

// Moment is what a keeper knows of its surroundings.
type Moment struct {
	// Now is monotonic time.
	Now time.Duration
	// Live lists the keepers that can run samples: it hears them, and they keep up with the log.
	Live []uint64
	// Behind is set while it is not applying entries as they come. A lack of votes then means nothing.
	Behind bool
	// Crew is the keeper's own workers. With none, one is taken to be free.
	Crew *Crew
	// Checkers has a crew for each of its checkers.
	Checkers []*Crew
}

// Planner hands out one keeper's jobs. It is safe for concurrent use.
type Planner struct {
	config Config

	mu     sync.Mutex
	sealID []byte
	// classes has those of that seal which have claims.
	classes []*classPlanner
	// turn is the class that is asked first.
	turn int
	// coresNeeded has the bits of a float64.
	coresNeeded atomic.Uint64
}

// New returns a planner.
func New(config Config) *Planner { return &Planner{config: config} }

// Next returns the most urgent job of some class that is this keeper's to do now. If there is none, it says how
// long to wait before asking again, unless a job ends. A wait of 0 means until the next entry is applied.
func (p *Planner) Next(view *ledger.View, now Moment) (job *Job, wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	inRoster := protocol.FindKeeper(view.Roster().GetKeepers(), p.config.Keeper) != nil
	if !inRoster || view.Upgrading() || view.Phase() < pb.Phase_PHASE_VALIDATION {
		p.end()
		return nil, 0
	}
	if !bytes.Equal(p.sealID, view.Summary().GetSeal().GetId()) {
		p.begin(view, now.Now)
	}
	awaitsEntry := false
	for range p.classes {
		class := p.classes[p.turn%len(p.classes)]
		p.turn++
		crew, hasRoom := now.freestCrew(class.epoch)
		job, own := class.next(view, now, crew, hasRoom)
		switch {
		case job != nil:
			job.crew, job.ownCrew = crew, now.Crew
			crew.take(job.epoch)
			return job, own
		case own > 0:
			wait = min(cmp.Or(wait, own), own)
		case len(class.epoch.pending) > 0:
			awaitsEntry = true
		}
	}
	if awaitsEntry {
		wait = min(wait, leastSurveyGap)
	}
	return nil, wait
}

// end forgets a sealed epoch, but for the cores that it needed.
func (p *Planner) end() {
	p.noteCoresNeeded()
	p.sealID, p.classes = nil, nil
}

func (p *Planner) begin(view *ledger.View, now time.Duration) {
	seal := view.Summary().GetSeal()
	claims := make([]claim, protocol.SealedClaims(seal))
	p.end()
	p.sealID = seal.GetId()
	for part := range protocol.Parts(seal) {
		if part.Claims > 0 {
			p.classes = append(p.classes, newClassPlanner(p.config, view, part, claims, now))
		}
	}
}

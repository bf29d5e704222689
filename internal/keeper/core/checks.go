package core

import (
	"time"

	"kestrelgrid.example/assay/internal/keeper/checks"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// behindEntries is how many committed entries may wait to be applied before a lack of votes means nothing.
const behindEntries = 4

func (c *Core) newPlanner() *checks.Planner {
	return checks.New(checks.Config{
		Keeper: c.config.ID, Network: c.network, Workers: c.config.Workers, Runner: c.config.Runner, Modules: c.config.Modules,
		Secret: c.config.Signer.Sign(canon.New("keepers-secret").Bytes(c.network).Sum()), // this signature is never shown
		Submit: func(command *pb.Command, done func()) {
			c.outbox.add(command, func(ledger.Result) { done() })
		},
	})
}

// NextJob returns the samples that this keeper should run next. If there are none, it says how long to wait before
// asking again, where 0 means until the next Apply. Both it and the job may leave commands for the next Step. The crew may be nil.
func (c *Core) NextJob(now Moment, crew *checks.Crew, checkers ...*checks.Crew) (job *checks.Job, wait time.Duration) {
	// Others stand in for a keeper that lags, so its cores are better spent on catching up. One that has nothing
	// to apply may lag for good, and its word may be needed.
	hasEntries := now.Commit > now.Applied+behindEntries
	if now.Recovering || now.Lagging && hasEntries {
		return nil, MaxPause
	}
	behind := !now.Ready() || now.Lagging || hasEntries
	return c.planner.Next(c.View(), checks.Moment{Now: now.Now, Live: now.Working, Behind: behind, Crew: crew, Checkers: checkers})
}

// CoresNeeded is [checks.Planner.CoresNeeded].
func (c *Core) CoresNeeded() float64 { return c.planner.CoresNeeded() }

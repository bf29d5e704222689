package core

import (
	"cmp"
	"errors"
	"fmt"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// ErrOutdated means that the record has gone on to rules that this keeper does not know.
var ErrOutdated = errors.New("upgrade assay, and start it again on the same folders; nothing is lost")

func (c *Core) newestRules() uint32 { return cmp.Or(c.config.NewestRules, protocol.Version) }

// CheckRules fails with ErrOutdated if this keeper cannot run the epoch that follows a checkpoint.
func (c *Core) CheckRules(from *pb.Checkpoint) error {
	if from.GetVersion() > c.newestRules() { // guard: halt-if-outdated
		return fmt.Errorf("epoch %d runs under rules %d, and this program knows them only up to %d: %w",
			from.GetEpoch(), from.GetVersion(), c.newestRules(), ErrOutdated)
	}
	return nil
}

// HasLeftRaft reports whether the rules in force are of those that run on signed votes.
func (c *Core) HasLeftRaft() bool { return c.View().Rules() >= protocol.Version7 }

// queueReadiness corrects the record if that is wrong about whether this keeper knows the next rules.
func (c *Core) queueReadiness(now Moment) {
	if c.sayingReadiness.Load() || now.Lagging {
		return
	}
	view := c.View()
	word := &pb.Readiness{Keeper: c.config.ID, Version: c.newestRules(), SeenIndex: view.Index()}
	if !view.WantsReadiness(word) { // guard: say-readiness
		return
	}
	c.sayingReadiness.Store(true)
	c.outbox.add(&pb.Command{Kind: &pb.Command_Readiness{Readiness: word}}, func(ledger.Result) { c.sayingReadiness.Store(false) })
}

package core

import (
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// queueJoin puts the next roster in force, if it waits for this keeper and the keeper can do its part.
// The caller has checked that it is caught up.
func (c *Core) queueJoin(now Moment) {
	if c.joining.Load() || now.Lagging {
		return
	}
	view := c.View()
	join := view.WantedJoin(c.config.ID)
	if join == nil || !c.config.Prepared(view.NextRoster()) {
		return
	}
	c.joining.Store(true)
	c.outbox.add(&pb.Command{Kind: &pb.Command_Join{Join: join}}, func(ledger.Result) { c.joining.Store(false) })
}

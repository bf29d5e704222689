package core

import (
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ReportBacklog queues this keeper's word that known hosts' posts wait for it, if the record has a use for that. It does not block.
func (c *Core) ReportBacklog() {
	word := c.View().WantedBacklog(c.config.ID)
	if word != nil && c.reporting.CompareAndSwap(false, true) {
		c.outbox.add(&pb.Command{Kind: &pb.Command_Backlog{Backlog: word}}, func(ledger.Result) { c.reporting.Store(false) })
	}
}

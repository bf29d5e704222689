package core

import (
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ReportBackup queues this keeper's word on how far a backup reaches. Done is called as by Submit.
func (c *Core) ReportBackup(word *pb.Backup, done func(ledger.Result)) {
	c.outbox.add(&pb.Command{Kind: &pb.Command_Backup{Backup: word}}, done)
}

package operator

import (
	"context"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// isLastListed reports whether payments wait for just one backup, under rules that let an order list another.
func isLastListed(now *pb.GetSettingsResponse, id uint64) bool {
	listed := slices.DeleteFunc(slices.Clone(now.GetBackups()), (*pb.Backup).GetUnlisted)
	return len(listed) == 1 && listed[0].GetId() == id && id != ledger.UnopenedBackup && protocol.RulesOf(now.GetEpoch()) >= protocol.Version7
}

// refuseLossOfLastBackup judges an order that forgets a backup.
func (o Operator) refuseLossOfLastBackup(_ context.Context, now *pb.GetSettingsResponse, order *pb.Order) error {
	if !o.Cautious || len(order.GetListBackups()) > 0 || !isLastListed(now, order.GetForgetBackup()) {
		return nil
	}
	return fmt.Errorf("backup %d is the last that is listed, and no two keepers feed another; %w", order.GetForgetBackup(), ErrNeedsForce)
}

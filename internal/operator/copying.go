package operator

import (
	"context"
	"fmt"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func (o Operator) refuseWeakRoster(ctx context.Context, now *pb.GetSettingsResponse, order *pb.Order) error {
	if err := o.refuseOddRoster(ctx, now, order); err != nil {
		return err
	}
	return o.refuseLossOfHistory(ctx, now.GetRoster().GetKeepers(), order.GetRoster().GetKeepers())
}

// refuseLossOfHistory keeps a Cautious operator from removing a keeper while too many of the rest are still copying.
// A removal counts at once. A change with a newcomer needs no guard, since that waits until the history is safe.
func (o Operator) refuseLossOfHistory(ctx context.Context, from, to []*pb.Keeper) error {
	onlyRemoves := len(to) < len(from) && len(protocol.KeepersNotIn(to, from)) == 0
	if !o.Cautious || !onlyRemoves {
		return nil
	}
	var copying []uint64
	for _, report := range o.Client.Survey(ctx, surveyTimeout).GetKeepers() {
		if report.GetStatus().GetEpochsToCopy() > 0 && protocol.FindKeeper(to, report.GetKeeper()) != nil {
			copying = append(copying, report.GetKeeper())
		}
	}
	if len(to)-len(copying) >= protocol.Majority(len(to)) {
		return nil
	}
	slices.Sort(copying)
	return fmt.Errorf("keepers %v are still copying older epochs, and may need the one that would leave; "+
		"wait with `assay status --wait`, or %w", copying, ErrNeedsForce)
}

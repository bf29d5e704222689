package auditor

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// begin stores the epoch with which the audit begins, unless it has begun. That is the last that has settled, or the first whose
// credits may still be held if they are to be matched. An auditor that has matched them in an earlier network begins with epoch 1.
func (a *Auditor) begin(ctx context.Context, settled uint64) error {
	from := a.last
	neverMatched := from.First == 0 && from.Seen.Due.IsZero()
	switch {
	case a.Deposits != "" && (neverMatched || from.Unwatched):
		first, err := a.firstHeld(ctx, settled)
		if err != nil {
			return err
		}
		if next := max(from.Epoch+1, from.First); from.Epoch+from.First > 0 {
			first = min(first, next)
		}
		if first <= from.Epoch {
			from.Epoch, from.After = 0, ""
		}
		from.First = first
	case neverMatched && from.Epoch == 0:
		from.First = max(settled, 1)
	default:
		return nil
	}
	from.Unwatched = a.Deposits == ""
	return a.advance(from)
}

// firstHeld returns an epoch before which no credit is held any more. An epoch counts for at most its period, as holds outlast an outage.
func (a *Auditor) firstHeld(ctx context.Context, settled uint64) (uint64, error) {
	if settled <= 1 {
		return 1, nil
	}
	now, err := a.client.GetSettings(ctx, new(pb.GetSettingsRequest))
	if err != nil {
		return 0, err
	}
	later, err := a.client.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: settled})
	if err != nil {
		return 0, err
	}
	first := settled
	for leftMs := int64(now.GetPayoutDelayMs()); leftMs > 0 && first > 1; first-- {
		earlier, err := a.client.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: first - 1})
		if err != nil {
			return 0, err
		}
		leftMs -= min(later.GetEpoch().GetSettledAt()-earlier.GetEpoch().GetSettledAt(), protocol.PeriodMs(later.GetEpoch().GetParams()))
		later = earlier
	}
	return first, nil
}

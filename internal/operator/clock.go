package operator

import (
	"context"
	"slices"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// clocksAgree is how far apart two sound keepers' answers about the time can be.
const clocksAgree = time.Minute

// RecordTime returns the record's time, on which two keepers agree unless there is only one.
func (o Operator) RecordTime(ctx context.Context) (time.Time, error) {
	now, err := o.settings(ctx)
	if err != nil {
		return time.Time{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	keepers := now.GetRoster().GetKeepers()
	answers := make(chan int64, len(keepers))
	for _, k := range keepers {
		go func() {
			status, _ := o.Client.Via(k.GetId()).GetStatus(ctx, new(pb.GetStatusRequest))
			answers <- status.GetNow()
		}()
	}
	var heard []time.Time
	for range keepers {
		stamp := <-answers
		if stamp == 0 {
			continue
		}
		at := time.UnixMilli(stamp)
		if len(keepers) == 1 || slices.ContainsFunc(heard, func(other time.Time) bool { return at.Sub(other).Abs() < clocksAgree }) {
			return at, nil
		}
		heard = append(heard, at)
	}
	return time.Time{}, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no two keepers agree on the time")
}

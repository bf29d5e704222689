package fault

import (
	"context"

	"kestrelgrid.example/assay/internal/lab/testnet/monitor"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// await waits until record time reaches a moment. It looks again each time,
// because an outage can move a time that was announced.
func (p *Player) await(ctx context.Context, epoch uint64, at scenario.Moment) error {
	return p.Monitor.Await(ctx, func(view monitor.View) bool {
		stamp, known := due(p.Scenario.Timing, p.Monitor.Epoch, epoch, at)
		if !known {
			return view.Open.GetNumber() > epoch // it came and went between two polls
		}
		return view.Now >= stamp
	})
}

// due returns the record time of a moment, once the record has announced
// enough. A moment that comes before its own anchor is announced is counted
// from the anchor before that.
func due(t scenario.Timing, seen func(uint64) *pb.Epoch, epoch uint64, at scenario.Moment) (stamp int64, known bool) {
	e, sinceWork := seen(epoch), t.SinceWork(at)
	from := func(anchor scenario.Anchor, stamp int64) (int64, bool) {
		return stamp + (sinceWork - t.SinceWork(scenario.Moment{Anchor: anchor})).Milliseconds(), stamp != 0
	}
	switch {
	case sinceWork < 0 && epoch == 1:
		return 0, true
	case sinceWork < 0:
		// The epoch begins a period after the one before it, and never before that one's deadline.
		stamp, known = due(t, seen, epoch-1, scenario.Moment{Anchor: scenario.Deadline, Offset: sinceWork})
		before := seen(epoch - 1)
		return max(stamp, before.GetDueAt()+protocol.PeriodMs(before.GetParams())+sinceWork.Milliseconds()), known
	case at.Anchor == scenario.Work:
		return from(scenario.Work, e.GetWorkAt())
	case at.Anchor == scenario.Seal || sinceWork <= t.Work.Duration:
		return from(scenario.Seal, max(e.GetSealAt(), e.GetSealedAt()))
	}
	return from(scenario.Deadline, e.GetDeadline())
}

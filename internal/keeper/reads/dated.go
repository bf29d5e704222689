package reads

import (
	"context"
	"time"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// undoWork is what a client is charged for each later change that a look-up leaves out. docs/limits.md states it.
const undoWork = 200 * time.Nanosecond

// Dated makes a look-up as of the entry that its request asks for, if any, and says in the answer which that was.
func Dated[Q, R pb.Dated](ctx context.Context, request Q, lookUp func(context.Context, Q) (R, error)) (R, error) {
	if request.GetAsOf() == nil {
		return lookUp(ctx, request)
	}
	ctx = health.AsOf(ctx, request.GetAsOf().GetIndex())
	answer, err := lookUp(ctx, request)
	view := health.DatedView(ctx)
	if view == nil {
		return answer, err
	}
	chargeForUndoing(ctx, view)
	serve.KeepOutOfCaches(ctx)
	if err == nil {
		pb.SetAsOf(answer, &pb.AsOf{Index: view.Index(), Rules: protocol.RulesOf(view.Summary())})
	}
	return answer, err
}

func chargeForUndoing(ctx context.Context, view *ledger.View) {
	serve.Charge(ctx, time.Duration(view.Undone())*undoWork)
}

// epoch is Core.Epoch, but keeps to a dated look-up's entry.
func (s *Service) epoch(ctx context.Context, number uint64) (epochs.Epoch, error) {
	if view := health.DatedView(ctx); view != nil && (number == 0 || number == view.Number()) {
		return epochs.InMemory(view), nil
	}
	return s.Core.Epoch(number)
}

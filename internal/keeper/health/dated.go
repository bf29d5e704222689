package health

import (
	"context"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// date is the one entry as of which a look-up reads the open epoch.
type date struct {
	// index is 0 for the latest.
	index uint64
	view  atomic.Pointer[ledger.View]
}

type dateKey struct{}

// AsOf returns a context in which ConfirmedView always gives the same exact View: that of an entry, or for 0 of the latest.
func AsOf(ctx context.Context, index uint64) context.Context {
	return context.WithValue(ctx, dateKey{}, &date{index: index})
}

// DatedView returns that View, or nil if none has been asked for.
func DatedView(ctx context.Context) *ledger.View {
	if d, isDated := ctx.Value(dateKey{}).(*date); isDated {
		return d.view.Load()
	}
	return nil
}

func (m *Monitor) viewAsOf(ctx context.Context, d *date) (*ledger.View, error) {
	if view := d.view.Load(); view != nil {
		return view, nil
	}
	if d.index == 0 || d.index > m.core.View().Index() {
		if err := m.Barrier(ctx); err != nil {
			return nil, err
		}
	}
	view, err := m.currentView()
	if err != nil {
		return nil, err
	}
	if d.index != 0 {
		view = m.core.ViewAt(d.index)
	}
	if view != nil {
		view = view.Exact()
	}
	if view == nil {
		return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "the entry to read is not among the open epoch's latest")
	}
	d.view.Store(view)
	return view, nil
}

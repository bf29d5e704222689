package health

import (
	"context"
	"sync/atomic"
	"time"
)

// condition says whether this keeper is in some state, such as in service, and tells waiters when that ends.
type condition struct{ period atomic.Pointer[period] }

// period is one stretch of that state.
type period struct {
	ctx context.Context
	end context.CancelFunc
	// endedAt is nil while it lasts.
	endedAt atomic.Pointer[time.Time]
}

func (p *condition) begin() {
	ctx, end := context.WithCancel(context.Background())
	p.period.Store(&period{ctx: ctx, end: end})
}

func (p *condition) end() {
	last := p.period.Load()
	last.endedAt.CompareAndSwap(nil, new(time.Now()))
	last.end()
}

// endedFor returns how long ago the state ended, or 0 while it lasts.
func (p *condition) endedFor() time.Duration {
	if at := p.period.Load().endedAt.Load(); at != nil {
		return time.Since(*at)
	}
	return 0
}

// current returns a context that is done once the state has ended.
func (p *condition) current() context.Context { return p.period.Load().ctx }

func (p *condition) active() bool { return p.current().Err() == nil }

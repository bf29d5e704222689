package explorer

import (
	"context"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var errNoQuorum = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no keeper that answers has a quorum")

// source says whom the explorer asks. A client leaves any keeper that lacks a quorum, even
// for one that hangs. So while none has a quorum, calls go to one that is known to answer.
type source struct {
	// lone is that keeper, or 0 if the client chooses.
	lone uint64
	// current ends when another source takes over.
	current context.Context
	replace context.CancelFunc
}

func newSource(lone uint64) *source {
	s := &source{lone: lone}
	s.current, s.replace = context.WithCancel(context.Background())
	return s
}

// chooseSource asks all keepers at once how they stand. Without a quorum it takes the one that has most of the record.
func (r *record) chooseSource() {
	old := r.source.Load()
	survey, err := r.survey()
	if err != nil {
		return
	}
	r.unserved.Store(!survey.GetReady())
	var furthest *pb.NetworkStatus_Report
	for _, report := range survey.GetKeepers() {
		if report.GetStatus() != nil && (furthest == nil || report.GetStatus().GetApplied() > furthest.GetStatus().GetApplied()) {
			furthest = report
		}
	}
	lone := furthest.GetKeeper()
	if survey.GetReady() {
		lone = 0
	}
	if lone != old.lone && r.source.CompareAndSwap(old, newSource(lone)) {
		old.replace()
	}
}

// fromSource runs a read, and runs it again if its lateness or its failure leads to another source.
func (r *record) fromSource(ctx context.Context, read func(context.Context, *client.Client) error) error {
	for {
		s := r.source.Load()
		err := r.try(ctx, s, read)
		if pb.ReasonOf(err) == pb.Reason_REASON_UNAVAILABLE && s.current.Err() == nil {
			r.chooseSource()
		}
		if err == nil || ctx.Err() != nil || r.source.Load() == s {
			return err
		}
	}
}

func (r *record) try(ctx context.Context, s *source, read func(context.Context, *client.Client) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.current, cancel)()
	late := time.AfterFunc(patience, func() {
		for again := true; again; again = wake.Sleep(ctx, surveyTimeout/2, nil) {
			r.chooseSource()
		}
	})
	defer late.Stop()
	if s.lone != 0 {
		return read(ctx, r.client.Via(s.lone))
	}
	return read(ctx, r.client)
}

// read is fromSource within the budget.
func (r *record) read(ctx context.Context, read func(context.Context, *client.Client) error) error {
	return r.spend(ctx, func() error { return r.fromSource(ctx, read) })
}

// call is read for a method of the client.
func call[Q, A any](ctx context.Context, r *record, method func(*client.Client, context.Context, Q) (A, error), request Q) (answer A, err error) {
	err = r.read(ctx, func(ctx context.Context, c *client.Client) (err error) {
		answer, err = method(c, ctx, request)
		return err
	})
	return answer, err
}

// blame returns the cause of a page's failure. Calls that wait for lost keepers fill the budget too.
func (r *record) blame(err error) error {
	if pb.ReasonOf(err) == pb.Reason_REASON_OVERLOADED && r.unserved.Load() {
		return errNoQuorum
	}
	return err
}

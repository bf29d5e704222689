package explorer

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var errNoQuorum = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no keeper that answers has a quorum")

// source says whom the explorer asks. A client leaves any keeper that lacks a quorum, even for one that hangs,
// and takes longer to get past two that hang than a page may. So in such times calls go to those that are known to answer.
type source struct {
	// lone is the one keeper that is asked while none has a quorum. Otherwise it is 0, and the client chooses.
	lone uint64
	// absent are the keepers that the client is to avoid, and witnesses the others that answer beside a lone one.
	absent, witnesses []uint64
	// current ends when another source takes over.
	current context.Context
	replace context.CancelFunc
}

func newSource(lone uint64, absent, witnesses []uint64) *source {
	s := &source{lone: lone, absent: absent, witnesses: witnesses}
	s.current, s.replace = context.WithCancel(context.Background())
	return s
}

// chooseSource asks all keepers at once how they stand.
func (r *record) chooseSource() {
	old := r.source.Load()
	survey, err := r.survey()
	if err != nil {
		return
	}
	r.unserved.Store(!survey.GetReady())
	lone, absent, witnesses := sourceFor(survey)
	differs := lone != old.lone || !slices.Equal(absent, old.absent) || !slices.Equal(witnesses, old.witnesses)
	if differs && r.source.CompareAndSwap(old, newSource(lone, absent, witnesses)) {
		old.replace()
	}
}

// reconsider looks for a better source. A survey waits for keepers that hang,
// so no page waits for one while the lone keeper says that nothing has changed.
func (r *record) reconsider(ctx context.Context, s *source) {
	if s.lone != 0 {
		ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
		defer cancel()
		if status, err := r.client.Via(s.lone).GetStatus(ctx, new(pb.GetStatusRequest)); err == nil && !client.Serves(status) {
			go r.chooseSource()
			return
		}
	}
	r.chooseSource()
}

// sourceFor returns the keepers that do not serve. If none does, it returns the one that has most of the record, and the others that answer.
func sourceFor(survey *pb.NetworkStatus) (lone uint64, absent, witnesses []uint64) {
	var furthest *pb.NetworkStatus_Report
	for _, report := range survey.GetKeepers() {
		status := report.GetStatus()
		if !client.Serves(status) {
			absent = append(absent, report.GetKeeper())
		}
		if status != nil && (furthest == nil || status.GetApplied() > furthest.GetStatus().GetApplied()) {
			furthest = report
		}
	}
	if survey.GetReady() {
		return 0, absent, nil
	}
	for _, report := range survey.GetKeepers() {
		if report.GetStatus() != nil && report != furthest {
			witnesses = append(witnesses, report.GetKeeper())
		}
	}
	return furthest.GetKeeper(), nil, witnesses
}

// fromSource runs a read, and runs it again if its lateness or its failure leads to another source.
func (r *record) fromSource(ctx context.Context, read func(context.Context, *client.Client) error) error {
	for {
		s := r.source.Load()
		err := r.try(ctx, s, read)
		if pb.ReasonOf(err) == pb.Reason_REASON_UNAVAILABLE && s.current.Err() == nil {
			r.reconsider(ctx, s)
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
	r.client.Avoid(s.absent)
	return read(ctx, r.client)
}

// read is fromSource within the budget.
func (r *record) read(ctx context.Context, read func(context.Context, *client.Client) error) error {
	if r.held && r.head().status == nil {
		return errNoQuorum // no keeper answers
	}
	return r.spend(ctx, func() error { return r.fromSource(ctx, read) })
}

// call is read for a method of the client. If a witness gainsays a lone keeper, the client looks for two that agree.
func call[Q any, A proto.Message](ctx context.Context, r *record, method func(*client.Client, context.Context, Q) (A, error), request Q) (answer A, err error) {
	err = r.read(ctx, func(ctx context.Context, c *client.Client) (err error) {
		answer, err = method(c, ctx, request)
		if client.Retryable(err) {
			return err
		}
		agrees := func(ctx context.Context, witness *client.Client) (bool, error) {
			other, refusal := method(witness, ctx, request)
			if refusal != nil && pb.ReasonOf(refusal) != pb.Reason_REASON_NOT_FOUND {
				return false, refusal
			}
			return pb.ReasonOf(refusal) == pb.ReasonOf(err) && proto.Equal(answer, other), nil
		}
		if r.isGainsaid(ctx, agrees) {
			answer, err = method(r.client, ctx, request)
		}
		return err
	})
	return answer, err
}

// isGainsaid reports whether a witness differs from the lone keeper, and none agrees. One that fails has no opinion, as it may be behind.
func (r *record) isGainsaid(ctx context.Context, agrees func(context.Context, *client.Client) (bool, error)) (gainsaid bool) {
	for _, witness := range r.source.Load().witnesses {
		ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
		same, err := agrees(ctx, r.client.Via(witness))
		cancel()
		if same {
			return false
		}
		gainsaid = gainsaid || err == nil
	}
	return gainsaid
}

// blame returns the cause of a page's failure. Calls that wait for lost keepers fill the budget too.
func (r *record) blame(err error) error {
	if pb.ReasonOf(err) == pb.Reason_REASON_OVERLOADED && r.unserved.Load() {
		return errNoQuorum
	}
	return err
}

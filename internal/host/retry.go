package host

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/support/retry"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	firstPause, longestPause = 50 * time.Millisecond, time.Second
	// An upgrade takes a person, so a host that waits for one asks seldom.
	longestUpgradePause = 15 * time.Second
	// logEvery is how often a request that keeps failing is reported.
	logEvery = 30 * time.Second
)

// retrier spaces out the tries at one request, and logs their failures.
type retrier struct {
	pauses            retry.Pauses
	triedAt, loggedAt time.Time
}

func newRetrier() retrier {
	return retrier{pauses: retry.Doubling(firstPause, longestPause), triedAt: time.Now()}
}

// wait pauses after a failure, or until ctx ends. It adds no pause to those of a client that has tried for all its patience.
func (r *retrier) wait(ctx context.Context, log *slog.Logger, what string, err error) {
	if ctx.Err() != nil {
		return
	}
	defer func() { r.triedAt = time.Now() }()
	level, message, longest := slog.LevelWarn, "cannot "+what+" yet", longestPause
	switch {
	case errors.Is(err, errNewerRules):
		level, message, longest = slog.LevelError, "this host must be upgraded", longestUpgradePause
	case keepersAreOlder(err):
		// It goes on asking often, since it may have a claim to open as soon as they are.
		level, message = slog.LevelError, "the keepers must be upgraded"
	}
	if time.Since(r.loggedAt) > logEvery {
		r.loggedAt = time.Now()
		log.Log(ctx, level, message, "why", err, "advice", advise(err))
	}
	if client.Retryable(err) && time.Since(r.triedAt) >= client.DefaultPatience {
		return
	}
	r.pauses.MaxInterval = longest
	_ = retry.Wait(ctx, min(r.pauses.NextBackOff(), longest), err) // the caller notices the end of ctx
}

// retryAndReport is retry that also reports a final refusal, unless its reason is one of those expected.
func (t *epochRun) retryAndReport(ctx context.Context, what string, send func() error, expected ...pb.Reason) error {
	err := t.retry(ctx, what, send)
	if reason := pb.ReasonOf(err); reason != pb.Reason_REASON_UNSPECIFIED && !slices.Contains(expected, reason) {
		t.reportRefusal(what, err)
	}
	return err
}

func (t *epochRun) reportRefusal(what string, err error) {
	t.counters.Refusals.Add(1)
	t.log.Warn("cannot "+what, "reason", pb.ReasonOf(err), "why", err, "advice", advise(err))
}

// retry repeats a request until it succeeds, is refused for good, or ctx ends.
// It sends nothing while the network follows other rules than the host.
func (t *epochRun) retry(ctx context.Context, what string, send func() error) error {
	for pause := newRetrier(); t.awaitKnownRules(ctx); {
		before := t.host.view.Load()
		err := send()
		switch pb.ReasonOf(err) {
		case pb.Reason_REASON_UNSPECIFIED, pb.Reason_REASON_UNAVAILABLE, pb.Reason_REASON_OVERLOADED,
			pb.Reason_REASON_TOO_EARLY, pb.Reason_REASON_NOT_SEALED:
		case pb.Reason_REASON_DRIFTED:
			// A new view ends ctx if it differs. If the look-up fails, the next refusal repeats it.
			t.counters.Refusals.Add(1)
			_ = t.host.look(ctx)
		case pb.Reason_REASON_WRONG_KEY:
			// The key may be put back, and there is no new view until then.
			t.reportRefusal(what, err)
			_ = t.host.look(ctx)
			select {
			case <-before.superseded:
			case <-ctx.Done():
			}
		default:
			return err
		}
		if err == nil {
			return nil
		}
		pause.wait(ctx, t.log, what, err)
	}
	return ctx.Err()
}

// awaitKnownRules waits while the rules differ, and reports whether ctx is still live.
func (t *epochRun) awaitKnownRules(ctx context.Context) bool {
	for v := t.host.view.Load(); v.rulesDiffer && ctx.Err() == nil; v = t.host.view.Load() {
		select {
		case <-v.superseded:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

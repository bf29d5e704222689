package host

import (
	"context"
	"log/slog"
	"time"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// backoff spaces out the tries at one request.
type backoff struct {
	pause    time.Duration
	loggedAt time.Time
}

// wait pauses after a failure, and reports whether ctx is still live.
func (b *backoff) wait(ctx context.Context, log *slog.Logger, what string, err error) bool {
	const firstPause, longestPause, logEvery = 50 * time.Millisecond, time.Second, 30 * time.Second
	if ctx.Err() != nil {
		return false
	}
	if time.Since(b.loggedAt) > logEvery {
		b.loggedAt = time.Now()
		log.Warn("cannot "+what+" yet", "why", err, "advice", advise(err))
	}
	b.pause = min(max(2*b.pause, firstPause), longestPause)
	return client.Pause(ctx, b.pause, err) == nil
}

// persist repeats a request until it succeeds, is refused for good, or ctx
// ends. It logs a final refusal with what to do about it.
func (t *term) persist(ctx context.Context, what string, send func() error) error {
	for pause := (backoff{}); ; {
		err := send()
		switch pb.ReasonOf(err) {
		case pb.Reason_REASON_UNSPECIFIED, pb.Reason_REASON_UNAVAILABLE, pb.Reason_REASON_OVERLOADED,
			pb.Reason_REASON_TOO_EARLY, pb.Reason_REASON_NOT_SEALED:
		case pb.Reason_REASON_DRIFTED:
			// A new view ends ctx if it differs. If the look-up fails, the next refusal repeats it.
			t.counters.Refusals.Add(1)
			_ = t.host.watch(ctx, 0, 0)
		default:
			t.counters.Refusals.Add(1)
			t.log.Warn("cannot "+what, "reason", pb.ReasonOf(err), "why", err, "advice", advise(err))
			return err
		}
		if err == nil {
			return nil
		}
		if !pause.wait(ctx, t.log, what, err) {
			return ctx.Err()
		}
	}
}

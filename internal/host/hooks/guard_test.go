package hooks

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
)

// rig is a guard whose hooks set a flag. Nothing reads its reports.
type rig struct {
	t      *testing.T
	paused atomic.Bool
	// alone is nil if there was no earlier guard.
	alone, taken chan struct{}
	requests     *io.PipeWriter
	signal       context.CancelFunc
	// trouble is what a hook runs before it resumes the job, or after it has paused it.
	trouble atomic.Pointer[Hook]
}

func startRig(t *testing.T) *rig { return startRigAfter(t, nil) }

func startRigAfter(t *testing.T, earlier chan struct{}) *rig {
	requests, writer := io.Pipe()
	unread, reports := io.Pipe()
	ctx, signal := context.WithCancel(context.Background())
	r := &rig{t: t, requests: writer, signal: signal, alone: earlier, taken: make(chan struct{})}
	r.paused.Store(true)
	r.suffer(func(context.Context) error { return nil })
	before := func(ctx context.Context) error {
		r.paused.Store(true)
		return (*r.trouble.Load())(ctx)
	}
	after := func(ctx context.Context) error {
		err := (*r.trouble.Load())(ctx)
		r.paused.CompareAndSwap(true, err != nil)
		return err
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		Guard(ctx, before, after, r, requests, reports)
	}()
	t.Cleanup(func() {
		_ = writer.Close()
		<-ended
		_ = unread.Close()
	})
	r.want("at the start, after a guard that was killed", 0, false)
	return r
}

func (r *rig) Inherited() bool        { return r.alone != nil }
func (r *rig) Alone() <-chan struct{} { return r.alone }
func (*rig) Leave()                   {}
func (r *rig) Taken() <-chan struct{} { return r.taken }

func (r *rig) suffer(trouble Hook) { r.trouble.Store(&trouble) }

func (r *rig) pause(number int) {
	r.t.Helper()
	fmt.Fprintf(r.requests, pauseLine, number)
	r.want("when asked", 0, true)
}

func (r *rig) want(when string, after time.Duration, paused bool) {
	r.t.Helper()
	time.Sleep(after)
	synctest.Wait()
	if r.paused.Load() != paused {
		r.t.Fatalf("%s, the job's pause is %v", when, !paused)
	}
}

func hang(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func taking(d time.Duration) Hook {
	return func(ctx context.Context) error {
		wake.Sleep(ctx, d, nil)
		return ctx.Err()
	}
}

func fail(context.Context) error { return errors.New("failed") }

// forTries returns a trouble that is over after some runs.
func forTries(tries int, trouble Hook) Hook {
	return func(ctx context.Context) error {
		tries--
		if tries < 0 {
			return nil
		}
		return trouble(ctx)
	}
}

func TestTheJobIsResumedHoweverThePauseEndsAndWhateverTheHooksDo(t *testing.T) {
	slow := func(ctx context.Context) error {
		select {
		case <-time.After(5 * firstPatience):
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	for how, end := range map[string]func(*rig){
		"the work ends":          func(r *rig) { fmt.Fprint(r.requests, resumeLine) },
		"the host dies":          func(r *rig) { _ = r.requests.Close() },
		"the host freezes":       func(*rig) { time.Sleep(longestSilence) },
		"the guard is signalled": func(r *rig) { r.signal() },
	} {
		for what, c := range map[string]struct {
			before, after Hook
			within        time.Duration
		}{
			"sound hooks":        {},
			"a pause that hangs": {before: forTries(1, hang)},
			"a pause that fails": {before: forTries(1, fail)},
			"resumes that hang":  {after: forTries(2, hang), within: time.Minute},
			"resumes that fail":  {after: forTries(3, fail), within: 8 * firstGap},
			"a slow resume":      {after: slow, within: 4 * time.Minute},
		} {
			t.Run(how+", with "+what, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					r := startRig(t)
					if c.before != nil {
						r.suffer(c.before)
					}
					r.pause(1)
					if c.after != nil {
						r.suffer(c.after)
					}
					end(r)
					r.want("afterwards", c.within, false)
				})
			})
		}
	}
}

func TestAPauseLastsWhileItIsRepeatedEvenIfNobodyReadsTheReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRig(t)
		for number := 1; number <= 2*waitingReports; number++ {
			for range 3 {
				r.pause(number)
				r.want("before the host falls silent", longestSilence-time.Second, true)
			}
			fmt.Fprint(r.requests, resumeLine)
			r.want("after the work", 0, false)
		}
	})
}

func TestAResumeThatKeepsFailingIsTriedAgainAfterTheNextWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRig(t)
		r.suffer(fail)
		r.pause(1)
		r.want("while the hook fails", time.Hour, true)
		r.pause(2)
		r.want("while it still fails", time.Hour, true)
		r.suffer(forTries(0, fail))
		r.want("once it is mended", longestGap, false)
	})
}

func TestAPauseThatLandsAfterItsHookWasKilledIsUndone(t *testing.T) {
	for _, hostDies := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := startRig(t)
			r.suffer(forTries(1, hang))
			r.pause(1)
			fmt.Fprint(r.requests, resumeLine)
			if hostDies {
				r.signal()
			}
			r.want("after the work", 10*time.Minute, false)
			r.paused.Store(true)
			r.want("after the pause has landed", longestGap, false)
		})
	}
}

func TestAGuardWithNoHostGoesOnUntilAnotherTakesOver(t *testing.T) {
	for _, taken := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := startRig(t)
			r.pause(1)
			r.suffer(fail)
			r.signal()
			if taken {
				close(r.taken)
			}
			r.want("while the hook fails", 24*time.Hour, true)
			r.suffer(forTries(0, fail))
			r.want("once it is mended", longestGap, taken)
		})
	}
}

func TestASlowResumeIsCutShortOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const takes = firstPatience + time.Second
		r := startRig(t)
		for number, wait := range []time.Duration{time.Hour, takes} {
			r.suffer(forTries(0, fail))
			r.pause(number + 1)
			r.suffer(func(ctx context.Context) error {
				wake.Sleep(ctx, takes, nil)
				return ctx.Err()
			})
			fmt.Fprintln(r.requests)
			r.want("after the work", wait, false)
		}
	})
}

func TestAQuickResumeCutsNoLaterSlowOneShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = firstPatience + time.Second
		r := startRig(t)
		for number, c := range []struct{ takes, within time.Duration }{{slow, time.Hour}, {0, 0}, {slow, slow}} {
			r.suffer(forTries(0, fail))
			r.pause(number + 1)
			r.suffer(taking(c.takes))
			fmt.Fprintln(r.requests)
			r.want("after the work", c.within, false)
		}
	})
}

func TestASlowResumeFinishesThoughPausesInterruptItsTries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = firstPatience + time.Second
		r := startRig(t)
		for number, gap := range []time.Duration{firstPatience, slow} {
			r.suffer(forTries(0, fail))
			r.pause(number + 1)
			r.suffer(taking(slow))
			fmt.Fprint(r.requests, resumeLine)
			r.want("after the work", gap, gap < slow)
		}
	})
}

func TestAResumeThatHungOnceDelaysNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startRig(t)
		for number := range 3 {
			r.pause(number + 1)
			r.suffer(forTries(1, hang))
			fmt.Fprintln(r.requests)
			r.want("after one hung resume", firstPatience+firstGap, false)
		}
	})
}

func TestAPauseWaitsForAnEarlierGuardUnlessThatIsFrozen(t *testing.T) {
	for _, wait := range []time.Duration{0, longestPatience} {
		synctest.Test(t, func(t *testing.T) {
			r := startRigAfter(t, make(chan struct{}))
			time.Sleep(wait)
			fmt.Fprintf(r.requests, pauseLine, 1)
			r.want("beside the earlier guard", time.Second, wait > 0)
			close(r.alone)
			r.want("once that has finished", 0, true)
		})
	}
}

package hooks

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
)

// A host writes these to its guard, one a line. pauseLine has the number of the pause, and is repeated while that lasts.
const (
	pauseLine  = "pause %d\n"
	resumeLine = "resume\n"
)

const (
	// longestSilence is how long a pause outlasts the host's last word, as when the host is frozen.
	longestSilence = 10 * time.Second
	// The hook after the work is ended and run again if it takes longer than its patience.
	// That starts at twice its longest success, and doubles with each try.
	firstPatience, longestPatience = 15 * time.Second, 8 * time.Minute
	// If it fails, it is run again after a gap that doubles.
	firstGap, longestGap = time.Second, time.Minute
	// A hook before the work that fails or is killed may have left the pausing to another process, which
	// can finish after the resume. So that is repeated, with the same gaps, for lateLanding.
	lateLanding = time.Hour
	// waitingReports is how many reports may wait for a host that does not read.
	waitingReports = 16
)

// report is a guard's word that a hook has ended.
type report struct {
	// Running is set instead, in answer to each request, while the job is known to run.
	Running bool
	// Pause is the number of the pause that the hook began, or 0 for the hook after the work.
	Pause uint64
	Took  time.Duration
	Error string
}

// Hook runs to its end, or until ctx ends.
type Hook func(ctx context.Context) error

type guard struct {
	before, after Hook
	post          Post
	// wanted is the number of the pause that the host asks for, or 0.
	wanted   atomic.Uint64
	hostGone atomic.Bool
	jobRuns  atomic.Bool
	changed  wake.Signal
	reports  chan report
	// repeatUntil is how long a pause may still land.
	repeatUntil time.Time
	// sharedUntil is how long an earlier guard's hook may still run, unless that guard is frozen.
	sharedUntil time.Time
	// patience is that of the next try at a resume, and longestSuccess the time of the slowest that worked.
	patience, longestSuccess time.Duration
}

// Guard runs the hooks, one at a time, as a host asks. Once the requests or ctx end, it resumes the job and returns.
// It resumes the job first of all too, since the last guard may have been killed.
func Guard(ctx context.Context, before, after Hook, post Post, requests io.Reader, reports io.Writer) {
	g := &guard{before: before, after: after, post: post, reports: make(chan report, waitingReports), patience: firstPatience}
	if post.Inherited() {
		g.repeatUntil, g.sharedUntil = time.Now().Add(lateLanding), time.Now().Add(longestPatience)
	}
	ended := make(chan struct{})
	defer close(ended)
	go g.write(reports, ended)
	go g.listen(requests)
	defer context.AfterFunc(ctx, g.loseHost)()
	for {
		if interrupted := g.resume(); !interrupted {
			g.await(func() bool { return g.pause() != 0 || g.hostGone.Load() })
			if g.hostGone.Load() {
				return
			}
		}
		g.keepPaused()
	}
}

func (g *guard) write(reports io.Writer, ended <-chan struct{}) {
	for {
		select {
		case r := <-g.reports:
			_ = json.NewEncoder(reports).Encode(r) // the host may have gone
		case <-ended:
			return
		}
	}
}

func (g *guard) listen(requests io.Reader) {
	defer g.loseHost()
	silence := time.AfterFunc(longestSilence, func() { g.want(0) })
	defer silence.Stop()
	for lines := bufio.NewScanner(requests); lines.Scan(); {
		var pause uint64
		_, _ = fmt.Sscanf(lines.Text()+"\n", pauseLine, &pause) // any other line resumes
		silence.Reset(longestSilence)
		g.want(pause)
		if g.jobRuns.Load() {
			g.report(report{Running: true})
		}
	}
}

func (g *guard) want(pause uint64) {
	if g.wanted.Swap(pause) != pause {
		g.changed.Fire()
	}
}

func (g *guard) loseHost() {
	g.post.Leave()
	g.hostGone.Store(true)
	g.changed.Fire()
}

// pause returns the number of the pause that is to be in force, or 0.
func (g *guard) pause() uint64 {
	if g.hostGone.Load() {
		return 0
	}
	return g.wanted.Load()
}

func (g *guard) await(condition func() bool) {
	for changed := g.changed.Wait(); !condition(); changed = g.changed.Wait() {
		<-changed
	}
}

// keepPaused runs the hook before the work, and returns when the pause is over. That also ends the hook.
func (g *guard) keepPaused() {
	pause := g.pause()
	if pause == 0 {
		return
	}
	g.jobRuns.Store(false)
	ctx, end := context.WithCancel(context.Background())
	go func() {
		g.await(func() bool { return g.pause() != pause })
		end()
	}()
	wake.Sleep(ctx, time.Until(g.sharedUntil), g.post.Alone())
	if ctx.Err() != nil {
		return
	}
	succeeded := g.run(ctx, g.before, pause)
	<-ctx.Done()
	if !succeeded {
		g.repeatUntil = time.Now().Add(lateLanding)
	}
}

// resume runs the hook after the work until it has succeeded for good or another guard has taken over, unless a pause interrupts that.
func (g *guard) resume() (interrupted bool) {
	for gap := firstGap; ; gap = min(2*gap, longestGap) {
		ctx, cancel := context.WithTimeout(context.Background(), g.patience)
		began := time.Now()
		succeeded := g.run(ctx, g.after, 0)
		if succeeded {
			g.longestSuccess = max(g.longestSuccess, time.Since(began))
			g.patience = min(max(2*g.longestSuccess, firstPatience), longestPatience)
		} else if ctx.Err() != nil {
			g.patience = min(2*g.patience, longestPatience)
		}
		cancel()
		g.jobRuns.Store(succeeded)
		if succeeded && !time.Now().Before(g.repeatUntil) {
			return false
		}
		if changed := g.changed.Wait(); g.pause() == 0 {
			select {
			case <-time.After(gap):
			case <-changed:
			case <-g.post.Taken():
				return false
			}
		}
		if g.pause() != 0 {
			return true
		}
	}
}

func (g *guard) run(ctx context.Context, hook Hook, pause uint64) (succeeded bool) {
	start := time.Now()
	err := hook(ctx)
	r := report{Pause: pause, Took: time.Since(start)}
	if err != nil {
		r.Error = err.Error()
	}
	g.report(r)
	return err == nil
}

func (g *guard) report(r report) {
	select {
	case g.reports <- r:
	default:
	}
}

// Package hooks pauses a customer's job while the host works, by running two programs of the machine's owner.
//
// A second process, the guard, runs them. It resumes the job whenever the host stops asking for
// a pause, so also if the host is killed or frozen. journal/work-hooks.md has the reasons.
package hooks

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/proctree"
	"kestrelgrid.example/assay/internal/support/wake"
)

const (
	// repeatGap is how often a host repeats what it wants, and how long it waits to replace a guard.
	repeatGap = time.Second
	// stopPatience is how long a host that is stopping waits for its guard, which goes on without it.
	stopPatience = 5 * time.Second
)

// Hooks is a host's side of the guard. Set Command and Log, and call Start.
type Hooks struct {
	// Command starts a process that calls Guard with its standard input and output.
	Command []string
	Log     *slog.Logger

	newest  atomic.Pointer[pause]
	pauses  atomic.Uint64
	changed wake.Signal
	failing atomic.Bool
	// owedSince is when a pause ended, until the guard has reported on what followed.
	owedSince atomic.Pointer[time.Time]
}

type pause struct {
	number uint64
	lasts  context.Context
	begun  wake.Nudge
}

// Pause keeps the job paused until ctx ends, or a later pause does. The channel yields once the hook before the work has ended.
func (h *Hooks) Pause(ctx context.Context) <-chan struct{} {
	p := &pause{number: h.pauses.Add(1), lasts: ctx, begun: make(wake.Nudge, 1)}
	h.newest.Store(p)
	h.changed.Fire()
	context.AfterFunc(ctx, func() {
		h.owedSince.CompareAndSwap(nil, new(time.Now()))
		h.changed.Fire()
	})
	return p.begun
}

// Failing reports whether the last try at resuming the job has failed, or the guard's word of one is overdue.
func (h *Hooks) Failing() bool {
	since := h.owedSince.Load()
	return h.failing.Load() || since != nil && time.Since(*since) > firstPatience
}

// Start keeps a guard running until ctx ends or stop is called, which waits a short while for the job to be resumed.
func (h *Hooks) Start(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { h.run(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

func (h *Hooks) run(ctx context.Context) {
	for ctx.Err() == nil {
		err := h.runGuard(ctx)
		if ctx.Err() == nil {
			h.failing.Store(true)
			h.Log.Error("the process that runs the hooks has ended, and is started again", "why", err,
				"advice", "Check that the job is not left paused. If this recurs, find what ends the process.")
			wake.Sleep(ctx, repeatGap, nil)
		}
	}
}

func (h *Hooks) runGuard(ctx context.Context) error {
	cmd := exec.Command(h.Command[0], h.Command[1:]...)
	requests, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	reports, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := proctree.StartApart(cmd); err != nil {
		return err
	}
	running, end := context.WithCancelCause(context.Background())
	go func() {
		h.hear(reports)
		end(cmd.Wait())
	}()
	h.ask(ctx, requests)
	_ = requests.Close() // it is closed already if the guard has ended
	wake.Sleep(running, stopPatience, nil)
	return context.Cause(running)
}

// ask tells the guard what the host wants, until either is gone.
func (h *Hooks) ask(ctx context.Context, requests io.Writer) {
	for {
		changed, line := h.changed.Wait(), resumeLine
		if p := h.newest.Load(); p != nil && p.lasts.Err() == nil {
			line = fmt.Sprintf(pauseLine, p.number)
		}
		if _, err := io.WriteString(requests, line); err != nil || !wake.Sleep(ctx, repeatGap, changed) {
			return
		}
	}
}

func (h *Hooks) hear(reports io.Reader) {
	for decoder := json.NewDecoder(reports); ; {
		var r report
		if decoder.Decode(&r) != nil {
			return
		}
		if p := h.newest.Load(); r.Pause == 0 || p.lasts.Err() == nil {
			h.owedSince.Store(nil)
		}
		if r.Running {
			continue
		}
		if p := h.newest.Load(); p != nil && p.number == r.Pause {
			p.begun.Send()
		}
		if r.Pause == 0 {
			h.failing.Store(r.Error != "")
		}
		h.log(r)
	}
}

func (h *Hooks) log(r report) {
	log := h.Log.With("took", r.Took.Round(time.Millisecond))
	switch pauses := r.Pause != 0; {
	case pauses && r.Error == "":
		log.Info("paused the job")
	case pauses:
		log.Warn("--before-work failed", "why", r.Error, "advice", "The host works all the same, and may score less.")
	case r.Error == "":
		log.Info("resumed the job")
	default:
		log.Error("--after-work failed, and is run again", "why", r.Error,
			"advice", "The job may still be paused. The program must exit with 0 if there is nothing to resume.")
	}
}

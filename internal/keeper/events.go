package keeper

import (
	"context"
	"sync/atomic"
	"time"
)

// signal wakes all who wait for one kind of change. To miss none, take the
// channel before looking at the state.
type signal struct{ next atomic.Pointer[chan struct{}] }

func newSignal() *signal {
	s := new(signal)
	s.next.Store(new(make(chan struct{})))
	return s
}

// wait returns a channel that the next fire closes.
func (s *signal) wait() <-chan struct{} { return *s.next.Load() }

func (s *signal) fire() { close(*s.next.Swap(new(make(chan struct{})))) }

// nudge wakes the one goroutine that has work to do.
type nudge chan struct{}

func (n nudge) send() {
	select {
	case n <- struct{}{}:
	default:
	}
}

// events has one signal for each thing that clients wait for, so that an entry
// wakes only those whom it concerns.
type events struct {
	// revised fires when the open epoch's revision rises.
	revised *signal
	// applied fires after every entry, and called when a claim may have come before its second committee.
	applied, called *signal
	facts           *signal
	archived        *signal

	toPropose, toArchive nudge
	// stopped is closed when the keeper stops.
	stopped <-chan struct{}
}

func newEvents() *events {
	return &events{
		revised: newSignal(), applied: newSignal(), called: newSignal(), facts: newSignal(), archived: newSignal(),
		toPropose: make(nudge, 1), toArchive: make(nudge, 1),
	}
}

// pause waits for wake or for d to pass, and reports whether ctx is still live.
func pause(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-wake:
	case <-timer.C:
	}
	return ctx.Err() == nil
}

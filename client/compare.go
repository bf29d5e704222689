package client

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"time"

	"kestrelgrid.example/assay/internal/support/dial"
	"kestrelgrid.example/assay/internal/support/retry"
)

const (
	// A rival is another endpoint, which the client probes to compare it with its own.
	// headStart is how long a quiet endpoint has to answer before a client in calm times asks a rival.
	// Each further rival is asked twice as long after the one before, or four times as long while
	// the endpoint's handshake is pending: when handshakes queue, each further one adds to the cause.
	headStart = 1500 * time.Millisecond
	// An endpoint that turns out to be only slow gets no rival for trustFactor times as long as it took, up to longestTrust.
	trustFactor  = 8
	longestTrust = 15 * time.Second
	// An endpoint that is slow is left only for one that connects and answers in one part in fasterFactor of that time.
	fasterFactor = 3
)

// leaveIfSilent tells a silent endpoint from a slow one by comparison. It examines a call's lane, then probes ever more
// rivals, and moves to a rival that answers while that lane has still carried nothing. It then returns errSilent.
//
// No timeout could do this. If all keepers are overloaded, or this process is short of
// cores, a rival needs a handshake as well as an answer, and so the call's endpoint comes first.
func (r *route) leaveIfSilent(ctx context.Context, own func() lane) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	e := own().endpoint
	start, rivals := time.Now(), r.others(e)
	heard := func() bool { return own().heardSince(start) }
	firstRivalAfter := r.firstRivalAfter()
	defer func() {
		if took := time.Since(start); heard() {
			r.noteSlowAnswer(took)
			if took-firstRivalAfter >= took/fasterFactor {
				r.raced.Store(true) // a rival has had as long as leaveIfStarved would give it
			}
		}
	}()
	examined := make(chan error, 1)
	go func() { examined <- own().examine(ctx) }()

	answered, down := make(chan *endpoint, len(rivals)), make(chan struct{}, len(rivals))
	gap := r.cluster.slowdown() * headStart
	next := time.NewTimer(firstRivalAfter)
	defer next.Stop()
	for asked := 0; ; {
		select {
		case err := <-examined:
			return err
		case winner := <-answered:
			if heard() {
				return nil
			}
			r.move(e, winner)
			own().desert(start)
			return errSilent
		case due := <-next.C:
			awaitOwnBacklog(ctx, due)
			gap *= 2
			if e.inHandshake() {
				gap *= 2
			}
		case <-down: // a rival that refuses connections holds up no other
		}
		if ctx.Err() != nil {
			return <-examined // so that no probe keeps the connection from closing
		}
		if heard() {
			return nil
		}
		next.Reset(gap)
		if asked < len(rivals) {
			rivals[asked].use()
			defer rivals[asked].release()
			go rivals[asked].probeUntilAnswered(ctx, answered, down)
			asked++
		}
	}
}

// desert ends the calls of a lane that a rival has beaten since a time, long polls too, and has its endpoint passed over.
func (l lane) desert(since time.Time) {
	l.endpoint.silentAt.Store(new(time.Now()))
	l.hangUp(since)
}

// firstRivalAfter returns the head start. It is longer for a client that has just moved or
// been kept waiting, since all others probably have too, and their dials would add to the trouble.
func (r *route) firstRivalAfter() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(r.cluster.slowdown()*headStart+2*r.stay, time.Until(r.trustedUntil))
}

// awaitOwnBacklog waits if this process is short of cores, since an answer may then lie unread.
// It measures the delay from due, which is when the caller should have been running.
func awaitOwnBacklog(ctx context.Context, due time.Time) {
	// Go runs a goroutine that a timer has woken ahead of those that the network has woken. This puts it behind them.
	runtime.Gosched()
	sleep(ctx, trustAfter(time.Since(due)))
}

// leaveIfSlow looks for a faster relay than one that is late with a call, until ctx ends. The call goes on meanwhile.
// It reports whether the client has left. Each rival that is no faster doubles the time until the next.
func (r *route) leaveIfSlow(ctx context.Context, e *endpoint, late time.Duration) bool {
	rivals := r.others(e)
	for i := 0; len(rivals) > 0 && ctx.Err() == nil; i++ {
		next := time.Now().Add(late)
		err := r.moveIfPrompt(ctx, e, rivals[i%len(rivals)], late/fasterFactor)
		if err == nil {
			return true
		}
		// A rival that is down holds up no other.
		if errors.Is(err, context.DeadlineExceeded) || (i+1)%len(rivals) == 0 {
			sleep(ctx, time.Until(next))
			late *= 2
		}
	}
	return false
}

// moveIfPrompt moves the client from one endpoint to another, if that connects and says that it is ready within limit.
// It returns nil if the client is no longer at the first.
func (r *route) moveIfPrompt(ctx context.Context, from, to *endpoint, limit time.Duration) error {
	if r.current() != from {
		return nil
	}
	to.use()
	defer to.release()
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	awaitOwnBacklog(ctx, time.Now())
	ready, err := to.probe(ctx)
	if !ready {
		return cmp.Or(ctx.Err(), err, errNotReady)
	}
	r.move(from, to)
	return nil
}

func trustAfter(delay time.Duration) time.Duration { return min(trustFactor*delay, longestTrust) }

func (r *route) noteSlowAnswer(took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	until := time.Now().Add(trustAfter(took))
	if until.After(r.trustedUntil) {
		r.trustedUntil = until
	}
}

// probeUntilAnswered probes an endpoint until it answers. It tells of the answer, and of the first failure.
func (e *endpoint) probeUntilAnswered(ctx context.Context, answered chan<- *endpoint, down chan<- struct{}) {
	for first := true; ctx.Err() == nil; first = false {
		_, err := e.probe(ctx)
		if err == nil {
			answered <- e
			return
		}
		if first {
			down <- struct{}{}
		}
		sleep(ctx, retry.Jitter(e.cluster.slowdown()*dial.RedialEvery))
	}
}

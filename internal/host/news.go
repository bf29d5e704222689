package host

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The epoch's news cost a host no message, but its own standing does. So it asks for that only at the
// seal, after a settlement or an outage, and while much turns on it. journal/pushed-news.md has the reasons.

const (
	// standingLife is how long a host goes without reading its standing, if no news give it cause to.
	standingLife = 30 * time.Minute
	// All hosts read it after the same news, so each waits a random time of up to spreadAHost for each host of the network.
	spreadAHost = 100 * time.Microsecond
	// A machine that has an owner also reads it at least this long before each challenge that has a set time.
	lookAhead = 2 * time.Second
)

// keepTrying repeats a step until ctx ends, with a pause after each failure.
func (h *Host) keepTrying(ctx context.Context, what string, step func(context.Context) error) {
	for pause := newRetrier(); ctx.Err() == nil; {
		if err := step(ctx); err != nil {
			pause.wait(ctx, h.log, what, err)
		} else {
			pause = newRetrier()
		}
	}
}

// follow waits for news, and acts on them.
func (h *Host) follow(ctx context.Context) error {
	v := h.view.Load()
	// renewStanding then asks whether the key is put back. It can do so at once, while this may be in a long wait for news.
	if v.replaced && !v.rulesDiffer {
		awaitEvent(ctx, v.superseded)
		return nil
	}
	if v.epoch == nil || v.rulesDiffer || v.recalled && v.epoch.GetRevision() != 0 || v.clockJumped && !v.disputed {
		return h.look(ctx)
	}
	request := &pb.WatchRequest{AfterRevision: v.revision, WaitMs: longestWaitMs}
	// No news end a wait for what follows a false revision.
	if v.disputed {
		request.WaitMs = shortestWaitMs
	}
	// The seed is next, and the host's seat and sealed score then come with it. A server that drops this request shows only after its wait.
	if v.epoch.GetPhase() == pb.Phase_PHASE_SEALED {
		request.Host, request.WaitMs = h.signer.Public(), shortestWaitMs
	}
	return h.watch(ctx, request)
}

// look asks where the host stands now, and acts on the answer.
func (h *Host) look(ctx context.Context) error {
	return h.watch(ctx, &pb.WatchRequest{Host: h.signer.Public()})
}

// renewStanding looks once that is due, while the work goes on.
func (h *Host) renewStanding(ctx context.Context) error {
	v := h.view.Load()
	if v.lookAt.IsZero() || v.recalled || v.rulesDiffer || v.disputed {
		wake.Sleep(ctx, standingLife, v.superseded)
		return nil
	}
	if left := time.Until(v.lookAt); left > 0 {
		wake.Sleep(ctx, left, v.superseded)
		return nil
	}
	return h.look(ctx)
}

func (h *Host) watch(ctx context.Context, request *pb.WatchRequest) error {
	request.Rules, request.KnownGeneration = protocol.Version, math.MaxUint64
	askedAt := time.Now()
	response, err := h.config.API.Watch(ctx, request)
	madeAfter := earliestMaking(request, response, askedAt)
	if pb.ReasonOf(err) == pb.Reason_REASON_OUTDATED {
		err = fmt.Errorf("%w: %w", errNewerRules, err)
	} else if err == nil {
		err = CheckRules(response.GetEpoch())
	}
	if errors.Is(err, errNewerRules) || errors.Is(err, errOlderRules) {
		h.update(func(old *view) *view {
			if response != nil && old.outranks(response, madeAfter) {
				return old.next(response, madeAfter, h.config.Class)
			}
			next := old.successor()
			next.rulesDiffer = true
			return next
		})
	}
	if err != nil {
		return err
	}
	err = h.checkAnswer(response)
	if pb.ReasonOf(err) == pb.Reason_REASON_WRONG_KEY {
		h.update(func(old *view) *view {
			if old.outranks(response, madeAfter) {
				return nil
			}
			return &view{replaced: true, lookAt: time.Now(), leaving: old.leaving, stopping: old.stopping, superseded: make(chan struct{})}
		})
	}
	if err != nil {
		return err
	}
	news := response.GetEpoch()
	if len(request.GetHost()) == 0 && response.GetStanding() == nil && (h.needsStanding(news) || h.mayRest(ctx, news)) {
		return h.watch(ctx, &pb.WatchRequest{Host: h.signer.Public(), AfterRevision: max(news.GetRevision(), 1) - 1, WaitMs: shortestWaitMs})
	}
	h.update(func(old *view) *view {
		next := old.next(response, madeAfter, h.config.Class)
		if next != nil && !next.disputed {
			next.lookAt = next.lookBeforeWork(h.nextLook(old, next, response), response.GetHosts())
		}
		return next
	})
	h.keepChallenge(response)
	h.fetchAhead(response.GetNextPuzzle())
	return ctx.Err()
}

// needsStanding reports whether the host can act on news only together with its standing. Otherwise it goes by the last.
func (h *Host) needsStanding(news *pb.Epoch) bool {
	v := h.view.Load()
	if news.GetSeal() != nil {
		return v.epoch.GetSeal() == nil || !protocol.SameAttempt(v.epoch, news)
	}
	mayStayOut := v.leaving || v.moving || v.lacksClass || v.standing.GetLeaving() || v.standing.GetBan() != nil
	return mayStayOut && news.GetRevision() != v.revision
}

// mayRest reports whether news would start the work or the runner of a host that a lease may keep out. No news tell of a lease.
func (h *Host) mayRest(ctx context.Context, news *pb.Epoch) bool {
	v := h.view.Load()
	if !h.config.RestWhenLeased || protocol.SameAttempt(v.epoch, news) && bytes.Equal(v.epoch.GetChallenge(), news.GetChallenge()) {
		return false
	}
	return protocol.Leased(v.standing.GetAccount().GetAbsence(), news.GetNumber()) || !h.config.API.IsUnleased(ctx, h.signer.Public(), news)
}

// nextLook returns when to read the standing, after an answer has led from one view to the next.
func (h *Host) nextLook(old, next *view, answer *pb.WatchResponse) time.Time {
	was, e, account := old.epoch, next.epoch, next.standing.GetAccount()
	// No news tell of a credit, an unban, the end of a lease, or a goodbye that has been taken.
	rests := h.config.RestWhenLeased && protocol.Leased(account.GetAbsence(), protocol.FirstNotBegun(e))
	affordable := protocol.Affordable(e.GetParams(), capital(e.GetParams(), account, h.config.Restake))
	last := cmp.Or(h.lastScore.Load(), new(pastScore))
	unsettled := rests || next.leaving || next.banned() || account.GetWeight() == 0 || last.limited || affordable/2 < max(account.GetWeight(), last.score)
	switch {
	case answer.GetStanding() != nil && unsettled:
		return time.Now().Add(millis(longestWaitMs))
	case answer.GetStanding() != nil:
		return time.Now().Add(standingLife)
	case !protocol.SameAttempt(was, e), was.GetOutageMs() != e.GetOutageMs(), unsettled && len(was.GetChallenge()) != len(e.GetChallenge()):
		soon := time.Now().Add(rand.N(1 + time.Duration(answer.GetHosts())*spreadAHost))
		if soon.Before(old.lookAt) {
			return soon
		}
	}
	return old.lookAt
}

// lookBeforeWork brings a look forward if an owner may replace the host's key before the next challenge. No news tell of that.
func (v *view) lookBeforeWork(planned time.Time, hosts uint32) time.Time {
	if len(v.standing.GetAccount().GetOwner()) == 0 || v.epoch.GetPhase() != pb.Phase_PHASE_WAITING {
		return planned
	}
	spread := time.Duration(hosts) * spreadAHost
	wait := millis(protocol.NotBefore(v.epoch)-v.clock.now()) - lookAhead - spread
	switch {
	case protocol.Held(v.epoch):
		wait = millis(longestWaitMs)
	case wait < lookAhead, time.Until(planned) < wait+spread:
		return planned
	}
	return slices.MinFunc([]time.Time{planned, time.Now().Add(wait + rand.N(1+spread))}, time.Time.Compare)
}

// checkAnswer refuses an answer that the host must not act on.
func (h *Host) checkAnswer(response *pb.WatchResponse) error {
	e, standing := response.GetEpoch(), response.GetStanding()
	err := h.config.Seals.check(h.config.Network, e)
	if standing != nil {
		if err := CheckSigner(h.signer, standing.GetAccount()); err != nil {
			return err
		}
		err = cmp.Or(err, matchClass(e, standing))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errDamagedEpoch, err)
	}
	if err := h.config.Seals.checkChallenge(h.config.Network, response); err != nil { // guard: verify-challenge
		return fmt.Errorf("%w: %w", errDamagedEpoch, err)
	}
	return nil
}

// earliestMaking returns when an answer can first have been made. One with no news has been held for the whole wait, or has come early to set the clock.
func earliestMaking(r *pb.WatchRequest, answer *pb.WatchResponse, askedAt time.Time) time.Time {
	if answer.GetEpoch().GetRevision() != r.GetAfterRevision() {
		return askedAt
	}
	return askedAt.Add(min(millis(r.GetWaitMs()), time.Since(askedAt)))
}

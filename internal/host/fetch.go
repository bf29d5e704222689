package host

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

const (
	// maxBriefs is the most claims in one request.
	maxBriefs = 4096
	// Two sweeps for briefs are at most one part in this many of the validation window apart.
	sweepsPerWindow = 16
)

// fetchPending asks for briefs until no duty lacks one. Known hosts' briefs all come in the first sweep.
func (r *round) fetchPending() {
	for {
		began, before := time.Now(), r.host.view.Load()
		r.sweep()
		if !r.keepFetching() {
			return
		}
		r.awaitNextSweep(began, before)
	}
}

// fetchAgain is fetchPending for duties whose ballot was refused.
func (r *round) fetchAgain() {
	r.awaitNextSweep(time.Now(), r.host.view.Load())
	r.fetchPending()
}

// keepFetching reports whether any duty is pending. If none is, the caller's fetch is over.
func (r *round) keepFetching() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.fetching = len(r.pending) > 0 && r.ctx.Err() == nil
	return r.fetching
}

// awaitNextSweep follows a sweep that began at the given time and view. It spaces out the requests
// for claims that become ready one by one, as each answer leads to a ballot.
//
// Each sweep begins half as late again in the round as the last, so their number grows only with the
// logarithm of the time, unless the record has news such as a call. It also waits for the checks in hand.
func (r *round) awaitNextSweep(began time.Time, before *view) {
	longest := r.longestSweepGap()
	latest := time.After(longest)
	gap := min(max(began.Sub(r.began)/2, firstPause), longest)
	r.awaitNews(before, gap-time.Since(began))
	for r.hasUnchecked() {
		select {
		case <-r.drained:
		case <-latest:
			return
		case <-r.ctx.Done():
			return
		}
	}
}

func (r *round) longestSweepGap() time.Duration {
	return millis(min(r.params().GetValidationMs()/sweepsPerWindow, longestWaitMs))
}

// awaitNews waits up to limit for another revision than a view has. A new view alone is no news: a refused ballot makes one.
func (r *round) awaitNews(known *view, limit time.Duration) {
	timeout := time.After(limit)
	for v := known; v.epoch.GetRevision() == known.epoch.GetRevision(); v = r.host.view.Load() {
		select {
		case <-v.superseded:
		case <-timeout:
			return
		case <-r.ctx.Done():
			return
		}
	}
}

func (r *round) hasUnchecked() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.unchecked > 0
}

// sweep asks once for the brief of each pending duty.
func (r *round) sweep() {
	var duties []openDuty
	r.change(func() { duties, r.pending = r.pending, nil })
	r.fetchAll(duties, min(max(time.Since(r.began).Milliseconds(), shortestWaitMs), r.longestSweepGap().Milliseconds()))
}

// sweepAtOnce is a sweep out of turn. The caller holds the lock.
func (r *round) sweepAtOnce() {
	duties := r.pending
	r.pending, r.askAtOnce = nil, false
	r.sweepsOutOfTurn++
	r.host.running.Go(func() {
		r.fetchAll(duties, 0)
		r.change(func() { r.sweepsOutOfTurn-- })
	})
}

// fetchAll asks for the briefs of any number of duties.
func (r *round) fetchAll(duties []openDuty, waitMs int64) {
	if len(duties) == 0 {
		return
	}
	sortByClaim(duties)
	avoided := r.avoided(duties)
	if len(duties) <= maxBriefs {
		r.fetch(duties, waitMs, avoided)
		return
	}
	// None of several requests waits at the keeper, or it could hold up another whose claims are ready.
	var group sync.WaitGroup
	defer group.Wait()
	for batch := range slices.Chunk(duties, maxBriefs) {
		if r.requests.Acquire(r.ctx, 1) != nil {
			return
		}
		group.Go(func() {
			defer r.requests.Release(1)
			r.fetch(batch, 0, avoided)
		})
	}
}

func sortByClaim(duties []openDuty) {
	slices.SortFunc(duties, func(a, b openDuty) int { return cmp.Compare(a.claim(), b.claim()) })
}

// askBriefs returns a briefing for each of some duties, which are sorted by claim, and the keeper that gave them.
// With a validator, those that it has voted on are done, and no relay may answer.
func (r *round) askBriefs(batch []openDuty, waitMs int64, validator []byte, avoided []uint64) (got []briefing, keeper uint64, _ error) {
	request := &pb.GetBriefsRequest{
		Epoch: r.sealed.GetNumber(), Round: r.number, Claims: make([]uint32, len(batch)), WaitMs: waitMs, Validator: validator,
	}
	for i, d := range batch {
		request.Claims[i] = d.claim()
	}
	source := client.BriefSource{Avoid: avoided}
	err := r.retryAndReport(r.ctx, "fetch briefs", func() error {
		response, err := r.host.config.API.GetBriefs(client.WithBriefSource(r.ctx, &source), request)
		if err != nil {
			return err
		}
		got, err = readBriefs(request, response)
		if err != nil {
			source.Avoid = append([]uint64{source.Keeper}, avoided...)
		}
		return err
	})
	if source.Keeper != 0 {
		r.lastAsked.Store(source.Keeper)
	}
	return got, source.Keeper, err
}

// fetch asks for the briefs of some duties, which are sorted by claim, and queues those that come.
func (r *round) fetch(batch []openDuty, waitMs int64, avoided []uint64) {
	var from origin
	r.change(func() { from.recalls = len(r.recalledFor) })
	var validator []byte
	if !r.fresh || r.limited.Load() || from.recalls > 0 {
		validator = r.host.signer.Public()
	}
	got, keeper, err := r.askBriefs(batch, waitMs, validator, avoided)
	if err != nil {
		return
	}
	from.briefedBy = keeper
	var forPlan []*task
	r.change(func() {
		for i, b := range got {
			t := r.takeBriefing(batch[i], b, from)
			if t == nil {
				continue
			}
			r.unchecked++
			if r.plan.Vote == nil {
				r.queue.push(t)
			} else {
				forPlan = append(forPlan, t)
			}
		}
	})
	if len(forPlan) > 0 {
		r.host.running.Go(func() { r.consultPlan(forPlan) })
	}
}

// consultPlan queues the tasks that Plan.Vote does not give up.
func (r *round) consultPlan(tasks []*task) {
	for _, t := range tasks {
		given, err := r.plan.Vote(r.ctx, r.sealed, t.Check)
		t.given = given
		r.change(func() {
			if err == nil {
				r.queue.push(t)
			} else {
				r.unchecked--
			}
		})
	}
}

// newTask returns the task that a briefing with a brief gives.
func newTask(rules *vote.Round, d duty, b briefing) *task {
	t := &task{Check: Check{Brief: *b.brief, Finding: b.finding}, duty: d, slots: d, stage: b.stage, rank: b.stage.rank()}
	// A second committee's list can leave a slot with nothing to check.
	if t.Listed != vote.All() {
		t.slots = slices.DeleteFunc(slices.Clone(d), func(p committee.Place) bool {
			return rules.Checks(p.Slot, t.Listed).Empty()
		})
	}
	for _, place := range t.slots {
		t.Samples = t.Samples.Union(rules.Checks(place.Slot, t.Listed))
	}
	if b.finding != nil {
		t.Samples = vote.Only(int(b.finding.GetSample()))
	}
	return t
}

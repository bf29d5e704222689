package host

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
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
	var duties []duty
	r.change(func() { duties, r.pending = r.pending, nil })
	if len(duties) == 0 {
		return
	}
	sortByClaim(duties)
	if len(duties) <= maxBriefs {
		r.fetch(duties, min(max(time.Since(r.began).Milliseconds(), shortestWaitMs), r.longestSweepGap().Milliseconds()))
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
			r.fetch(batch, 0)
		})
	}
}

func sortByClaim(duties []duty) {
	slices.SortFunc(duties, func(a, b duty) int { return cmp.Compare(a.claim(), b.claim()) })
}

// askBriefs asks for the briefs of some duties, which are sorted by claim. With a validator, those that it has done are left out.
func (r *round) askBriefs(batch []duty, waitMs int64, validator []byte) (got delivery, _ error) {
	request := &pb.GetBriefsRequest{
		Epoch: r.sealed.GetNumber(), Round: r.number, Claims: make([]uint32, len(batch)), WaitMs: waitMs, Validator: validator,
	}
	for i, d := range batch {
		request.Claims[i] = d.claim()
	}
	err := r.retryAndReport(r.ctx, "fetch briefs", func() error {
		response, err := r.host.config.API.GetBriefs(r.ctx, request)
		if err == nil {
			got, err = unpack(r.rules, batch, response)
		}
		return err
	})
	return got, err
}

// fetch asks for the briefs of some duties, which are sorted by claim, and queues those that come.
func (r *round) fetch(batch []duty, waitMs int64) {
	var validator []byte
	if !r.fresh || r.limited.Load() {
		validator = r.host.signer.Public()
	}
	got, err := r.askBriefs(batch, waitMs, validator)
	if err != nil {
		return
	}
	r.change(func() {
		r.pending = append(r.pending, got.notReady...)
		r.finished += got.done
		r.unchecked += len(got.tasks)
		if r.plan.Vote == nil {
			for i := range got.tasks {
				r.queue.push(&got.tasks[i])
			}
		}
	})
	if r.plan.Vote != nil {
		r.host.running.Go(func() { r.consultPlan(got.tasks) })
	}
}

// consultPlan queues the tasks that Plan.Vote does not give up.
func (r *round) consultPlan(tasks []task) {
	for i := range tasks {
		t := &tasks[i]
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

// delivery is what an answer says of the duties that were asked for.
type delivery struct {
	tasks    []task
	notReady []duty
	done     int
}

var errDamagedBriefs = errors.New("the briefs that arrived are damaged")

// briefing is what an answer says of one claim. It has no brief if the claim is done, or not ready.
type briefing struct {
	brief          *vote.Brief
	finding        *pb.Finding
	done, unopened bool
}

// readBriefs hands take the briefing of each thing that was asked about. After an error they are void.
func readBriefs[T any](round uint32, asked []T, claimOf func(T) uint32, response *pb.GetBriefsResponse, take func(T, briefing)) error {
	briefs, err := vote.ParseBriefs(response.GetBriefs(), round)
	if err != nil {
		return errors.Join(errDamagedBriefs, err)
	}
	// Every list in the answer is in the order asked for.
	done, unopened, findings := response.GetDone(), response.GetUnopened(), response.GetFindings()
	for _, item := range asked {
		var b briefing
		switch claim := claimOf(item); {
		case len(done) > 0 && done[0] == claim:
			b.done, done = true, done[1:]
		case len(briefs) > 0 && briefs[0].Claim == claim:
			b.brief, briefs = &briefs[0], briefs[1:]
			if len(unopened) > 0 && unopened[0] == claim {
				b.unopened, unopened = true, unopened[1:]
			}
			if len(findings) > 0 && findings[0].GetClaim() == claim && wellFormed(findings[0]) {
				b.finding, findings = findings[0], findings[1:]
			}
		}
		take(item, b)
	}
	if len(briefs)+len(done)+len(unopened)+len(findings) > 0 {
		return errDamagedBriefs
	}
	return nil
}

// unpack reads the answer to a request for a batch of duties, which are sorted by claim.
func unpack(rules *vote.Round, batch []duty, response *pb.GetBriefsResponse) (delivery, error) {
	got := delivery{tasks: make([]task, 0, min(len(batch), len(response.GetBriefs())/vote.BriefSize(rules.Number)))}
	if err := readBriefs(rules.Number, batch, duty.claim, response, func(d duty, b briefing) { got.add(rules, d, b) }); err != nil {
		return delivery{}, err
	}
	return got, nil
}

func (got *delivery) add(rules *vote.Round, d duty, b briefing) {
	switch {
	case b.done:
		got.done++
		return
	case b.brief == nil:
		got.notReady = append(got.notReady, d)
		return
	}
	t := newTask(rules, d, *b.brief)
	if b.unopened {
		t.rank = rankUnopened
	}
	if b.finding != nil {
		t.Finding, t.Samples, t.rank = b.finding, vote.Only(int(b.finding.GetSample())), rankFalse
	}
	if len(t.slots) == 0 {
		got.done++
		return
	}
	got.tasks = append(got.tasks, t)
}

func wellFormed(f *pb.Finding) bool {
	return f.GetSample() < puzzle.Samples && len(f.GetOpenedOutput()) >= puzzle.ShortSize
}

func newTask(rules *vote.Round, d duty, brief vote.Brief) task {
	t := task{Check: Check{Brief: brief}, slots: d}
	// A second committee's list can leave a slot with nothing to check.
	if brief.Listed != vote.All() {
		t.slots = slices.DeleteFunc(slices.Clone(d), func(p committee.Place) bool {
			return rules.Checks(p.Slot, brief.Listed).Empty()
		})
	}
	for _, place := range t.slots {
		t.Samples = t.Samples.Union(rules.Checks(place.Slot, brief.Listed))
	}
	return t
}

package relay

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// disputeLimit is how long a feed may differ from the other keepers. It allows for several probes of each.
const disputeLimit = time.Second

var errContradicted = errors.New("the other keepers contradict its feed")

// follow keeps the state fresh from one keeper after another. Relays start at different ones.
func (r *Relay) follow(ctx context.Context) {
	for turn := r.ID(); ctx.Err() == nil; turn++ {
		keepers := *r.keepers.Load()
		u := keepers[turn%uint64(len(keepers))]
		if u.condition() > r.leastBusy().condition() || r.passedOver(u) {
			continue
		}
		err := r.followOne(ctx, u)
		if ctx.Err() != nil {
			return
		}
		r.metrics.feedBreaks.Inc()
		r.log.Debug("the feed broke off", "keeper", u.id, "reason", err)
		r.takeProbedRosters(ctx)
		unlisted := connect.CodeOf(err) == connect.CodeUnauthenticated
		if unlisted {
			r.fetchRelays(ctx, u)
		}
		if time.Since(r.state.Load().fedAt) > holdLimit || unlisted {
			r.stopServing(err)
		}
		_ = retry.Wait(ctx, firstPause, nil) // the loop notices the end of ctx
	}
}

// fetchRelays takes a keeper's list of relays. A relay that has been removed gets no feed, and must still tell its hosts where to go.
func (r *Relay) fetchRelays(ctx context.Context, u *uplink) {
	ctx, cancel := context.WithTimeout(ctx, holdLimit)
	defer cancel()
	answer, err := u.quick.OfferRelays(ctx, new(pb.OfferRelaysRequest))
	if err != nil {
		return // the next refusal asks again
	}
	next := *r.state.Load()
	next.takeRelays(answer.GetRelays())
	r.state.Store(&next)
}

// takeProbedRosters follows the keepers without a feed. Otherwise a relay that has been removed would lose them, and so the list.
func (r *Relay) takeProbedRosters(ctx context.Context) {
	for _, u := range *r.keepers.Load() {
		next, roster := *r.state.Load(), u.roster.Load()
		if next.takeRoster(roster) {
			r.state.Store(&next)
			r.followRoster(ctx, roster)
		}
	}
}

// followRoster calls a roster's keepers from now on.
func (r *Relay) followRoster(ctx context.Context, roster *pb.Roster) {
	r.connectTo(ctx, client.WithRoster(r.config.Network, roster).GetKeepers())
	r.exporter.Learn(roster)
	if protocol.LaterRoster(roster, protocol.ListedRoster(r.config.Network)) {
		r.toReport.Send()
	}
}

// reportRosters tells OnRoster of each later roster. That may write to a disk, for which the feed must not wait.
func (r *Relay) reportRosters(ctx context.Context) {
	for {
		select {
		case <-r.toReport:
			r.config.OnRoster(r.state.Load().roster)
		case <-ctx.Done():
			return
		}
	}
}

func (r *Relay) stopServing(reason error) {
	next := *r.state.Load()
	if next.trouble == "" {
		r.log.Warn("out of service", "reason", reason)
	}
	next.trouble = reason.Error()
	r.state.Store(&next)
	r.revised.Fire()
	r.marked.Fire()
	r.facts.Fire()
}

// followOne takes one keeper's feed until it fails.
func (r *Relay) followOne(ctx context.Context, u *uplink) error {
	feed, cancel := context.WithCancelCause(u.calls.Load())
	defer cancel(nil)
	// The keeper may answer probes while its feed hangs.
	fed := make(wake.Nudge, 1)
	go func() { cancel(awaitSilence(feed, fed)) }()
	now := r.state.Load()
	if now.tooLarge {
		r.state.Store(now.withoutCopy()) // that was one keeper's word
	}
	stream, err := u.quick.Follow(feed, &pb.FollowRequest{
		Token: r.identity.Token, Relays: now.relays, TableId: now.tableID, Rows: uint32(len(now.table) / keySize),
		SealId: now.epoch.GetSeal().GetId(), Claims: uint32(len(now.scores)),
	})
	if err != nil {
		return err
	}
	defer stream.Close()
	defer cancel(nil) // first, or Close would wait for the keeper to finish
	var disputedAt time.Time
	for marked := false; stream.Receive(); marked = stream.Msg().GetMarks() != nil {
		fed.Send()
		next, err := r.state.Load().after(stream.Msg(), marked)
		if errors.Is(err, errDamagedFeed) {
			// The fault may be in what an earlier keeper sent, and then no sound feed could go on from it.
			r.state.Store(r.state.Load().withoutCopy())
		}
		if err != nil {
			return err
		}
		r.publish(ctx, next)
		switch {
		case !r.contradicted(u, next.epoch):
			disputedAt = time.Time{}
		case disputedAt.IsZero():
			disputedAt = time.Now()
		case time.Since(disputedAt) > disputeLimit:
			return errContradicted
		}
	}
	return cmp.Or(context.Cause(feed), stream.Err(), errors.New("the keeper ended the feed"))
}

// contradicted reports whether at least two other keepers serve, and none of them has the revision and phase of a feed.
// Those say when hosts are woken.
func (r *Relay) contradicted(feeder *uplink, fed *pb.Epoch) bool {
	others := 0
	for _, u := range *r.keepers.Load() {
		e := u.epoch.Load()
		if u == feeder || e == nil || u.condition() != ready {
			continue
		}
		if e.GetRevision() == fed.GetRevision() && e.GetPhase() == fed.GetPhase() {
			return false
		}
		others++
	}
	return others > 1
}

// awaitSilence returns once ctx ends, or a feed has brought nothing for holdLimit while the relay ran on time.
func awaitSilence(ctx context.Context, fed <-chan struct{}) error {
	for {
		dueAt := time.Now().Add(holdLimit)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-fed:
		case <-time.After(holdLimit):
			if !ranLate(dueAt) && len(fed) == 0 {
				return errSilent
			}
		}
	}
}

// publish makes a state the relay's, and wakes those whom its changes concern.
func (r *Relay) publish(ctx context.Context, next *state) {
	before := r.state.Swap(next)
	if next.roster != before.roster {
		r.followRoster(ctx, next.roster)
	}
	if before.trouble != "" {
		r.log.Info("serving")
	}
	if before.fedAt.IsZero() {
		close(r.serving)
	}
	if next.announced != before.announced || next.relays != before.relays {
		r.revised.Fire()
	}
	if next.announced != before.announced || !bytes.Equal(next.marks, before.marks) {
		r.marked.Fire()
	}
	if next.facts != before.facts || next.relays != before.relays {
		r.facts.Fire()
	}
}

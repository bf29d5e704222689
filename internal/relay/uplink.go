package relay

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/support/dial"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/bulletins"
	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

const (
	// A relay probes each keeper every probeEvery, or every quietProbeEvery once it has had nothing to pass on for that long.
	probeEvery, quietProbeEvery = 200 * time.Millisecond, 2 * time.Second
	// silenceLimit is how long a keeper may send nothing at all before its batches go to the others.
	silenceLimit = 1500 * time.Millisecond
	// dialLimit bounds a handshake, and the wait for the answer to a ping.
	dialLimit = 10 * time.Second
	// No keeper speaks wantsNotices. To a client that offers a protocol of such a name, it says that a handshake is in its queue.
	wantsNotices = "assay-relay"
)

// condition is what the last contact with a keeper showed, from best to worst.
type condition int32

const (
	ready condition = iota
	// unready keepers have no leader, or have fallen behind. They may still hold a batch through an election.
	unready
	// outpaced keepers are slow beside a majority, whatever their last status said.
	outpaced
	unreachable
)

var errSilent = errors.New("it does not answer")

// uplink is the way to one keeper.
type uplink struct {
	id uint64
	// Openings and orders have a connection of their own, and so have pages, so that nothing small waits behind them.
	quick, bulk, pages api.UplinkServiceClient
	record             api.RecordServiceClient
	signer             api.SignerServiceClient
	// batchers take the questions that name this keeper.
	batchers *batchers
	close    context.CancelFunc
	// dialled has the newest connection of quick and of bulk. They were last closed after the probe hungUpAfter, which only the probes use.
	dialled     [3]atomic.Pointer[net.Conn]
	hungUpAfter *timing

	known atomic.Int32
	// underWay counts the questions that it has been sent and has not answered.
	underWay atomic.Int64
	// usedAt is when it was last sent a batch, and openProbeAt a probe that it has not answered yet.
	usedAt, openProbeAt atomic.Pointer[time.Time]
	// latest has, for each kind, the batch that it last began to answer. slowAt is when one was last overtaken.
	latest [len(batcherLimits)]atomic.Pointer[timing]
	slowAt atomic.Pointer[time.Time]
	// answered is the last probe that it answered, and probed the last that found it ready.
	answered, probed atomic.Pointer[timing]
	// applied is the log index in its last status. It has owed the index goal since goalAt, which only its probes use.
	applied atomic.Uint64
	goal    uint64
	goalAt  time.Time
	// term is that of its last status as a ready keeper, and leads is set if it was the leader then.
	term  atomic.Uint64
	leads atomic.Bool
	// roster and epoch are those in its last status.
	roster atomic.Pointer[pb.Roster]
	epoch  atomic.Pointer[pb.Epoch]
	// heard counts the bytes of its answers and its feed. On a thin link, one message can take seconds.
	heard atomic.Int64
	// calls is the parent of every call's context. It ends, and is replaced, when the keeper is found silent or slow.
	calls atomic.Pointer[calls]
	life  context.Context
}

type calls struct {
	context.Context
	end context.CancelCauseFunc
}

// connectTo makes the uplinks those of the given keepers. It keeps those that stay.
func (r *Relay) connectTo(ctx context.Context, keepers []*pb.Keeper) {
	old := *r.keepers.Load()
	var next []*uplink
	for _, keeper := range keepers {
		u := r.uplinkTo(keeper.GetId())
		if u == nil {
			u = r.newUplink(ctx, keeper)
		}
		next = append(next, u)
	}
	r.keepers.Store(&next)
	for _, u := range old {
		if !slices.Contains(next, u) {
			u.close()
		}
	}
}

// maxKeepersMessage bounds one message of answers.
const maxKeepersMessage = 256 << 20

func (r *Relay) newUplink(ctx context.Context, keeper *pb.Keeper) *uplink {
	u := &uplink{id: keeper.GetId()}
	quick, bulk, pages := r.newHTTPClient(keeper, &u.dialled[0]), r.newHTTPClient(keeper, &u.dialled[1]), r.newHTTPClient(keeper, &u.dialled[2])
	url, plain := "https://"+keeper.GetAddress(), envelope.ClientOptions(maxKeepersMessage)
	over := func(c connect.HTTPClient) api.UplinkServiceClient {
		return api.NewUplinkServiceClient(countingClient{c, &u.heard}, url, plain)
	}
	u.record, u.quick, u.bulk, u.pages = api.NewRecordServiceClient(quick, url, plain), over(quick), over(bulk), over(pages)
	u.signer = api.NewSignerServiceClient(quick, url, envelope.ClientOptions(bulletins.MaxFeedBytes))
	u.note(unreachable)
	u.batchers = r.newBatchers(func() *uplink { return u })
	ctx, u.close = context.WithCancel(ctx)
	u.life = ctx
	u.endCalls(nil)
	r.running.Go(func() {
		defer quick.CloseIdleConnections()
		defer bulk.CloseIdleConnections()
		defer pages.CloseIdleConnections()
		for ctx.Err() == nil {
			r.compareProbe(ctx, u)
			r.awaitProbe(ctx)
		}
	})
	return u
}

// awaitProbe waits until the next probe is due. Probes are most of what an idle relay costs itself and the keepers.
func (r *Relay) awaitProbe(ctx context.Context) {
	latest := time.Now().Add(quietProbeEvery - probeEvery)
	for wake.Tick(ctx, probeEvery, nil) {
		if !r.isQuiet() || time.Now().After(latest) {
			return
		}
	}
}

// isQuiet reports whether no client would gain by a probe: no question has lately
// gone to a keeper, all were sound, and the feed is on time and has what two keepers have signed.
func (r *Relay) isQuiet() bool {
	fed, signed := r.state.Load(), r.signers.Board.Latest()
	feedIsSound := signed != nil && signed.News.GetEpoch().GetRevision() == fed.epoch.GetRevision() &&
		time.Since(fed.fedAt) < envelope.FeedBeat+probeEvery/2 && time.Since(fed.revisedAt) > quietProbeEvery
	isInUse := func(u *uplink) bool {
		usedAt, probedAt := u.usedAt.Load(), u.openProbeAt.Load()
		probeIsLate := probedAt != nil && time.Since(*probedAt) > probeEvery/2
		return !u.fit() || probeIsLate || u.underWay.Load() > 0 || usedAt != nil && time.Since(*usedAt) < quietProbeEvery
	}
	return feedIsSound && !slices.ContainsFunc(*r.keepers.Load(), isInUse)
}

// newHTTPClient returns a client whose dials outlast the calls that begin them, so a later probe finds the connection.
func (r *Relay) newHTTPClient(keeper *pb.Keeper, dialled *atomic.Pointer[net.Conn]) *http.Client {
	var failing atomic.Bool
	dialKeeper := func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := dial.Patiently(ctx, r.config.Dial, address)
		if wasFailing := failing.Swap(err != nil); err != nil && !wasFailing && !errors.Is(err, context.Canceled) {
			r.log.Warn("cannot reach a keeper", "keeper", keeper.GetId(), "reason", err)
		}
		if err != nil {
			return nil, err
		}
		dial.RepeatSoon(conn)
		dialled.Store(&conn)
		return dial.AwaitGreeting(conn), nil
	}
	secure := pki.KeeperConfig(keeper.GetId(), keeper.GetKey())
	secure.NextProtos = []string{"h2", wantsNotices}
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: secure, TLSHandshakeTimeout: dialLimit,
		ForceAttemptHTTP2: true, MaxConnsPerHost: 1, DisableCompression: true,
		DialContext: dialKeeper,
		HTTP2:       &http.HTTP2Config{SendPingTimeout: dialLimit, PingTimeout: dialLimit},
	}}
}

// endCalls ends the calls that are under way, and no later ones.
func (u *uplink) endCalls(cause error) {
	ctx, end := context.WithCancelCause(u.life)
	if old := u.calls.Swap(&calls{ctx, end}); old != nil {
		old.end(cause)
	}
}

// hangUp closes the connections to a keeper that has fallen silent, since they may be what has died.
// It does so once in each silence, so a handshake may take its time.
func (u *uplink) hangUp() {
	last := u.answered.Load()
	if last == u.hungUpAfter {
		return
	}
	u.hungUpAfter = last
	for i := range u.dialled {
		if conn := u.dialled[i].Swap(nil); conn != nil {
			_ = (*conn).Close() // it may be closed already
		}
	}
}

// compareProbe probes a keeper, and passes it over if it is silent, behind or not ready while the others serve.
func (r *Relay) compareProbe(ctx context.Context, u *uplink) {
	sentAt, heard, delay := time.Now(), u.heard.Load(), r.delay()
	if last := u.probed.Load(); last != nil && !u.slow() {
		delay = max(delay, schedule.SlowFactor*last.took) // it may be far away
	}
	late := time.AfterFunc(delay, func() {
		if u.heard.Load() == heard {
			// The others need not be ready: they may be electing a leader in this one's place.
			r.passOverIfMost(u, func(other *uplink) bool { return sentAfter(other.answered.Load(), sentAt) })
		}
	})
	u.openProbeAt.Store(&sentAt)
	silent := u.probe(ctx)
	u.openProbeAt.Store(nil)
	late.Stop()
	if !silent && u.condition() != unreachable {
		u.answered.Store(&timing{sentAt: sentAt})
	}
	switch last := u.probed.Load(); {
	case silent:
		u.endCalls(errSilent)
		u.hangUp()
	case u.condition() == ready:
		u.probed.Store(&timing{sentAt: sentAt, took: time.Since(sentAt)})
		r.compareLog(u, sentAt)
		r.passOverDeposed(u.term.Load())
	case u.condition() == unready && last != nil:
		r.passOverIfAlone(u, last.sentAt.Add(r.delay()))
	}
}

// probe notes the keeper's condition, and reports whether it is silent. A busy keeper that still sends answers is not.
func (u *uplink) probe(ctx context.Context) (silent bool) {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	before, dueAt := u.heard.Load(), time.Now().Add(silenceLimit)
	status, err := u.record.GetStatus(ctx, new(pb.GetStatusRequest))
	if err == nil {
		u.roster.Store(status.GetRoster())
		u.epoch.Store(status.GetEpoch())
		u.applied.Store(status.GetApplied())
	}
	if client.Serves(status) {
		u.leads.Store(status.GetLeader() == u.id)
		u.term.Store(status.GetTerm())
	}
	late := connect.CodeOf(err) == connect.CodeDeadlineExceeded
	switch {
	case late && (ranLate(dueAt) || u.heard.Load() > before):
		return false
	case client.Serves(status) || connect.CodeOf(err) == connect.CodeResourceExhausted:
		u.note(ready)
	case err == nil:
		u.note(unready)
	default:
		u.note(unreachable)
	}
	return late
}

// ranLate reports whether the relay has itself missed a time. It is then short of CPU, and a keeper's answer may lie unread.
func ranLate(dueAt time.Time) bool {
	runtime.Gosched() // Go runs what a timer wakes first, and only a turn through its queue shows how long that is
	return time.Since(dueAt) > schedule.LeastDelay
}

func (u *uplink) note(c condition) { u.known.Store(int32(c)) }

func (u *uplink) condition() condition { return condition(u.known.Load()) }

// uplinkTo returns the uplink to a keeper of the roster, or nil.
func (r *Relay) uplinkTo(keeper uint64) *uplink {
	for _, u := range *r.keepers.Load() {
		if u.id == keeper {
			return u
		}
	}
	return nil
}

// leastBusy returns, of the keepers in the best condition, one with the fewest questions under way.
func (r *Relay) leastBusy() *uplink {
	keepers := *r.keepers.Load()
	first := rand.N(len(keepers))
	return slices.MinFunc(slices.Concat(keepers[first:], keepers[:first]), func(a, b *uplink) int {
		return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(a.underWay.Load(), b.underWay.Load()))
	})
}

// rank is its condition, unless it is slow.
func (u *uplink) rank() condition {
	if u.slow() {
		return max(u.condition(), outpaced)
	}
	return u.condition()
}

// gone reports whether a question that names a keeper would be better put to another.
func (r *Relay) gone(u *uplink) bool {
	return u == nil || u.condition() != ready && (u.condition() == unreachable || r.leastBusy().condition() == ready)
}

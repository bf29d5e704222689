package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/agree"
	"kestrelgrid.example/assay/internal/wire/bulletins"
	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// docs/bulletins.md states these values. A crowd's slack is added to each limit on a stream.
const (
	// A client's home gives way to a path that has had a revision for behindAfter, while it has not. In a crowd it gets its burst on top.
	behindAfter      = 2 * schedule.LeastDelay
	firstStreamPause = 50 * time.Millisecond
	// bulletinBeat is how often a stream repeats its newest bulletin.
	bulletinBeat = 15 * time.Second
	// A running record has an entry every 5 s. A stream whose newest bulletin is older than staleAfter, when its beat is due, is left.
	staleAfter = 10 * time.Second
	// The keepers' clocks are read again after one and a half to two times clocksLife. An answer that takes over clocksLimit is no reading.
	clocksLife, clocksLimit = 30 * time.Minute, 5 * time.Second
	// They are also read half to all of longestBeforeSeal before the seal, or of one part in workParts of the phase if that is less.
	longestBeforeSeal, workParts = 12 * time.Second, 5
	// A host is told of a reading that moves the clock by over clockSlack.
	clockSlack       = 20 * time.Millisecond
	maxBulletinBytes = 1 << 20
)

var (
	errStale        = errors.New("its bulletins are stale")
	errSlowReading  = errors.New("it has taken too long to read the clocks")
	bulletinService = api.NewBulletinServiceClient(boundEndpoint{}, anyEndpoint, envelope.ClientOptions(maxBulletinBytes))
)

// Bulletin is the open epoch's public state after one entry of the log. Two keepers have signed it. It must not be changed.
type Bulletin struct {
	Index uint64
	Stamp int64
	News  *pb.News
	// Now is record time when the bulletin was yielded, by a majority of the keepers' clocks.
	Now int64
	// Within is how far Now can be off: the time that the quickest reading of those clocks took.
	Within time.Duration
}

// Bulletins yields the newest bulletin, then one for each new revision as soon as two keepers have applied it, and otherwise one about
// every 15 s. Indexes only rise, and a caller that is slow gets only the newest. It needs rules 7, and ends only with ctx, with that error.
//
// It keeps two streams in different sites, or three in a small network. Each begins with a majority of keepers signing the time for a random
// number, so no server can pass off old news as current. One that lies or falls behind is replaced.
func (c *Client) Bulletins(ctx context.Context) iter.Seq2[Bulletin, error] {
	return func(yield func(Bulletin, error) bool) {
		streaming, stop := context.WithCancel(ctx)
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		s := c.subscribe()
		running.Go(func() { s.run(streaming) })
		for index := uint64(0); ctx.Err() == nil; {
			changed := s.onChange.Wait()
			b, alive := s.latest()
			if !alive || b.Index == index {
				wake.Sleep(ctx, clocksLife, changed)
			} else if index = b.Index; !yield(b, nil) {
				return
			}
		}
		yield(Bulletin{}, ctx.Err())
	}
}

// subscription is a stream on each of a client's paths, and what they have brought.
type subscription struct {
	client *Client
	// host, if set, shows each server whose the stream is.
	host     *protocol.Signer
	onChange wake.Signal
	// idle is set while the rules have no bulletins. retryNow ends the pauses of streams that have failed.
	idle     atomic.Bool
	retryNow wake.Signal
	// setbacks counts how often a stream has ended, or has been late to open.
	setbacks atomic.Int64
	// corrections counts the readings that have moved the clock.
	corrections atomic.Int64
	// early is one keeper's news of a challenge, until the host takes them.
	early atomic.Pointer[pb.News]

	mu     sync.Mutex
	newest Bulletin
	// clock is to be read again at renewAt.
	clock   clockReading
	renewAt time.Time
	// beforeSeal reads it once more in a work phase.
	beforeSeal *time.Timer
	// alive has each stream that has brought a current bulletin, and has not ended.
	alive map[*bulletinStream]progress
	// pauses follow the streams that fail.
	pauses retry.Pauses
}

// progress is how far a stream has come. It is late from when a current bulletin is due, or its server says that it is stalled, until one comes.
type progress struct {
	revision uint64
	lateAt   time.Time
}

func (p progress) isOnTime() bool { return p.lateAt.IsZero() }

func (p progress) late() progress { return progress{p.revision, cmp.Or(p.lateAt, time.Now())} }

func (c *Client) subscribe() *subscription {
	return &subscription{client: c, alive: map[*bulletinStream]progress{}, pauses: retry.Doubling(firstStreamPause, bulletinBeat)}
}

// run follows the client's paths until ctx ends.
func (s *subscription) run(ctx context.Context) {
	s.client.cluster.closed.Store(false)
	var running sync.WaitGroup
	defer running.Wait()
	for streams := map[*endpoint]context.CancelFunc{}; ctx.Err() == nil; {
		// The number of paths goes by the crowd, which the news show.
		news := s.onChange.Wait()
		paths, moved := s.client.paths()
		for e, stop := range streams {
			if !slices.Contains(paths, e) {
				stop()
				delete(streams, e)
			}
		}
		for _, e := range paths {
			if streams[e] == nil {
				streaming, stop := context.WithCancel(ctx)
				streams[e] = stop
				running.Go(func() { s.keepStream(streaming, e) })
			}
		}
		select {
		case <-moved:
		case <-news:
		case <-ctx.Done():
		}
	}
}

// latest returns the newest bulletin, and whether a stream will bring the next.
func (s *subscription) latest() (_ Bulletin, alive bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.newest
	b.Now, b.Within = s.clock.now(), s.clock.took
	return b, len(s.alive) > 0
}

// clockReading is what a majority of keepers signed, with when that came and how long it took.
type clockReading struct {
	bulletins.Present
	at   time.Time
	took time.Duration
}

func (r clockReading) now() int64 { return r.Now + time.Since(r.at).Milliseconds() }

// noteClock takes in a reading. A server can falsify one by as long as it delays it, so
// the clock moves only as far as it must if all the time by which this one was slower was such a delay.
func (s *subscription) noteClock(next clockReading) {
	s.client.signed.lastReading.Store(int64(next.took))
	defer s.onChange.Fire()
	s.mu.Lock()
	defer s.mu.Unlock()
	if was := s.clock; !was.at.IsZero() {
		doubtMs, wasMs := max(next.took-was.took, 0).Milliseconds(), was.now()
		next.Now = min(max(wasMs, next.Now-doubtMs), next.Now+doubtMs)
		next.took, next.Revision = min(next.took, was.took), max(next.Revision, was.Revision)
		if max(next.Now-wasMs, wasMs-next.Now) > clockSlack.Milliseconds() {
			s.corrections.Add(1)
		}
	}
	s.clock, s.renewAt = next, time.Now().Add(clocksLife+retry.Jitter(clocksLife))
}

// planReading has the clocks read shortly before a host's last raises, since record time may have been stepped or slewed. The caller holds the lock.
func (s *subscription) planReading(e *pb.Epoch, now int64) {
	if s.beforeSeal != nil {
		s.beforeSeal.Stop()
	}
	longest := min(longestBeforeSeal, time.Duration(e.GetParams().GetWorkMs()/workParts)*time.Millisecond)
	left := time.Duration(e.GetSealAt()-now)*time.Millisecond - retry.Jitter(longest)
	if e.GetPhase() != pb.Phase_PHASE_WORK || left < 0 {
		return
	}
	s.beforeSeal = time.AfterFunc(left, func() {
		s.mu.Lock()
		streams := slices.Collect(maps.Keys(s.alive))
		s.mu.Unlock()
		if len(streams) > 0 {
			_ = streams[rand.N(len(streams))].readClocks() // the last reading then stands
		}
	})
}

// isClockDue reports whether the caller is to read the keepers' clocks again.
func (s *subscription) isClockDue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().After(s.renewAt)
}

// keepStream has a server replaced if the fault is its own. In an outage or an overload no other would do better, and a crowd would dial them all.
func (s *subscription) keepStream(ctx context.Context, e *endpoint) {
	for ctx.Err() == nil {
		retried := s.retryNow.Wait()
		if s.idle.Load() {
			wake.Sleep(ctx, clocksLife, retried)
			continue
		}
		stream, openedAt := &bulletinStream{subscription: s}, time.Now()
		err := stream.follow(ctx, e)
		s.mu.Lock()
		_, wasAlive := s.alive[stream]
		delete(s.alive, stream)
		if wasAlive && time.Since(openedAt) > bulletinBeat {
			s.pauses.Reset()
			s.retryNow.Fire() // another path may have mended during a long pause, and is needed now
		}
		retried = s.retryNow.Wait()
		isAnotherOnTime := slices.ContainsFunc(slices.Collect(maps.Values(s.alive)), progress.isOnTime)
		isToBlame, pause := isAnotherOnTime || !wasAlive && !isServersRefusal(err), s.pauses.NextBackOff()
		s.mu.Unlock()
		isToBlame = isToBlame && refusalOf(err).GetReason() != pb.Reason_REASON_OVERLOADED
		s.setbacks.Add(1)
		s.onChange.Fire()
		if wake.Sleep(ctx, retry.Jitter(pause), retried) && isToBlame && !s.idle.Load() {
			s.client.route.fault(e)
			// One that is only down gets its hosts back later.
			if stream.misled.Load() {
				s.client.route.demote(e)
			}
			sleep(ctx, firstStreamPause) // ctx ends by then, unless there is no other server
		}
	}
}

// noteLate reports whether a stream whose bulletin is late has had a current one before.
func (s *subscription) noteLate(stream *bulletinStream) (hadOpened bool) {
	defer s.onChange.Fire()
	s.mu.Lock()
	defer s.mu.Unlock()
	was, hadOpened := s.alive[stream]
	if hadOpened {
		s.alive[stream] = was.late()
	} else {
		s.setbacks.Add(1)
	}
	return hadOpened
}

// lateFor returns for how long all streams that are alive have been late, if they are.
func (s *subscription) lateFor() (least time.Duration, allLate bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	least = math.MaxInt64
	for _, p := range s.alive {
		if p.isOnTime() {
			return 0, false
		}
		least = min(least, time.Since(p.lateAt))
	}
	return least, len(s.alive) > 0
}

func isServersRefusal(err error) bool { return isRefusal(err) || connect.IsWireError(err) }

// offer keeps a stream's bulletin, unless it is outdated, and returns its age. A stream's first must be current. After that, late news are better than none.
func (s *subscription) offer(from *bulletinStream, message *pb.StreamBulletinsResponse, signed agree.Confirmed[*pb.News]) (age time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b, news := message.GetBulletin(), signed.Answer()
	now, e := s.clock.now(), news.GetEpoch()
	age = time.Duration(now-b.GetStamp()) * time.Millisecond
	was, hadOpened := s.alive[from]
	isStale := age > from.staleLimit()
	// A sound server can be a revision behind the keepers for a moment, and then sends the next at once.
	if e.GetRevision() < s.clock.Revision || isStale && !hadOpened {
		return age
	}
	defer s.onChange.Fire()
	s.alive[from] = progress{revision: e.GetRevision()}
	if isStale || message.GetStalled() {
		s.alive[from] = progress{e.GetRevision(), was.lateAt}.late()
	}
	if b.GetIndex() <= s.newest.Index {
		return age
	}
	if e.GetRevision() > s.newest.News.GetEpoch().GetRevision() {
		s.planReading(e, now)
	}
	// Servers do not push the revision that a challenge follows at once.
	if e.GetRevision() > s.newest.News.GetEpoch().GetRevision() && e.GetPhase() != pb.Phase_PHASE_CHALLENGE {
		time.AfterFunc(behindAfter+s.client.burst(), func() { s.leaveIfBehind(from.endpoint, e.GetRevision()) })
	}
	s.newest = Bulletin{Index: b.GetIndex(), Stamp: b.GetStamp(), News: news}
	s.client.signed.noteTime(now, time.Now())
	s.client.noteNews(signed)
	return age
}

// leaveIfBehind moves the client's calls to a server that has brought a revision, if its home has a stream and has not.
func (s *subscription) leaveIfBehind(ahead *endpoint, revision uint64) {
	if home := s.client.route.current(); s.lacks(home, revision) {
		s.client.route.move(home, ahead)
	}
}

// lacks reports whether a server has a stream that has not brought a revision.
func (s *subscription) lacks(server *endpoint, revision uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for stream, has := range s.alive {
		if stream.endpoint == server && has.revision < revision {
			return true
		}
	}
	return false
}

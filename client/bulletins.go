package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/bulletins"
	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// docs/bulletins.md states these values.
const (
	// bulletinStreams outlast one frozen site, or one server that lies.
	bulletinStreams = 2
	// bulletinBeat is how often a stream repeats its newest bulletin.
	bulletinBeat = 15 * time.Second
	// A running record has an entry every 5 s. A stream whose newest bulletin is older than staleAfter, when its beat is due, is left.
	staleAfter = 10 * time.Second
	// The keepers' clocks are read again after one and a half to two times clocksLife. An answer that takes over clocksLimit is no reading.
	clocksLife, clocksLimit = 20 * time.Minute, 5 * time.Second
	// A reading that is at most clockSlack slower than the last counts as equally quick.
	clockSlack       = 20 * time.Millisecond
	maxBulletinBytes = 1 << 20
)

var (
	errStale        = errors.New("its bulletins are stale")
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
// It keeps two streams, in different sites. Each begins with a majority of keepers signing the time for a random
// number, so no server can pass off old news as current. One that lies or falls behind is replaced.
func (c *Client) Bulletins(ctx context.Context) iter.Seq2[Bulletin, error] {
	return func(yield func(Bulletin, error) bool) {
		streaming, stop := context.WithCancel(ctx)
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		s := &subscription{client: c}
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

// subscription is two streams, and what they have brought.
type subscription struct {
	client *Client
	// host, if set, shows each server whose the stream is.
	host     *protocol.Signer
	onChange wake.Signal
	forHost  bool
	// idle is set while the rules have no bulletins.
	idle atomic.Bool
	// failures counts the tries at a stream that have ended.
	failures atomic.Int64

	mu     sync.Mutex
	newest Bulletin
	// clock is to be read again at renewAt.
	clock   clockReading
	renewAt time.Time
	// early is one keeper's news of a challenge that newest lacks, until the host takes them.
	early *pb.News
	// alive counts the streams that have brought a current bulletin, and have not ended.
	alive int
	// inUse are the servers that have a stream, and failed those whose streams have ended, the latest last.
	inUse, failed []*endpoint
}

func (s *subscription) run(ctx context.Context) {
	s.client.cluster.closed.Store(false)
	var running sync.WaitGroup
	for range bulletinStreams {
		running.Go(func() { s.keepStream(ctx) })
	}
	// A small network's servers have room for a third.
	if s.forHost {
		s.awaitLife(ctx)
		if schedule.Paths(s.client.signed.hosts(), len(s.client.cluster.members.Load().endpoints)) > bulletinStreams {
			s.keepStream(ctx)
		}
	}
	running.Wait()
}

// latest returns the newest bulletin, and whether a stream will bring the next.
func (s *subscription) latest() (_ Bulletin, alive bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.newest
	b.Now, b.Within = s.clock.now(), s.clock.took
	return b, s.alive > 0
}

func (s *subscription) countAlive(more int) {
	defer s.onChange.Fire()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.alive += more
}

// clockReading is what a majority of keepers signed, with when that came and how long it took.
type clockReading struct {
	bulletins.Present
	at   time.Time
	took time.Duration
}

func (r clockReading) now() int64 { return r.Now + time.Since(r.at).Milliseconds() }

// noteClock keeps the quicker of two readings, since a server can falsify one by as long as it delays it.
// It drops the earlier one once the next rules that out, as after the machine has slept.
func (s *subscription) noteClock(next clockReading) {
	s.mu.Lock()
	defer s.mu.Unlock()
	revision := max(s.clock.Revision, next.Revision)
	apart := time.Duration(next.now()-s.clock.now()) * time.Millisecond
	if s.clock.at.IsZero() || next.took <= s.clock.took+clockSlack || apart.Abs() > next.took+s.clock.took {
		s.clock = next
	}
	s.clock.Revision, s.renewAt = revision, time.Now().Add(clocksLife+retry.Jitter(clocksLife))
}

// isClockDue reports whether the caller is to read the keepers' clocks again.
func (s *subscription) isClockDue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().After(s.renewAt)
}

func (s *subscription) keepStream(ctx context.Context) {
	for pauses := retry.Doubling(firstPause, bulletinBeat); ctx.Err() == nil; {
		openedAt := time.Now()
		if s.idle.Load() {
			pauses.Reset()
			sleep(ctx, time.Second)
		} else if e := s.take(); e != nil {
			s.follow(ctx, e)
			s.leave(e)
		}
		s.failures.Add(1)
		s.onChange.Fire()
		if time.Since(openedAt) > bulletinBeat+staleAfter {
			pauses.Reset()
		}
		_ = retry.Wait(ctx, pauses.NextBackOff(), nil) // the loop notices the end of ctx
	}
}

// take returns the best server that has no stream, or nil. Those that have not failed come first, and of them those in another site.
func (s *subscription) take() *endpoint {
	choices := s.client.choices(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failed = slices.DeleteFunc(s.failed, func(e *endpoint) bool { return !slices.Contains(choices, e) })
	choices = slices.DeleteFunc(choices, func(e *endpoint) bool { return slices.Contains(s.inUse, e) })
	if len(choices) == 0 {
		return nil
	}
	if len(s.inUse) > 0 {
		slices.SortStableFunc(choices, firstIf(func(e *endpoint) bool { return !s.client.cluster.members.Load().placed.isNear(s.inUse[0], e) }))
	}
	best := slices.MinFunc(choices, func(a, b *endpoint) int { return slices.Index(s.failed, a) - slices.Index(s.failed, b) })
	s.inUse = append(s.inUse, best)
	return best
}

func (s *subscription) leave(e *endpoint) {
	s.mu.Lock()
	defer s.mu.Unlock()
	isIt := func(other *endpoint) bool { return other == e }
	s.inUse, s.failed = slices.DeleteFunc(s.inUse, isIt), append(slices.DeleteFunc(s.failed, isIt), e)
}

// offer keeps a bulletin, unless it is outdated. It returns its age, and whether it is current.
func (s *subscription) offer(b *pb.Bulletin, news *pb.News) (age time.Duration, current bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.clock.now()
	age = time.Duration(now-b.GetStamp()) * time.Millisecond
	// A sound server can be a revision behind the keepers for a moment, and then sends the next at once.
	current = news.GetEpoch().GetRevision() >= s.clock.Revision && age <= staleAfter
	if current && b.GetIndex() > s.newest.Index {
		s.newest = Bulletin{Index: b.GetIndex(), Stamp: b.GetStamp(), News: news}
		s.client.signed.noteTime(now, time.Now())
		s.client.noteNews(news.GetEpoch(), news.GetHosts())
		s.onChange.Fire()
	}
	return age, current
}

// follow reads one server's stream until that fails, and tells the client's observer why.
func (s *subscription) follow(ctx context.Context, e *endpoint) {
	c := s.client
	request := &pb.StreamBulletinsRequest{BeatMs: bulletinBeat.Milliseconds()}
	if s.host != nil {
		hash := envelope.PresenceAtKeeper(s.host.Network, e.id)
		if e.relay {
			hash = envelope.PresenceAtRelay(s.host.Network, e.id)
		}
		request.Presence = &pb.Presence{Host: s.host.Public(), Signature: s.host.Sign(hash)}
	}
	a := c.begin(ctx, e, request, 0)
	defer a.end()
	stream := &bulletinStream{attempt: a, subscription: s}
	err := stream.readClocks()
	if err == nil {
		request.KnownGeneration, request.KnownRelays = c.cluster.knownGeneration(), c.Relays().GetGeneration()
		err = stream.receive(request)
	}
	a.report(nil, a.refusalFor(ctx, err))
}

// bulletinStream is one stream's state.
type bulletinStream struct {
	*attempt
	subscription *subscription
	// encoded is the last news that the server has sent.
	encoded []byte
	// earlyAfter is the last revision after which it has sent early news.
	earlyAfter uint64
}

func (s *bulletinStream) readClocks() error {
	ctx, cancel := context.WithTimeout(s.ctx, clocksLimit)
	defer cancel()
	cluster := s.client.cluster
	request := &pb.ReadClocksRequest{Nonce: make([]byte, bulletins.NonceSize), KnownGeneration: cluster.knownGeneration()}
	_, _ = rand.Read(request.GetNonce()) // it never fails
	answer, askedAt := new(pb.ReadClocksResponse), time.Now()
	if err := callForUnsigned(ctx, api.BulletinServiceReadClocksProcedure, request, answer); err != nil {
		return err
	}
	cluster.learn(answer.GetRoster())
	present, err := cluster.checker().Clocks(request.GetNonce(), answer, time.Since(askedAt))
	if err != nil {
		return err
	}
	s.subscription.noteClock(clockReading{present, time.Now(), time.Since(askedAt)})
	return nil
}

func (c *cluster) checker() bulletins.Checker {
	return bulletins.Checker{Network: c.networkID, Roster: c.members.Load().roster}
}

func (s *bulletinStream) receive(request *pb.StreamBulletinsRequest) error {
	overdue := time.AfterFunc(clocksLimit, func() { s.cancel(errStale) })
	defer overdue.Stop()
	alive := 0
	defer func() { s.subscription.countAlive(-alive) }()
	return streamFrom(s.ctx, request, func(message *pb.StreamBulletinsResponse) error {
		news, err := s.check(message)
		if err != nil {
			return err
		}
		age, current := s.subscription.offer(message.GetBulletin(), news)
		if age > staleAfter {
			return errStale
		}
		if current && alive == 0 {
			alive = 1
			s.subscription.countAlive(alive)
		}
		s.takeEarly(news, message.GetEarlyNews())
		overdue.Reset(bulletinBeat + staleAfter - max(age, 0))
		// A bulletin from the future shows that this machine's clock has stood still.
		if s.subscription.isClockDue() || age < -time.Second {
			return s.readClocks()
		}
		return nil
	})
}

// takeEarly passes on a keeper's own news of a challenge, once for each revision that two have signed.
func (s *bulletinStream) takeEarly(signed *pb.News, encoded []byte) {
	early, revision := new(pb.News), signed.GetEpoch().GetRevision()
	if len(encoded) == 0 || revision <= s.earlyAfter || bounded.Small.Unmarshal(encoded, early) != nil {
		return
	}
	s.earlyAfter = revision
	s.subscription.swapEarly(early)
	s.subscription.onChange.Fire()
}

func (s *subscription) swapEarly(next *pb.News) (was *pb.News) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was, s.early = s.early, next
	return was
}

// check returns a message's news, if two keepers have signed them.
func (s *bulletinStream) check(message *pb.StreamBulletinsResponse) (*pb.News, error) {
	cluster, b := s.client.cluster, message.GetBulletin()
	cluster.followAll(&pb.Followed{Roster: message.GetRoster(), Relays: message.GetRelays()})
	cluster.watchedAt.Store(new(time.Now()))
	if len(message.GetNews()) > 0 {
		s.encoded = message.GetNews()
	}
	news, err := bulletins.ReadNews(b, s.encoded)
	return news, cmp.Or(err, cluster.checker().Bulletin(b))
}

// streamFrom reads the stream of its context's endpoint, in frames or else over Connect. It always ends with an error.
func streamFrom(ctx context.Context, request *pb.StreamBulletinsRequest, take func(*pb.StreamBulletinsResponse) error) error {
	framed, err := endpointOf(ctx).open(ctx)
	if err != nil {
		return err
	}
	if framed != nil {
		part := new(pb.StreamBulletinsResponse)
		err = framed.Stream(ctx, api.BulletinServiceStreamBulletinsProcedure, request, part, maxBulletinBytes, func() error { return take(part) })
		return cmp.Or(err, errStreamEnded)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := bulletinService.StreamBulletins(ctx, request)
	if err != nil {
		return err
	}
	for err == nil && stream.Receive() {
		err = take(stream.Msg())
	}
	cancel() // or closing would wait for the server
	return cmp.Or(err, stream.Err(), stream.Close(), errStreamEnded)
}

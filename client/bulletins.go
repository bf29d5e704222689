package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/wire/bulletins"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// docs/bulletins.md states these values.
const (
	// bulletinStreams outlast one frozen site, or one server that lies.
	bulletinStreams = 2
	// bulletinBeat is how often a stream repeats its newest bulletin.
	bulletinBeat = 15 * time.Second
	// A running record has an entry every 5 s. A stream whose newest bulletin is older than staleAfter, when its beat is due, is left.
	staleAfter = 10 * time.Second
	// A stream reads the keepers' clocks again after half to all of clocksLife. An answer that takes over clocksLimit is no reading.
	clocksLife, clocksLimit = 20 * time.Minute, 5 * time.Second
	maxBulletinBytes        = 1 << 20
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
	// Now is record time when the bulletin came, by a majority of the keepers' clocks.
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
		c.cluster.closed.Store(false)
		s := &subscription{client: c, newest: make(chan Bulletin, 1)}
		for range bulletinStreams {
			running.Go(func() { s.keepStream(streaming) })
		}
		for {
			select {
			case b := <-s.newest:
				if !yield(b, nil) {
					return
				}
			case <-ctx.Done():
				yield(Bulletin{}, ctx.Err())
				return
			}
		}
	}
}

// subscription is what the streams of one call of Bulletins share.
type subscription struct {
	client *Client
	newest chan Bulletin

	mu    sync.Mutex
	index uint64
	clock clockReading
	// inUse are the servers that have a stream, and failed those whose streams have ended, the latest last.
	inUse, failed []*endpoint
}

// clockReading is what a majority of keepers signed, with when that came and how long it took.
type clockReading struct {
	bulletins.Present
	at   time.Time
	took time.Duration
}

func (r clockReading) now() int64 { return r.Now + time.Since(r.at).Milliseconds() }

// noteClock keeps the quickest of the recent readings, since a server can falsify one by as long as it delays it.
func (s *subscription) noteClock(next clockReading) {
	s.mu.Lock()
	defer s.mu.Unlock()
	revision := max(s.clock.Revision, next.Revision)
	if next.took <= s.clock.took || time.Since(s.clock.at) > clocksLife {
		s.clock = next
	}
	s.clock.Revision = revision
}

func (s *subscription) keepStream(ctx context.Context) {
	for pauses := retry.Doubling(firstPause, bulletinBeat); ctx.Err() == nil; {
		openedAt := time.Now()
		if e := s.take(); e != nil {
			s.follow(ctx, e)
			s.leave(e)
		}
		if time.Since(openedAt) > bulletinBeat+staleAfter {
			pauses.Reset()
		}
		_ = retry.Wait(ctx, pauses.NextBackOff(), nil) // the loop notices the end of ctx
	}
}

// take returns the best server that has no stream, or nil. Those that have not failed come first, and of them those in another site.
func (s *subscription) take() *endpoint {
	route := s.client.route
	home := route.current()
	choices := slices.Concat([]*endpoint{home}, route.others(home))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failed = slices.DeleteFunc(s.failed, func(e *endpoint) bool { return !slices.Contains(choices, e) })
	choices = slices.DeleteFunc(choices, func(e *endpoint) bool { return slices.Contains(s.inUse, e) })
	if len(choices) == 0 {
		return nil
	}
	if len(s.inUse) > 0 {
		slices.SortStableFunc(choices, s.client.cluster.members.Load().placed.distantFrom(s.inUse[0], choices))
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

// offer passes a bulletin on, unless it is outdated, and returns its age.
func (s *subscription) offer(b *pb.Bulletin, news *pb.News) (age time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.clock.now()
	age = time.Duration(now-b.GetStamp()) * time.Millisecond
	// A sound server can be a revision behind the keepers for a moment, and then sends the next at once.
	if b.GetIndex() <= s.index || news.GetEpoch().GetRevision() < s.clock.Revision || age > staleAfter {
		return age
	}
	s.index = b.GetIndex()
	select {
	case <-s.newest:
	default:
	}
	s.newest <- Bulletin{Index: b.GetIndex(), Stamp: b.GetStamp(), News: news, Now: now, Within: s.clock.took}
	return age
}

// follow reads one server's stream until that fails, and tells the client's observer why.
func (s *subscription) follow(ctx context.Context, e *endpoint) {
	c := s.client
	request := &pb.StreamBulletinsRequest{BeatMs: bulletinBeat.Milliseconds()}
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
	// renewAt is when it must read the keepers' clocks again.
	renewAt time.Time
	// encoded is the last news that the server has sent.
	encoded []byte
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
	s.renewAt = time.Now().Add(retry.Jitter(clocksLife))
	return nil
}

func (c *cluster) checker() bulletins.Checker {
	return bulletins.Checker{Network: c.networkID, Roster: c.members.Load().roster}
}

func (s *bulletinStream) receive(request *pb.StreamBulletinsRequest) error {
	overdue := time.AfterFunc(clocksLimit, func() { s.cancel(errStale) })
	defer overdue.Stop()
	return streamFrom(s.ctx, request, func(message *pb.StreamBulletinsResponse) error {
		age, err := s.take(message)
		if err != nil {
			return err
		}
		if age > staleAfter {
			return errStale
		}
		overdue.Reset(bulletinBeat + staleAfter - max(age, 0))
		if time.Now().After(s.renewAt) {
			return s.readClocks()
		}
		return nil
	})
}

func (s *bulletinStream) take(message *pb.StreamBulletinsResponse) (age time.Duration, _ error) {
	cluster, b := s.client.cluster, message.GetBulletin()
	cluster.followAll(&pb.Followed{Roster: message.GetRoster(), Relays: message.GetRelays()})
	if len(message.GetNews()) > 0 {
		s.encoded = message.GetNews()
	}
	news, err := bulletins.ReadNews(b, s.encoded)
	err = cmp.Or(err, cluster.checker().Bulletin(b))
	if err != nil {
		return 0, err
	}
	return s.subscription.offer(b, news), nil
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

package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/wire/bulletins"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

// bulletinStream is one stream's state.
type bulletinStream struct {
	*attempt
	subscription *subscription
	// encoded is the last news that the server has sent.
	encoded []byte
	// earlyAfter is the last revision after which it has sent early news.
	earlyAfter uint64
	// misled is set if the server has sent what is false or stale, or has fallen silent.
	misled atomic.Bool
}

// follow reads one server's stream until that fails, and tells the client's observer why.
func (s *bulletinStream) follow(ctx context.Context, e *endpoint) error {
	c, host := s.subscription.client, s.subscription.host
	request := &pb.StreamBulletinsRequest{BeatMs: bulletinBeat.Milliseconds(), Spare: e != c.route.current()}
	if host != nil {
		hash := envelope.PresenceAtKeeper(host.Network, e.id)
		if e.relay {
			hash = envelope.PresenceAtRelay(host.Network, e.id)
		}
		request.Presence = &pb.Presence{Host: host.Public(), Signature: host.Sign(hash)}
	}
	s.attempt = c.begin(ctx, e, request, 0)
	defer s.end()
	err := s.readClocks()
	if err == nil {
		request.KnownGeneration, request.KnownRelays = c.cluster.knownGeneration(), c.Relays().GetGeneration()
		err = s.receive(request)
	}
	s.report(nil, s.refusalFor(ctx, err))
	return err
}

func (s *bulletinStream) readClocks() error {
	ctx, cancel := context.WithTimeout(s.ctx, clocksLimit+s.client.crowdSlack())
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
		s.misled.Store(true)
		return err
	}
	s.subscription.noteClock(clockReading{present, time.Now(), time.Since(askedAt)})
	return nil
}

func (c *cluster) checker() bulletins.Checker {
	return bulletins.Checker{Network: c.networkID, Roster: c.members.Load().roster}
}

func (s *bulletinStream) receive(request *pb.StreamBulletinsRequest) error {
	overdue := time.AfterFunc(clocksLimit+s.client.crowdSlack(), func() {
		s.misled.Store(true)
		s.cancel(errStale)
	})
	defer overdue.Stop()
	return streamFrom(s.ctx, request, func(message *pb.StreamBulletinsResponse) error {
		news, err := s.check(message)
		var age time.Duration
		if err == nil {
			age = s.subscription.offer(s, message.GetBulletin(), news)
		}
		if err != nil || age > staleAfter+s.client.crowdSlack() {
			s.misled.Store(true)
			return cmp.Or(err, errStale)
		}
		s.takeEarly(news, message.GetEarlyNews())
		overdue.Reset(bulletinBeat + staleAfter + s.client.crowdSlack() - max(age, 0))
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

package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/wire/agree"
	"kestrelgrid.example/assay/internal/wire/bulletins"
	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/schedule"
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
	// misled is set if the server has sent what is false, or nothing current for too long.
	misled atomic.Bool
	// due fires unless the next current bulletin comes in time, and overdue then ends the stream.
	due, overdue *time.Timer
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
	s.overdue = time.AfterFunc(schedule.Limit+c.crowdSlack(), func() {
		s.misled.Store(true)
		s.cancel(errStale)
	})
	defer s.overdue.Stop()
	s.due = time.AfterFunc(s.readingLimit(), s.judgeLateness)
	defer s.due.Stop()
	_, err := e.open(s.ctx)
	if err == nil {
		err = s.awaitClocks()
	}
	if err == nil {
		request.KnownGeneration, request.KnownRelays = c.cluster.knownGeneration(), c.Relays().GetGeneration()
		err = s.receive(request)
	}
	s.report(nil, s.refusalFor(ctx, err))
	return err
}

// judgeLateness ends a late stream at once only if its server seems dead. A machine accepts a dial whatever its load.
// After that a crowd may be ahead in its queue, and a handshake with the next server would only join the end of another.
func (s *bulletinStream) judgeLateness() {
	hadOpened, server := s.subscription.noteLate(s), s.facts()
	switch {
	case !server.Accepted && !server.Connected:
		s.cancel(errLate)
	case hadOpened && time.Since(server.HeardAt) >= s.staleLimit():
		s.overdue.Reset(0)
	}
}

func (s *bulletinStream) staleLimit() time.Duration { return staleAfter + s.client.crowdSlack() }

func (s *bulletinStream) readingLimit() time.Duration { return clocksLimit + s.client.crowdSlack() }

// awaitClocks asks until an answer is quick enough to be a reading, with one question under way at a time.
func (s *bulletinStream) awaitClocks() error {
	for {
		if err := s.readClocks(); !errors.Is(err, errSlowReading) {
			return err
		}
	}
}

func (s *bulletinStream) readClocks() error {
	cluster := s.client.cluster
	request := &pb.ReadClocksRequest{Nonce: make([]byte, bulletins.NonceSize), KnownGeneration: cluster.knownGeneration()}
	_, _ = rand.Read(request.GetNonce()) // it never fails
	answer, askedAt := new(pb.ReadClocksResponse), time.Now()
	if err := callForUnsigned(s.ctx, api.BulletinServiceReadClocksProcedure, request, answer); err != nil {
		return err
	}
	cluster.learn(answer.GetRoster())
	if time.Since(askedAt) > s.readingLimit() {
		return errSlowReading
	}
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
	return streamFrom(s.ctx, request, func(message *pb.StreamBulletinsResponse) error {
		news, err := s.check(message)
		if err != nil {
			s.misled.Store(true)
			return err
		}
		age := s.subscription.offer(s, message, news)
		if age > s.staleLimit() {
			s.due.Reset(0)
			return nil
		}
		s.takeEarly(news.Answer(), message.GetEarlyNews())
		dueIn := bulletinBeat + s.staleLimit() - max(age, 0)
		s.due.Reset(dueIn)
		s.overdue.Reset(dueIn + schedule.Limit)
		// A bulletin from the future shows that this machine's clock has stood still.
		if s.subscription.isClockDue() || age < -time.Second {
			return s.awaitClocks()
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
	s.subscription.early.Store(early)
	s.subscription.onChange.Fire()
}

// check returns a message's news, if two keepers have signed them.
func (s *bulletinStream) check(message *pb.StreamBulletinsResponse) (agree.Confirmed[*pb.News], error) {
	cluster, b := s.client.cluster, message.GetBulletin()
	cluster.followAll(&pb.Followed{Roster: message.GetRoster(), Relays: message.GetRelays()})
	cluster.watchedAt.Store(new(time.Now()))
	if len(message.GetNews()) > 0 {
		s.encoded = message.GetNews()
	}
	return agree.Signed(cluster.checker(), b, s.encoded)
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

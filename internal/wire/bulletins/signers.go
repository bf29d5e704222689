package bulletins

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/merkle"
	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

const (
	// MaxFeedBytes bounds one message of a keeper's feed, which has at most Kept bulletins.
	MaxFeedBytes = 512 << 10
	// maxNewsBytes is far more than the news of an epoch with the most classes.
	maxNewsBytes = 32 << 10
	// A feed that has failed is opened again after a pause that grows from firstPause to longestPause.
	firstPause, longestPause = 50 * time.Millisecond, time.Second
	// rosterEvery is how often a server looks for keepers that have joined or left.
	rosterEvery = time.Second
	// clocksLimit is how long a server waits for keepers to sign the time.
	clocksLimit = 3 * time.Second
	// MostRounds of ReadClocks should be under way at once, and no keeper is asked more often. A keeper keeps so many
	// idle connections to another, and each further request would add a handshake to a link that may be full.
	MostRounds = 2
)

var (
	errNoWay     = errors.New("there is no way to that keeper yet")
	errFalseFeed = errors.New("the keeper's feed is malformed")
)

// Signers is a server's way to the keepers' own signatures.
type Signers struct {
	Board *Board
	// Token is a relay's.
	Token []byte
	// Reach returns the client of a keeper of the roster, or nil if there is none yet.
	Reach func(keeper uint64) api.SignerServiceClient
	// Own is the ID of the keeper that this is part of, if any. That fills the Board itself, and SignOwn signs for it.
	Own     uint64
	SignOwn func(context.Context, *pb.SignClockRequest) (*pb.SignClockResponse, error)

	// asked has, by keeper, a channel with a value for each request for the time that is under way.
	asked sync.Map
}

// Run fills the Board from the feeds of the roster's keepers, until ctx ends.
func (s *Signers) Run(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	stops := map[uint64]context.CancelFunc{}
	for ; ctx.Err() == nil; wake.Tick(ctx, rosterEvery, nil) {
		keepers := s.Board.Roster().GetKeepers()
		for id, stop := range stops {
			if protocol.FindKeeper(keepers, id) == nil {
				stop()
				delete(stops, id)
			}
		}
		for _, k := range keepers {
			if id := k.GetId(); id != s.Own && stops[id] == nil {
				following, stop := context.WithCancel(ctx)
				stops[id] = stop
				running.Go(func() { s.keepFollowing(following, id) })
			}
		}
	}
	return nil
}

// keepFollowing drops errors: any two keepers are enough, and one that is down is reported by other means.
func (s *Signers) keepFollowing(ctx context.Context, keeper uint64) {
	for pauses := retry.Doubling(firstPause, longestPause); ctx.Err() == nil; {
		openedAt := time.Now()
		_ = s.follow(ctx, keeper)
		if time.Since(openedAt) > longestPause {
			pauses.Reset()
		}
		_ = retry.Wait(ctx, pauses.NextBackOff(), nil)
	}
}

func (s *Signers) follow(ctx context.Context, keeper uint64) error {
	client := s.Reach(keeper)
	if client == nil {
		return errNoWay
	}
	ctx, cancel := context.WithCancel(ctx)
	feed, err := client.FollowSigner(ctx, &pb.FollowSignerRequest{Token: s.Token, Keeper: s.Own})
	if err != nil {
		cancel()
		return err
	}
	defer feed.Close()
	defer cancel() // or closing would wait for the keeper
	var news []byte
	for feed.Receive() {
		if !isWellFormed(feed.Msg()) {
			return errFalseFeed
		}
		if len(feed.Msg().GetNews()) > 0 {
			news = feed.Msg().GetNews()
		}
		s.Board.Add(keeper, feed.Msg().GetBulletins(), news)
	}
	return feed.Err()
}

// isWellFormed bounds what a faulty keeper can make a Board hold.
func isWellFormed(message *pb.FollowSignerResponse) bool {
	const maxBulletinBytes = 2*sha256.Size + ed25519.SignatureSize + 64
	var last uint64
	for _, b := range message.GetBulletins() {
		if b.GetIndex() <= last || proto.Size(b) > maxBulletinBytes {
			return false
		}
		last = b.GetIndex()
	}
	return len(message.GetNews()) <= maxNewsBytes
}

// timedReading is a reading, and the moment at which it is taken to have been made.
type timedReading struct {
	*pb.ClockReading
	madeAt time.Time
}

// ReadClocks asks every keeper to sign the time over a root, and returns the first readings that are enough.
func (s *Signers) ReadClocks(root merkle.Hash) ([]*pb.ClockReading, error) {
	ctx, cancel := context.WithTimeout(context.Background(), clocksLimit)
	checker := s.Board.checker()
	keepers := checker.Roster.GetKeepers()
	answers := make(chan timedReading, len(keepers))
	wanted, enough := context.WithCancel(ctx)
	defer enough()
	var asking sync.WaitGroup
	for _, k := range keepers {
		asking.Go(func() {
			done, ok := s.awaitTurn(wanted, k.GetId())
			if !ok {
				answers <- timedReading{}
				return
			}
			defer done()
			answers <- s.readClock(ctx, k.GetId(), root)
		})
	}
	// The slower ones may finish, since to cancel a request between keepers closes its connection.
	go func() {
		asking.Wait()
		cancel()
	}()
	var valid []timedReading
	for range keepers {
		if answer := <-answers; checker.isCurrent(root, answer.ClockReading) {
			valid = append(valid, answer)
		}
		if len(valid) == KeepersForTheTime(len(keepers)) {
			return aged(valid), nil
		}
	}
	return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "only %d of %d keepers have signed the time", len(valid), len(keepers))
}

// awaitTurn waits until a keeper may be asked for the time, unless ctx ends.
func (s *Signers) awaitTurn(ctx context.Context, keeper uint64) (done func(), ok bool) {
	stored, _ := s.asked.LoadOrStore(keeper, make(chan struct{}, MostRounds))
	asked := stored.(chan struct{})
	select {
	case asked <- struct{}{}:
		return func() { <-asked }, true
	case <-ctx.Done():
		return nil, false
	}
}

// readClock returns no reading if the keeper gives none of its own.
func (s *Signers) readClock(ctx context.Context, keeper uint64, root merkle.Hash) timedReading {
	sign := s.SignOwn
	if keeper != s.Own {
		client := s.Reach(keeper)
		if client == nil {
			return timedReading{}
		}
		sign = client.SignClock
	}
	askedAt := time.Now()
	answer, err := sign(ctx, &pb.SignClockRequest{Token: s.Token, Root: root[:]})
	if err != nil || answer.GetReading().GetKeeper() != keeper {
		return timedReading{}
	}
	return timedReading{answer.GetReading(), askedAt.Add(time.Since(askedAt) / 2)}
}

func aged(timed []timedReading) (readings []*pb.ClockReading) {
	for _, r := range timed {
		readings = append(readings, &pb.ClockReading{
			Keeper: r.GetKeeper(), Now: r.GetNow(), Revision: r.GetRevision(), Generation: r.GetGeneration(), Signature: r.GetSignature(),
			AgeMs: uint32(time.Since(r.madeAt).Milliseconds()),
		})
	}
	return readings
}

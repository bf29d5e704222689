package serve

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/serve/admit"
	"kestrelgrid.example/assay/internal/support/merkle"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/bulletins"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// docs/bulletins.md states these values.
const (
	shortestBeat, usualBeat = time.Second, 15 * time.Second
	// beatStep is how late a beat may be. All that are due within one step are written together.
	beatStep = 200 * time.Millisecond
	// longestLag is how long a revision may lack its second signature before the streams are told.
	longestLag = time.Second
	// nonceGap is how long a nonce waits for others to share the keepers' signatures, and mostNonces how many do.
	nonceGap, mostNonces = 20 * time.Millisecond, 4096
)

var errNoBulletin = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this server has no bulletin that two keepers have signed; keepers sign them from rules 7 on")

// Bulletins is the BulletinService of a keeper or a relay.
type Bulletins struct {
	Signers *bulletins.Signers
	// Followed returns the signed roster and list of relays that clients should have. Either may be nil.
	Followed func() (*pb.Roster, *pb.RelayList)
	// Revision returns the newest that the server has heard of, signed or not, unless it is out of service.
	Revision func() (_ uint64, inService bool)
	// PresenceHash is what a host signs to show this server whose a connection is, and WeightOf returns its weight in the table.
	PresenceHash []byte
	WeightOf     func(host []byte) uint64

	audience audience
	stalled  atomic.Bool

	mu     sync.Mutex
	nonces *nonceBatch
	// rounds has a value for each batch that keepers are asked to sign. It is made with the first.
	rounds chan struct{}
}

// Register adds the service to a server, also in frames. It must be called before Run.
func (b *Bulletins) Register(server *Server) {
	streams := &Limits{Name: "streams of bulletins", MaxBody: kib, Stream: true}
	server.Handle(api.NewBulletinServiceHandler(b, server.Options(map[string]*Limits{api.BulletinServiceStreamBulletinsProcedure: streams})))
	server.HandleFramed(api.BulletinServiceName, b)
	server.bulletins, b.audience.weightOf = b, b.WeightOf
}

// StreamBulletins sends all hosts the same few hundred bytes, and asks no keeper for any of them.
func (b *Bulletins) StreamBulletins(ctx context.Context, r *pb.StreamBulletinsRequest, stream *connect.ServerStream[pb.StreamBulletinsResponse]) error {
	if err := b.welcome(ctx, r); err != nil {
		return err
	}
	due, heard := make(wake.Nudge, 1), heardBy(r)
	defer b.audience.join(r, func(*issue) { due.Send() })()
	for {
		if err := stream.Send(b.newest().after(&heard).message); err != nil {
			return err
		}
		select {
		case <-due:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// welcome fails if there is nothing to stream yet. It gives the connection its host's share, if the request shows whose it is.
// Any presence that it leaves in the request is true.
func (b *Bulletins) welcome(ctx context.Context, r *pb.StreamBulletinsRequest) error {
	if b.Signers.Board.Latest() == nil {
		return errNoBulletin
	}
	host := r.GetPresence().GetHost()
	if len(host) != len(admit.Key{}) {
		r.Presence = nil
		return nil
	}
	err := protocol.CheckSignature(host, b.PresenceHash, r.GetPresence().GetSignature())
	if err == nil && !IsKnown(ctx) && b.WeightOf(host) > 0 {
		Recognize(ctx, admit.Key(host))
	}
	Charge(ctx, SignatureWork)
	return err
}

func beatOf(r *pb.StreamBulletinsRequest) time.Duration {
	return max(cmp.Or(WaitOf(r.GetBeatMs()), usualBeat), shortestBeat)
}

// newest returns what streams are to be sent now.
func (b *Bulletins) newest() *issue {
	roster, relays := b.Followed()
	latest := b.Signers.Board.Latest()
	return &issue{latest: latest, early: b.Signers.Board.Early(latest), roster: roster, relays: relays, stalled: b.stalled.Load()}
}

// publish tells all streams of each new revision, roster, list of relays and stall, and those whose beat is due of the newest bulletin, until ctx ends.
//
// A round to all streams ends the one before. Those that this had not come to go first, so the revision that puts the work off
// a moment after a challenge delays nobody's start. Only a challenge itself begins with the heaviest hosts again.
func (b *Bulletins) publish(ctx context.Context) {
	onRevision, told, toAll := &b.Signers.Board.OnRevision, new(issue), new(round)
	var behind lag
	for revised := onRevision.Wait(); wake.Tick(ctx, beatStep, revised); {
		isRevised := false
		select {
		case <-revised:
			revised, isRevised = onRevision.Wait(), true
		default:
		}
		signed := b.Signers.Board.Latest()
		if signed == nil {
			continue
		}
		known, inService := b.Revision()
		b.stalled.Store(behind.length(signed.News.GetEpoch().GetRevision(), known) >= longestLag || !inService)
		news := b.newest()
		if isRevised || !news.standsAs(told) {
			untold := toAll.stop()
			if news.beginsWork(told) {
				untold = nil
			}
			toAll = tell(aheadOf(b.audience.everyone(), untold), news)
		} else {
			tell(b.audience.dueForBeat(time.Now()), news)
		}
		told = news
	}
}

// lag is since when a signed revision has been behind what a server knows.
type lag struct {
	signed uint64
	since  time.Time
}

// length takes in the two revisions, and returns for how long that has been so.
func (l *lag) length(signed, known uint64) time.Duration {
	if signed != l.signed || signed >= known {
		l.signed, l.since = signed, time.Now()
	}
	return time.Since(l.since)
}

// nonceBatch is the nonces that share one signature of each keeper. The rest is set once done is closed.
type nonceBatch struct {
	leaves []merkle.Hash
	done   chan struct{}

	tree     merkle.Tree
	readings []*pb.ClockReading
	err      error
}

// ReadClocks costs each keeper one signature for all the nonces of a moment.
func (b *Bulletins) ReadClocks(ctx context.Context, r *pb.ReadClocksRequest) (*pb.ReadClocksResponse, error) {
	if len(r.GetNonce()) != bulletins.NonceSize {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "a nonce has %d bytes, not %d", bulletins.NonceSize, len(r.GetNonce()))
	}
	batch, position := b.addNonce(merkle.Hash(protocol.NonceHash(r.GetNonce())))
	select {
	case <-batch.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if batch.err != nil {
		return nil, batch.err
	}
	answer := &pb.ReadClocksResponse{Readings: batch.readings, Position: uint32(position), Path: batch.tree.Path(position)}
	if roster, _ := b.Followed(); roster.GetGeneration() != r.GetKnownGeneration() {
		answer.Roster = roster
	}
	return answer, nil
}

func (b *Bulletins) addNonce(leaf merkle.Hash) (_ *nonceBatch, position int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rounds == nil {
		b.rounds = make(chan struct{}, bulletins.MostRounds)
	}
	if b.nonces == nil || len(b.nonces.leaves) == mostNonces {
		batch := &nonceBatch{done: make(chan struct{})}
		b.nonces = batch
		time.AfterFunc(nonceGap, func() { b.haveSigned(batch) })
	}
	b.nonces.leaves = append(b.nonces.leaves, leaf)
	return b.nonces, len(b.nonces.leaves) - 1
}

// haveSigned leaves a batch open until its turn, so that a slow link gets fewer and fuller rounds.
func (b *Bulletins) haveSigned(batch *nonceBatch) {
	defer close(batch.done)
	b.rounds <- struct{}{}
	defer func() { <-b.rounds }()
	b.mu.Lock()
	if b.nonces == batch {
		b.nonces = nil
	}
	b.mu.Unlock()
	batch.tree = merkle.New(batch.leaves)
	batch.readings, batch.err = b.Signers.ReadClocks(batch.tree.Root())
}

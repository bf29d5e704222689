package serve

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/support/merkle"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/bulletins"
	"kestrelgrid.example/assay/internal/wire/frames"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// docs/bulletins.md states these values.
const (
	shortestBeat, usualBeat = time.Second, 15 * time.Second
	// nonceGap is how long a nonce waits for others to share the keepers' signatures, and mostNonces how many do.
	nonceGap, mostNonces = 20 * time.Millisecond, 4096
)

var errNoBulletin = pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this server has no bulletin that two keepers have signed; keepers sign them from rules 7 on")

// Bulletins is the BulletinService of a keeper or a relay.
type Bulletins struct {
	Signers *bulletins.Signers
	// Followed returns the signed roster and list of relays that clients should have. Either may be nil.
	Followed func() (*pb.Roster, *pb.RelayList)

	mu     sync.Mutex
	nonces *nonceBatch
}

// Register adds the service to a server, also in frames. It must be called before Run.
func (b *Bulletins) Register(server *Server) {
	streams := &Limits{Name: "streams of bulletins", MaxBody: kib, Stream: true}
	server.Handle(api.NewBulletinServiceHandler(b, server.Options(map[string]*Limits{api.BulletinServiceStreamBulletinsProcedure: streams})))
	server.HandleFramed(api.BulletinServiceName, b)
	frames.AddStream(server.methods, api.BulletinServiceStreamBulletinsProcedure, b.stream)
}

// StreamBulletins sends all hosts the same few hundred bytes, and asks no keeper for any of them.
func (b *Bulletins) StreamBulletins(ctx context.Context, r *pb.StreamBulletinsRequest, stream *connect.ServerStream[pb.StreamBulletinsResponse]) error {
	return b.stream(ctx, r, stream.Send)
}

func (b *Bulletins) stream(ctx context.Context, r *pb.StreamBulletinsRequest, send func(*pb.StreamBulletinsResponse) error) error {
	board, beat := b.Signers.Board, max(cmp.Or(WaitOf(r.GetBeatMs()), usualBeat), shortestBeat)
	generation, relays := r.GetKnownGeneration(), r.GetKnownRelays()
	var sentNews []byte
	for ctx.Err() == nil {
		revised, latest := board.OnRevision.Wait(), board.Latest()
		if latest == nil {
			return errNoBulletin
		}
		message := &pb.StreamBulletinsResponse{Bulletin: latest.Bulletin}
		if hash := latest.Bulletin.GetNewsHash(); !bytes.Equal(hash, sentNews) {
			message.News, sentNews = latest.Encoded, hash
		}
		roster, list := b.Followed()
		if roster != nil && roster.GetGeneration() != generation {
			message.Roster, generation = roster, roster.GetGeneration()
		}
		if list.GetGeneration() > relays {
			message.Relays, relays = list, list.GetGeneration()
		}
		if err := send(message); err != nil {
			return err
		}
		wake.Sleep(ctx, beat, revised)
	}
	return ctx.Err()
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
	if b.nonces == nil || len(b.nonces.leaves) == mostNonces {
		batch := &nonceBatch{done: make(chan struct{})}
		b.nonces = batch
		time.AfterFunc(nonceGap, func() { b.haveSigned(batch) })
	}
	b.nonces.leaves = append(b.nonces.leaves, leaf)
	return b.nonces, len(b.nonces.leaves) - 1
}

func (b *Bulletins) haveSigned(batch *nonceBatch) {
	defer close(batch.done)
	b.mu.Lock()
	if b.nonces == batch {
		b.nonces = nil
	}
	b.mu.Unlock()
	batch.tree = merkle.New(batch.leaves)
	batch.readings, batch.err = b.Signers.ReadClocks(batch.tree.Root())
}

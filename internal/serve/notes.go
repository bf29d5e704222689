package serve

import (
	"context"
	"crypto/ed25519"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/frames"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// noteGap is the longest that a note waits for others to share its message. Each message costs a relay as much as ten notes, for each keeper.
	noteGap = 15 * time.Millisecond
	// A connection's notes are passed on unchecked while they are as few as one host's. A forger then pays here for what it would cost every keeper.
	uncheckedNotes, uncheckedNoteEvery = 4, time.Second
	// maxNoteBytes is more than any sound claim takes.
	maxNoteBytes = 512
	// MaxNotesBytes is room for a batch of those.
	MaxNotesBytes = protocol.MaxNotes*(maxNoteBytes+8) + kib
	// SignatureWork is the most that one signature takes, if a forgery has spoilt the check of its batch.
	SignatureWork = 60 * time.Microsecond
)

// NoteDoor takes clients' closing notes at a keeper or a relay, and hands them on in batches. It is safe for concurrent use.
type NoteDoor struct {
	// Network is the network's ID.
	Network []byte
	// Pass gives a batch to every keeper. It must not wait for any.
	Pass func([]*pb.Claim)

	mu      sync.Mutex
	waiting []*pb.Claim
}

// PostNote never waits, and its answer promises nothing.
func (d *NoteDoor) PostNote(ctx context.Context, r *pb.PostNoteRequest) (*pb.PostNoteResponse, error) {
	claim := r.GetClaim()
	if len(claim.GetSignature()) != ed25519.SignatureSize || proto.Size(claim) > maxNoteBytes {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "a note is a signed claim of at most %d bytes", maxNoteBytes)
	}
	if c := callOf(ctx); c != nil && !c.connection.uncheckedNotes.Allow() {
		key := protocol.SigningKey(claim.GetHost(), claim.GetSigner())
		Charge(ctx, SignatureWork)
		if err := protocol.CheckSignature(key, protocol.ClaimHash(d.Network, claim), claim.GetSignature()); err != nil {
			return nil, err
		}
	}
	if full := d.add(claim); full != nil {
		d.Pass(full)
	}
	return new(pb.PostNoteResponse), nil
}

// add returns the waiting notes if they fill a message.
func (d *NoteDoor) add(claim *pb.Claim) (full []*pb.Claim) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting = append(d.waiting, claim)
	switch len(d.waiting) {
	case 1:
		time.AfterFunc(noteGap, d.flush)
	case protocol.MaxNotes:
		full, d.waiting = d.waiting, nil
	}
	return full
}

func (d *NoteDoor) flush() {
	d.mu.Lock()
	batch := d.waiting
	d.waiting = nil
	d.mu.Unlock()
	if len(batch) > 0 {
		d.Pass(batch)
	}
}

// readNote takes a note that wants no answer, and reports whether the connection can go on. The connection's own room
// is enough for it, so it takes no lock but the door's, and no full pool of memory turns it away.
func (f *framedConnection) readNote(h frames.Header) bool {
	if h.Size > claims.MaxBody {
		return false
	}
	body, err := f.reader.Body(h)
	defer body.Release()
	request := new(pb.PostNoteRequest)
	if err != nil || (binaryCodec{}).Unmarshal(body.Bytes, request) != nil {
		return false
	}
	f.client.Charge(messageWork)
	ctx := context.WithValue(f.open, callKey{}, &call{server: f.server, limits: claims, connection: f.connection, source: f.source})
	_ = f.server.run(h.Path, func() error { // the metrics count a refusal
		_, err := f.server.config.Node.PostNote(ctx, request)
		return err
	})
	return true
}

func newNoteLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Every(uncheckedNoteEvery), uncheckedNotes)
}

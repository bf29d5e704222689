package history

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Witness is one host's client. It records a breach of P5 if a keeper that has caught up with a quorum lacks a claim or an opening
// that was acknowledged before. The host then posts it again, so the final record would not show the loss.
type Witness struct {
	*client.Client
	*testimony
	// due was acknowledged before the last GetSettings, which makes a keeper catch up. The next Watch must show it.
	// It is nil unless the client calls one keeper.
	due *acknowledged
}

// testimony is what a witness shares with those that Via makes of it.
type testimony struct {
	record *Writer
	mu     sync.Mutex
	latest acknowledged
}

// acknowledged has a host's last posts, and the keepers that answered them.
type acknowledged struct {
	claim              *pb.Claim
	openedEpoch        uint64
	claimBy, openingBy []uint64
}

// NewWitness returns a client to put under a host's cross-checks.
func NewWitness(c *client.Client, record *Writer) *Witness {
	return &Witness{Client: c, testimony: &testimony{record: record}}
}

// Via returns a witness that calls one keeper.
func (w *Witness) Via(keeper uint64) *Witness {
	return &Witness{w.Client.Via(keeper), w.testimony, new(acknowledged)}
}

// heard makes a call, and returns who has answered. The caller's context learns it too.
func heard[Q, A any](ctx context.Context, call func(context.Context, Q) (A, error), request Q) (A, []uint64, error) {
	listening, list := speakers.With(ctx)
	answer, err := call(listening, request)
	by := list.Keepers()
	for _, keeper := range by {
		speakers.Note(ctx, keeper)
	}
	return answer, by, err
}

// PostClaim notes an acknowledgement.
func (w *Witness) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	answer, by, err := heard(ctx, w.Client.PostClaim, r)
	if err == nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.latest.claim, w.latest.claimBy = r.GetClaim(), by
	}
	return answer, err
}

// PostOpening notes an acknowledgement.
func (w *Witness) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	answer, by, err := heard(ctx, w.Client.PostOpening, r)
	if err == nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.latest.openedEpoch, w.latest.openingBy = r.GetOpening().GetEpoch(), by
	}
	return answer, err
}

// GetSettings notes what the keeper must have from now on.
func (w *Witness) GetSettings(ctx context.Context, r *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error) {
	w.mu.Lock()
	before := w.latest
	w.mu.Unlock()
	answer, err := w.Client.GetSettings(ctx, r)
	if err == nil {
		w.swapDue(before)
	}
	return answer, err
}

func (w *Witness) swapDue(next acknowledged) (last acknowledged) {
	if w.due != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		last, *w.due = *w.due, next
	}
	return last
}

// Watch compares the host's standing with what is due.
func (w *Witness) Watch(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	due := w.swapDue(acknowledged{})
	if due.claim == nil && due.openedEpoch == 0 {
		return w.Client.Watch(ctx, r)
	}
	seen, by, err := heard(ctx, w.Client.Watch, r)
	if err != nil {
		return nil, err
	}
	report := func(post string, acknowledgers []uint64) {
		e := NewBreach(w.record.Now(), "P5", fmt.Sprintf("epoch %d: the %s of %.8x was acknowledged by keepers %v, and then keepers %v lacked it",
			seen.GetEpoch().GetNumber(), post, r.GetHost(), acknowledgers, by))
		e.GetBreach().OnWordOf = slices.Concat(acknowledgers, by)
		w.record.Write(e)
	}
	if due.claim != nil && lacksClaim(seen, due.claim) {
		report("lost claim", due.claimBy)
	}
	if seen.GetEpoch().GetNumber() == due.openedEpoch && !seen.GetStanding().GetOpened() {
		report("lost opening", due.openingBy)
	}
	return seen, nil
}

// lacksClaim allows for a claim being dropped with its challenge or its key. After the seal, the final record shows a loss.
func lacksClaim(seen *pb.WatchResponse, claim *pb.Claim) bool {
	e, own := seen.GetEpoch(), seen.GetStanding()
	return e.GetPhase() == pb.Phase_PHASE_WORK && bytes.Equal(e.GetChallenge(), claim.GetChallenge()) &&
		bytes.Equal(own.GetAccount().GetSigner(), claim.GetSigner()) && own.GetScore() < claim.GetScore()
}

package history

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Witness is one host's session. It records a breach of P5 if a keeper that has caught up with a quorum lacks a claim or an opening
// that one other has taken. The session then posts it again, so the final record would not show the loss.
type Witness struct {
	*client.HostSession
	life   context.Context
	host   []byte
	record *Writer
}

// NewWitness returns a session that ends with life.
func NewWitness(life context.Context, c *client.Client, host protocol.Signer, record *Writer) *Witness {
	return &Witness{c.ForHost(life, host), life, host.Public(), record}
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

// PostClaim tests an answer that has no acknowledgement.
func (w *Witness) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	answer, by, err := heard(ctx, w.HostSession.PostClaim, r)
	if err == nil && answer.GetAcknowledgement() == nil {
		go w.test("lost claim", by, func(seen *pb.WatchResponse) bool { return lacksClaim(seen, r.GetClaim()) })
	}
	return answer, err
}

// PostOpening is as PostClaim.
func (w *Witness) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	var open client.OpenPost // the test must begin before the repeat mends a loss
	answer, by, err := heard(client.WithOpenPost(ctx, &open), w.HostSession.PostOpening, r)
	if err == nil && answer.GetAcknowledgement() == nil {
		go w.test("lost opening", by, func(seen *pb.WatchResponse) bool {
			return seen.GetEpoch().GetNumber() == r.GetOpening().GetEpoch() && !seen.GetStanding().GetOpened()
		})
	}
	if open.Settle != nil {
		err = open.Settle(ctx)
	}
	return answer, err
}

// test asks another keeper for the host's standing. If that lacks the post, it has the keeper catch up with a quorum, and asks again.
func (w *Witness) test(post string, takenBy []uint64, lacks func(*pb.WatchResponse) bool) {
	others := slices.DeleteFunc(slices.Clone(w.Keepers()), func(k *pb.Keeper) bool { return slices.Contains(takenBy, k.GetId()) })
	if len(others) == 0 {
		return
	}
	other := others[rand.N(len(others))].GetId()
	keeper, request := w.Via(other), &pb.WatchRequest{Host: w.host, Rules: protocol.Version, KnownGeneration: math.MaxUint64}
	if seen, err := keeper.Watch(w.life, request); err != nil || !lacks(seen) {
		return
	}
	if _, err := keeper.GetSettings(w.life, new(pb.GetSettingsRequest)); err != nil {
		return
	}
	if seen, err := keeper.Watch(w.life, request); err == nil && lacks(seen) {
		e := NewBreach(w.record.Now(), "P5", fmt.Sprintf("epoch %d: the %s of %.8x was acknowledged by keepers %v, and then keeper %d lacked it",
			seen.GetEpoch().GetNumber(), post, w.host, takenBy, other))
		e.GetBreach().OnWordOf = slices.Concat(takenBy, []uint64{other})
		w.record.Write(e)
	}
}

// lacksClaim allows for a claim being dropped with its challenge or its key. After the seal, the final record shows a loss.
func lacksClaim(seen *pb.WatchResponse, claim *pb.Claim) bool {
	e, own := seen.GetEpoch(), seen.GetStanding()
	return e.GetPhase() == pb.Phase_PHASE_WORK && bytes.Equal(e.GetChallenge(), claim.GetChallenge()) &&
		bytes.Equal(own.GetAccount().GetSigner(), claim.GetSigner()) && own.GetScore() < claim.GetScore()
}

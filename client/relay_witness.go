package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// docs/relays.md states these values.
const (
	// A relay may take one part in patienceParts of the open phase over an answer, but at least leastPatience.
	// Until the client has seen an epoch, it may take firstPatience.
	patienceParts = 8
	leastPatience = 2 * time.Second
	firstPatience = 5 * time.Second
	// After the seal, all hosts' posts wait in relays for their turn at the keepers. A post may take
	// queueAClaim for each sealed claim, which is five times what 8-core keepers need, but only one
	// part in queueParts of the window: an opening must have time to make the midpoint elsewhere.
	queueAClaim = 200 * time.Microsecond
	queueParts  = 4
	// epochLife is how long an epoch that was read counts as current. A host's polls are shorter.
	epochLife = 30 * time.Second
)

// witness is what keepers have signed for one client. The client holds its relay's conduct against that.
type witness struct {
	mu sync.Mutex
	// recordMs was record time at readAt.
	recordMs int64
	readAt   time.Time

	epoch  *pb.Epoch
	seenAt time.Time
	// superseded is closed when the epoch is next read. It is nil while nobody waits.
	superseded chan struct{}
	// moves counts the relays that the client has distrusted in this epoch.
	moves int
}

// noteTime takes a reading of record time that was made after askedAt, and returns the time now.
// The reading bounds that from both sides, and within those bounds earlier readings decide.
func (w *witness) noteTime(readingMs int64, askedAt time.Time) int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, estimate := time.Now(), readingMs
	if !w.readAt.IsZero() {
		estimate = w.recordMs + now.Sub(w.readAt).Milliseconds()
	}
	w.recordMs, w.readAt = min(max(estimate, readingMs), readingMs+now.Sub(askedAt).Milliseconds()), now
	return w.recordMs
}

func (w *witness) noteEpoch(e *pb.Epoch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if e.GetNumber() != w.epoch.GetNumber() {
		w.moves = 0
	}
	if e.GetRevision() >= w.epoch.GetRevision() || time.Since(w.seenAt) > epochLife {
		w.epoch, w.seenAt = e, time.Now()
	}
	if w.superseded != nil {
		close(w.superseded)
		w.superseded = nil
	}
}

func (w *witness) noteMove() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.moves++
}

// patience returns how long a relay may take over an answer. It doubles with each relay after the
// first that is left: if the others are no faster, the keepers are slow, and each move adds to that.
func (w *witness) patience() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	patience := firstPatience
	if params := w.epoch.GetParams(); params != nil {
		phaseMs := params.GetWorkMs()
		if w.epoch.GetSealedAt() != 0 {
			phaseMs = params.GetValidationMs()
		}
		patience = max(time.Duration(phaseMs/patienceParts)*time.Millisecond, leastPatience)
	}
	const mostDoublings = 4
	return min(patience<<min(max(w.moves-1, 0), mostDoublings), attemptLimit)
}

// patienceFor returns how long a relay may take over a request.
func (w *witness) patienceFor(request proto.Message) time.Duration {
	switch request.(type) {
	case *pb.PostOpeningRequest, *pb.PostBallotRequest:
		return w.postPatience()
	}
	return w.patience()
}

// postPatience is patience for an opening or a ballot. In a large epoch it is longer,
// since hosts that leave an honest queue send all again and join another at its end.
func (w *witness) postPatience() time.Duration {
	patience := w.patience()
	w.mu.Lock()
	defer w.mu.Unlock()
	queue := time.Duration(w.epoch.GetSeal().GetClaims()) * queueAClaim
	window := time.Duration(w.epoch.GetParams().GetValidationMs()) * time.Millisecond
	return max(patience, min(queue, window/queueParts, envelope.LongestQueue))
}

// awaitCalls waits while keepers have lately signed that an epoch has called no second committee, and reports whether
// that still holds. Watch tells of the first call, so until then no validator need ask about its second-round claims.
func (w *witness) awaitCalls(ctx context.Context, epoch uint64, wait time.Duration) (none bool) {
	for timeout := time.After(wait); ; {
		superseded := w.whileNoCalls(epoch)
		if superseded == nil {
			return false
		}
		select {
		case <-superseded:
		case <-timeout:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

// whileNoCalls returns nil if the epoch may have calls, and otherwise a channel that is closed when it is next read.
func (w *witness) whileNoCalls(epoch uint64) <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.epoch.GetNumber() != epoch || w.epoch.GetCounts().GetCalled() > 0 || time.Since(w.seenAt) > epochLife {
		return nil
	}
	if w.superseded == nil {
		w.superseded = make(chan struct{})
	}
	return w.superseded
}

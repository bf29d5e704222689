package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/wake"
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

// signedState is the record time and the epoch that keepers last signed for one client. It says how late a relay is.
type signedState struct {
	mu sync.Mutex
	// recordMs was record time at readAt.
	recordMs int64
	readAt   time.Time

	epoch  *pb.Epoch
	seenAt time.Time
	seen   wake.Signal
	// moves counts the relays that the client has left as slow in this epoch.
	moves int

	briefs briefSources
}

// noteTime takes a reading of record time that was made after askedAt, and returns the time now.
// The reading bounds that from both sides, and within those bounds earlier readings decide.
func (s *signedState) noteTime(readingMs int64, askedAt time.Time) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, estimate := time.Now(), readingMs
	if !s.readAt.IsZero() {
		estimate = s.recordMs + now.Sub(s.readAt).Milliseconds()
	}
	s.recordMs, s.readAt = min(max(estimate, readingMs), readingMs+now.Sub(askedAt).Milliseconds()), now
	return s.recordMs
}

func (s *signedState) noteEpoch(e *pb.Epoch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e.GetNumber() != s.epoch.GetNumber() {
		s.moves = 0
	}
	if e.GetRevision() >= s.epoch.GetRevision() || time.Since(s.seenAt) > epochLife {
		s.epoch, s.seenAt = e, time.Now()
	}
	s.seen.Fire()
}

func (s *signedState) noteMove() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.moves++
}

// patience returns how long a relay may take over an answer. It doubles with each relay after the
// first that is left: if the others are no faster, the keepers are slow, and each move adds to that.
func (s *signedState) patience() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	patience := firstPatience
	if params := s.epoch.GetParams(); params != nil {
		phaseMs := params.GetWorkMs()
		if s.epoch.GetSealedAt() != 0 {
			phaseMs = params.GetValidationMs()
		}
		patience = max(time.Duration(phaseMs/patienceParts)*time.Millisecond, leastPatience)
	}
	const mostDoublings = 4
	return min(patience<<min(max(s.moves-1, 0), mostDoublings), attemptLimit)
}

// patienceFor returns how long a relay may take over a request.
func (s *signedState) patienceFor(request proto.Message) time.Duration {
	switch request.(type) {
	case *pb.PostOpeningRequest, *pb.PostBallotRequest:
		return s.postPatience()
	}
	return s.patience()
}

// postPatience is patience for an opening or a ballot. In a large epoch it is longer,
// since hosts that leave an honest queue send all again and join another at its end.
func (s *signedState) postPatience() time.Duration {
	patience := s.patience()
	s.mu.Lock()
	defer s.mu.Unlock()
	queue := time.Duration(s.epoch.GetSeal().GetClaims()) * queueAClaim
	window := time.Duration(s.epoch.GetParams().GetValidationMs()) * time.Millisecond
	return max(patience, min(queue, window/queueParts, envelope.LongestQueue))
}

// awaitCalls waits while keepers have lately signed that an epoch has called no second committee, and reports whether
// that still holds. Watch tells of the first call, so until then no validator need ask about its second-round claims.
func (s *signedState) awaitCalls(ctx context.Context, epoch uint64, wait time.Duration) (none bool) {
	for timeout := time.After(wait); ; {
		seen := s.seen.Wait()
		if !s.hasNoCalls(epoch) {
			return false
		}
		select {
		case <-seen:
		case <-timeout:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

func (s *signedState) hasNoCalls(epoch uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.epoch.GetNumber() == epoch && s.epoch.GetCounts().GetCalled() == 0 && time.Since(s.seenAt) <= epochLife
}

package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/hedge"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// A server that shows signs of life may take one part in patienceParts of the open phase over an answer. docs/limits.md states it.
	patienceParts = 8
	// epochLife is how long an epoch that was read counts as current. A host's polls are shorter.
	epochLife = 30 * time.Second
)

// signedState is the record time and the epoch that keepers last gave one client. It says how late a server is.
type signedState struct {
	mu sync.Mutex
	// recordMs was record time at readAt.
	recordMs int64
	readAt   time.Time

	epoch  *pb.Epoch
	seenAt time.Time
	seen   wake.Signal
	// crowd is how many hosts may call at one moment.
	crowd uint32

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

func (s *signedState) noteEpoch(e *pb.Epoch, hosts uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e.GetRevision() >= s.epoch.GetRevision() || time.Since(s.seenAt) > epochLife {
		s.epoch, s.seenAt = e, time.Now()
		s.crowd = max(hosts, e.GetCounts().GetClaims(), e.GetSeal().GetClaims())
	}
	s.seen.Fire()
}

// patience returns how long a server that shows signs of life may take over an answer.
func (s *signedState) patience() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	params := s.epoch.GetParams()
	if params == nil {
		return silenceLimit
	}
	phaseMs := params.GetWorkMs()
	if s.epoch.GetSealedAt() != 0 {
		phaseMs = params.GetValidationMs()
	}
	return min(max(time.Duration(phaseMs/patienceParts)*time.Millisecond, hedge.LongestQuiet), attemptLimit)
}

// terms returns how long servers may take over a request.
func (s *signedState) terms(request proto.Message, past history) hedge.Terms {
	patience := s.patience()
	s.mu.Lock()
	defer s.mu.Unlock()
	t := hedge.NewTerms(past.times, s.crowd, proto.Size(request), patience)
	t.Moved = past.moved
	// A crowd that has just moved, or been kept waiting, did so as one. Its hedges would feed the overload.
	if s.crowded() {
		t.Delay = max(t.Delay, past.busy)
		if past.moved {
			t.Delay = max(t.Delay, silenceLimit)
		}
	}
	if !past.times.Known && s.epoch == nil {
		t.Cold = past.slowdown * hedge.LongestQuiet
	}
	switch request.(type) {
	case *pb.PostOpeningRequest, *pb.PostBallotRequest:
		// Hosts that leave an honest queue join another at its end. But an opening must have time to make the midpoint elsewhere.
		toMidpoint := time.Duration(s.epoch.GetParams().GetValidationMs()/2) * time.Millisecond
		t.Patience = max(t.Patience, min(time.Duration(s.crowd)*hedge.QuietAHost, toMidpoint/2, envelope.LongestQueue))
	}
	return t
}

// crowded reports whether the hosts' posts queue for longer than the least delay. The caller holds the lock.
func (s *signedState) crowded() bool {
	return time.Duration(s.crowd)*hedge.QuietAHost > hedge.LeastDelay
}

// untilNews returns the time until a Watch may bring a challenge or a seed, if one of those is next.
func (s *signedState) untilNews(request proto.Message) (_ time.Duration, expected bool) {
	if watch, isWatch := request.(*pb.WatchRequest); !isWatch || len(watch.GetHost()) == 0 {
		return 0, false // only a host loses by late news
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.crowded() {
		return 0, false // a crowd's probes and second polls would themselves delay the news
	}
	until := func(recordMs int64) time.Duration {
		return time.Duration(max(recordMs-s.recordMs, 0))*time.Millisecond - time.Since(s.readAt)
	}
	switch s.epoch.GetPhase() {
	case pb.Phase_PHASE_WAITING, pb.Phase_PHASE_CHALLENGE:
		return until(s.epoch.GetDueAt()), true
	case pb.Phase_PHASE_WORK, pb.Phase_PHASE_SEALED:
		return until(s.epoch.GetSealAt()), true
	}
	return 0, false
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

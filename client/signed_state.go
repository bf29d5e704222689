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
	"kestrelgrid.example/assay/protocol"
)

// A server that shows signs of life may take one part in patienceParts of the open phase over an answer. docs/limits.md states it.
const patienceParts = 8

// overdueLeft is the time that an overdue post is given, since an outage may have moved its deadline.
const overdueLeft = time.Minute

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
	if e.GetRevision() >= s.epoch.GetRevision() || time.Since(s.seenAt) > currentFor {
		s.epoch, s.seenAt = e, time.Now()
		s.crowd = max(hosts, e.GetCounts().GetClaims(), protocol.SealedClaims(e.GetSeal()))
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
	return min(max(time.Duration(phaseMs/patienceParts)*time.Millisecond, hedge.LongestQuiet), hedge.Limit)
}

// terms returns how long servers may take over a request.
func (s *signedState) terms(request proto.Message, past history) hedge.Terms {
	patience := s.patience()
	s.mu.Lock()
	defer s.mu.Unlock()
	t := hedge.NewTerms(past.pace, hedge.Crowd{Hosts: int(s.crowd), Servers: max(past.servers, 1)}, proto.Size(request), patience)
	t.Moved, t.Left = past.moved, s.timeLeft(request)
	if !past.pace.Known && s.epoch == nil {
		t.Cold = past.slowdown * hedge.LongestQuiet
	} else if past.stranded {
		t.Cold = min(hedge.AllDials(int(s.crowd)), hedge.Limit/2)
	}
	switch request.(type) {
	case *pb.PostOpeningRequest, *pb.PostBallotRequest:
		// Hosts that leave an honest queue join another at its end. But an opening must have time to make the midpoint elsewhere.
		toMidpoint := time.Duration(s.epoch.GetParams().GetValidationMs()/2) * time.Millisecond
		t.Patience = max(t.Patience, min(time.Duration(s.crowd)*hedge.QueueAnOpening, toMidpoint/2, envelope.LongestQueue))
	}
	return t
}

// timeLeft returns how long a post still counts in full. It is 0 for other requests.
func (s *signedState) timeLeft(request proto.Message) time.Duration {
	var dueMs int64
	switch request.(type) {
	case *pb.PostClaimRequest:
		dueMs = s.epoch.GetSealAt()
	case *pb.PostOpeningRequest:
		dueMs = s.epoch.GetMidpoint()
	case *pb.PostBallotRequest:
		dueMs = s.epoch.GetDeadline()
	}
	if dueMs == 0 {
		return 0
	}
	if left := time.Until(s.readAt.Add(time.Duration(dueMs-s.recordMs) * time.Millisecond)); left > 0 {
		return left
	}
	return overdueLeft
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
	return s.epoch.GetNumber() == epoch && s.epoch.GetCounts().GetCalled() == 0 && time.Since(s.seenAt) <= currentFor
}

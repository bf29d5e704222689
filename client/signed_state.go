package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/agree"
	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A server that shows signs of life may take one part in patienceParts of the open phase over an answer. docs/limits.md states it.
const patienceParts = 8

// overdueLeft is the time that an overdue post is given, since an outage may have moved its deadline.
const overdueLeft = time.Minute

// signedState is the record time and the epoch that two keepers last gave one client. It says how late a server is.
type signedState struct {
	// lastReading is how long the last reading of the clocks took, in nanoseconds.
	lastReading atomic.Int64
	// drawn is the last keeper that the client drew at random and that answered, until an opening goes there.
	drawn atomic.Uint64

	mu sync.Mutex
	// recordMs was record time at readAt.
	recordMs int64
	readAt   time.Time

	epoch *pb.Epoch
	// revisedAt is when its revision was first seen, and seenAt when last.
	revisedAt, seenAt time.Time
	seen              wake.Signal
	// crowd is how many hosts may call at one moment.
	crowd uint32

	briefs briefSources
}

// timeBy returns the time now, by a reading of record time that was made after askedAt.
// The reading bounds that from both sides, and within those bounds earlier readings decide.
func (s *signedState) timeBy(readingMs int64, askedAt time.Time) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.readAt.IsZero() {
		return readingMs
	}
	estimate := s.recordMs + time.Since(s.readAt).Milliseconds()
	return min(max(estimate, readingMs), readingMs+time.Since(askedAt).Milliseconds())
}

// noteTime is timeBy for a reading that is more than one keeper's word, and keeps its result.
func (s *signedState) noteTime(readingMs int64, askedAt time.Time) int64 {
	now := s.timeBy(readingMs, askedAt)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recordMs, s.readAt = now, time.Now()
	return now
}

func (s *signedState) noteNews(news agree.Confirmed[*pb.News]) {
	e, hosts := news.Answer().GetEpoch(), news.Answer().GetHosts()
	s.mu.Lock()
	defer s.mu.Unlock()
	if e.GetRevision() >= s.epoch.GetRevision() || time.Since(s.seenAt) > currentFor {
		if e.GetRevision() != s.epoch.GetRevision() {
			s.revisedAt = time.Now()
		}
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
	return min(max(time.Duration(phaseMs/patienceParts)*time.Millisecond, schedule.LongestQuiet), schedule.Limit)
}

func (s *signedState) hosts() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int(s.crowd)
}

// terms returns what the schedule is to know of a request.
func (c *Client) terms(request proto.Message) schedule.Terms {
	s := c.signed
	t := schedule.Terms{
		Servers: len(c.cluster.members.Load().endpoints), Slowdown: c.cluster.slowdown(), Streamed: c.route.streamed.Load(),
		Bytes: proto.Size(request), Patience: c.options.Patience, Queue: s.patience(),
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t.Hosts, t.New, t.Left = int(s.crowd), s.epoch == nil, s.timeLeft(request)
	switch request.(type) {
	case *pb.PostOpeningRequest, *pb.PostBallotRequest:
		// Hosts that leave an honest queue join another at its end. But an opening must have time to make the midpoint elsewhere.
		toMidpoint := time.Duration(s.epoch.GetParams().GetValidationMs()/2) * time.Millisecond
		t.Queue = max(t.Queue, min(time.Duration(s.crowd)*schedule.QueueAnOpening, toMidpoint/2, envelope.LongestQueue))
	case *pb.StreamFactsRequest:
		t.FixedWait = true
	case *pb.GetModuleRequest:
		t.Single = true // no part can be checked by itself, so the quickest liar would win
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
	if left := s.until(dueMs); left > 0 {
		return left
	}
	return overdueLeft
}

func (s *signedState) until(recordMs int64) time.Duration {
	return time.Until(s.readAt.Add(time.Duration(recordMs-s.recordMs) * time.Millisecond))
}

// untilNews returns how long it is until the epoch must have another revision, unless no time is set for that.
func (s *signedState) untilNews() (_ time.Duration, isSet bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	dueMs, isSet := protocol.NextChange(s.epoch)
	return max(s.until(dueMs), time.Until(s.revisedAt)), isSet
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

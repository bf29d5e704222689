package relay

import (
	"context"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/wire/marks"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

const (
	// copyWait is how long a call waits for the sealed claims to arrive. Without them, every validator would turn to the keepers.
	copyWait = 10 * time.Second
	// recheckGap is the least time between two looks at one call's claims.
	recheckGap = 100 * time.Millisecond
	// claimWork is what a client is charged for each claim that it names.
	claimWork = 100 * time.Nanosecond
)

// sealed returns the state once it has the claims of an epoch, or nil if it will not have them soon.
func (r *Relay) sealed(ctx context.Context, epoch uint64) (*state, error) {
	now, err := r.await(ctx, &r.marked, copyWait, 0, func(s *state) bool { return s.has(epoch) || s.epoch.GetNumber() > epoch })
	if err != nil || !now.has(epoch) {
		return nil, err
	}
	return now, nil
}

func (s *state) has(epoch uint64) bool {
	return s.marks != nil && (epoch == 0 || epoch == s.epoch.GetNumber())
}

// GetBriefs waits until there is news of one of the claims, and returns the first-round briefs of those that
// are not false. It leaves out all that a validator must not take on a relay's word, which it asks a keeper for.
func (p plainService) GetBriefs(ctx context.Context, request *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	r, epoch, claims := p.relay, request.GetEpoch(), request.GetClaims()
	if err := serve.CheckBriefs(request); err != nil {
		return nil, err
	}
	if err := serve.Spend(ctx, time.Duration(len(claims))*claimWork); err != nil {
		return nil, err
	}
	now, err := r.sealed(ctx, epoch)
	if now == nil {
		return new(pb.GetBriefsResponse), err
	}
	news := func(s *state) bool { return !s.has(epoch) || s.hasNews(request) }
	now, err = r.await(ctx, &r.marked, serve.WaitOf(request.GetWaitMs()), recheckGap, news)
	if err != nil || !now.has(epoch) || request.GetRound() != protocol.FirstRound {
		return new(pb.GetBriefsResponse), err
	}
	return now.briefs(claims), nil
}

func (s *state) hasNews(request *pb.GetBriefsRequest) bool {
	if request.GetRound() == protocol.SecondRound {
		return slices.ContainsFunc(request.GetClaims(), s.marks.Of(marks.Called).Has)
	}
	waiting := s.marks.Of(marks.Waiting)
	return slices.ContainsFunc(request.GetClaims(), func(claim uint32) bool { return !waiting.Has(claim) })
}

func (s *state) briefs(claims []uint32) *pb.GetBriefsResponse {
	answer := &pb.GetBriefsResponse{
		Briefs: make([]byte, 0, len(claims)*vote.BriefSize(protocol.FirstRound)), Unopened: make([]uint32, 0, len(claims)),
	}
	briefed, opened := s.marks.Of(marks.Briefed), s.marks.Of(marks.Opened)
	for _, claim := range claims {
		if !briefed.Has(claim) || int(claim) >= len(s.scores) {
			continue
		}
		brief := vote.Brief{Claim: claim, Host: protocol.Key(s.hosts[int(claim)*keySize:]), Score: s.scores[claim]}
		answer.Briefs = brief.Append(answer.Briefs, protocol.FirstRound)
		if !opened.Has(claim) {
			answer.Unopened = append(answer.Unopened, claim)
		}
	}
	return answer
}

// GetProgress answers from the relay's copy if it can. The answer sets only the order of a validator's work.
func (p plainService) GetProgress(ctx context.Context, request *pb.GetProgressRequest) (*pb.GetProgressResponse, error) {
	now := p.relay.state.Load()
	if now.trouble != "" || !now.has(request.GetEpoch()) {
		return p.Caller.GetProgress(ctx, request)
	}
	m := now.marks
	return &pb.GetProgressResponse{Opened: m.Of(marks.Opened), Decided: m.Of(marks.Decided), Called: m.Of(marks.Called)}, nil
}

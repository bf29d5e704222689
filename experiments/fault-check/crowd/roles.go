package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/experiments/fault-check/record"
	"kestrelgrid.example/assay/internal/host"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// voteSpread is the longest that a host puts off its checks, so that faults meet votes in flight.
	voteSpread = 6 * time.Second
	// latePatience bounds the wait for a deadline to pass.
	latePatience = time.Minute
	latePoll     = 500 * time.Millisecond
)

// plan is one epoch of a role.
func plan(role record.Role, score uint64) host.Plan {
	p := host.Plan{Target: score, SkipDuties: role == record.Silent}
	switch role {
	case record.Fake:
		p.Work = func(work puzzle.Puzzle) puzzle.Puzzle { return padded{work, 1} }
	case record.Inflate:
		p.Work = func(work puzzle.Puzzle) puzzle.Puzzle { return padded{work, 10} }
	}
	begin := sync.OnceValue(func() time.Time { return time.Now().Add(rand.N(voteSpread)) })
	p.Vote = func(ctx context.Context, _ *protocol.Brief, check func() (uint64, error)) (uint64, error) {
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-time.After(time.Until(begin())):
		}
		switch role {
		case record.Lazy:
			return protocol.ChoiceValid, nil
		case record.Accuser:
			return protocol.Accuse(0), nil
		}
		return check()
	}
	return p
}

// padded leaves one unit in every few undone.
type padded struct {
	work  puzzle.Puzzle
	every uint64
}

func (p padded) Unit(job puzzle.Job, i uint64) puzzle.Output {
	if i%p.every == 0 {
		return puzzle.Output{}
	}
	return p.work.Unit(job, i)
}

// actor bends a host's posts to its role.
type actor struct {
	*client.Client
	role   record.Role
	signer protocol.Signer
}

func (a actor) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	if a.role == record.Vanish {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return a.Client.PostOpening(ctx, r)
}

func (a actor) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	if a.role == record.Late {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), latePatience)
		defer cancel()
		a.awaitDeadline(ctx, r.GetBallot().GetEpoch())
		return a.Client.PostBallot(ctx, r)
	}
	response, err := a.Client.PostBallot(ctx, r)
	if a.role == record.Rogue && err == nil {
		a.misvote(ctx, r.GetBallot())
	}
	return response, err
}

func (a actor) awaitDeadline(ctx context.Context, epoch uint64) {
	for client.Pause(ctx, latePoll, nil) == nil {
		answer, err := a.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: epoch})
		if err == nil && answer.GetEpoch().GetPhase() > pb.Phase_PHASE_VALIDATION {
			return
		}
	}
}

// misvote sends a ballot again, and then two whose votes must not count. The record holds the answers.
func (a actor) misvote(ctx context.Context, sent *pb.Ballot) {
	contrary, elsewhere := proto.CloneOf(sent), proto.CloneOf(sent)
	contrary.Choices = slices.Repeat([]uint64{protocol.Accuse(1)}, len(sent.GetChoices()))
	for i := range elsewhere.GetClaims() {
		elsewhere.Claims[i]++
	}
	for _, ballot := range []*pb.Ballot{sent, a.signer.Ballot(contrary), a.signer.Ballot(elsewhere)} {
		_, _ = a.Client.PostBallot(ctx, &pb.PostBallotRequest{Ballot: ballot})
	}
}

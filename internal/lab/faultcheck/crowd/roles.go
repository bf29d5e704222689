package main

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/lab/faultcheck/cast"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/vote"
)

const (
	// voteSpread is the longest that a host puts off its checks, so that faults meet votes in flight.
	voteSpread = 6 * time.Second
	// openingSpread is the same for half of the openings.
	openingSpread = 4 * time.Second
	// guess is each byte of a lazy validator's outputs.
	guess     = 0xaa
	placeSize = 4
	// latePatience bounds the wait for a deadline to pass.
	latePatience = time.Minute
	latePoll     = 500 * time.Millisecond
)

// plotter knows each key's role, as a cartel knows its friends.
type plotter struct {
	network []byte
	roles   map[protocol.Key]cast.Role
}

// plan is one epoch of a role.
func (c plotter) plan(api *client.Client, role cast.Role, score, epoch uint64) host.Plan {
	p := host.Plan{Target: score}
	if role.Pads() {
		p.Work = func(work puzzle.Puzzle) puzzle.Puzzle { return pad(role, work) }
	}
	begin := sync.OnceValue(func() time.Time { return time.Now().Add(rand.N(voteSpread)) })
	p.Vote = func(ctx context.Context, sealed *pb.Epoch, check host.Check) (*vote.Outputs, error) {
		if role == cast.Cartel && epoch%3 == 1 && c.roles[check.Host].Pads() {
			return c.openedBy(ctx, api, sealed, check)
		}
		if !wake.Sleep(ctx, time.Until(begin()), nil) {
			return nil, ctx.Err()
		}
		if role == cast.Lazy {
			return (*vote.Outputs)(bytes.Repeat([]byte{guess}, len(vote.Outputs{}))), nil
		}
		return nil, nil
	}
	return p
}

// openedBy returns the outputs that a cheat opens.
func (c plotter) openedBy(ctx context.Context, api *client.Client, sealed *pb.Epoch, check host.Check) (*vote.Outputs, error) {
	honest, err := load.Puzzle(ctx, sealed.GetParams(), api.Module)
	if err != nil {
		return nil, err
	}
	job := puzzle.NewJob(c.network, sealed.GetNumber(), sealed.GetChallenge(), check.Host[:])
	work, outputs := pad(c.roles[check.Host], honest), new(vote.Outputs)
	for sample, unit := range puzzle.Pick(sealed.GetSeal().GetId(), check.Host[:], check.Score) {
		output := work.Unit(job, unit)
		outputs.Set(sample, output[:])
	}
	return outputs, nil
}

func pad(role cast.Role, work puzzle.Puzzle) padded {
	if role == cast.Fake {
		return padded{work, 1}
	}
	return padded{work, 10}
}

// padded leaves one unit in every few undone.
type padded struct {
	work  puzzle.Puzzle
	every uint64
}

func (p padded) Unit(job puzzle.Job, i uint64) puzzle.Output {
	if i%p.every == 0 {
		return puzzle.Output{1} // under a module, zeros could not be opened
	}
	return p.work.Unit(job, i)
}

// actor bends a host's calls to its role.
type actor struct {
	host.API
	reader *client.Client
	role   cast.Role
	signer protocol.Signer
}

// Watch hides the host's seat in the epochs in which it does not vote.
func (a actor) Watch(ctx context.Context, r *pb.WatchRequest) (*pb.WatchResponse, error) {
	response, err := a.API.Watch(ctx, r)
	silent := a.role == cast.Silent || a.role == cast.Fickle && response.GetEpoch().GetNumber()%3 == 0
	if silent && response.GetStanding() != nil {
		response.Standing.Seat = nil
	}
	return response, err
}

func (a actor) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	if a.role == cast.Vanish && r.GetOpening().GetEpoch()%2 == 0 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if rand.N(2) == 0 {
		if err := client.Pause(ctx, rand.N(openingSpread), nil); err != nil {
			return nil, err
		}
	}
	return a.API.PostOpening(ctx, r)
}

func (a actor) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	if a.role == cast.Late {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), latePatience)
		defer cancel()
		a.awaitDeadline(ctx, r.GetBallot().GetEpoch())
		return a.API.PostBallot(ctx, r)
	}
	if a.role == cast.Rogue {
		return a.misvote(ctx, r)
	}
	return a.API.PostBallot(ctx, r)
}

func (a actor) awaitDeadline(ctx context.Context, epoch uint64) {
	for client.Pause(ctx, latePoll, nil) == nil {
		answer, err := a.reader.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: epoch})
		if err == nil && answer.GetEpoch().GetPhase() > pb.Phase_PHASE_VALIDATION {
			return
		}
	}
}

// altered returns a ballot, signed anew, with each of its votes changed.
func (a actor) altered(sent *pb.Ballot, change func(place, tag []byte)) *pb.Ballot {
	ballot := proto.CloneOf(sent)
	for v := range slices.Chunk(ballot.GetVotes(), vote.Size) {
		change(v[:placeSize], v[placeSize:])
	}
	return a.signer.Ballot(ballot)
}

// misvote posts a ballot among others whose votes should not count. The record holds the answers.
func (a actor) misvote(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	post := func(ballot *pb.Ballot) { _, _ = a.API.PostBallot(ctx, &pb.PostBallotRequest{Ballot: ballot}) }
	post(a.altered(r.GetBallot(), func(_, tag []byte) { clear(tag) }))
	response, err := a.API.PostBallot(ctx, r)
	post(r.GetBallot())
	post(a.altered(r.GetBallot(), func(_, tag []byte) { tag[0]++ }))
	post(a.altered(r.GetBallot(), func(place, _ []byte) { place[placeSize-1] ^= 1 }))
	return response, err
}

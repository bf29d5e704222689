package behaviour

import (
	"context"
	"encoding/binary"
	"errors"
	"math/bits"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/vote"
)

// voteFunc is the type of host.Plan.Vote.
type voteFunc = func(ctx context.Context, sealed *pb.Epoch, check host.Check) (*vote.Outputs, error)

var errAbstain = errors.New("no vote")

// slowly takes up one claim at a time, each after a delay.
func slowly(delay time.Duration) voteFunc {
	turn := semaphore.NewWeighted(1)
	return func(ctx context.Context, _ *pb.Epoch, _ host.Check) (*vote.Outputs, error) {
		if err := turn.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer turn.Release(1)
		wake.Sleep(ctx, delay, nil)
		return nil, ctx.Err()
	}
}

// guess votes without any work. It copies the one output that the record
// shows before settlement, that of a false claim's wrong sample, and guesses the rest.
func guess(_ context.Context, _ *pb.Epoch, check host.Check) (*vote.Outputs, error) {
	outputs := new(vote.Outputs)
	if f := check.Finding; f != nil {
		outputs.Set(int(f.GetSample()), f.GetOpenedOutput())
	}
	return outputs, nil
}

// colluder backs its friends with the very outputs that they open, even once a claim is known to be false.
// Those follow from the scenario, so a friend in another process need not send them.
type colluder struct {
	network []byte
	line    Line
	group   *scenario.Group
	friends map[protocol.Key]scenario.Host
}

func (c colluder) vote(ctx context.Context, sealed *pb.Epoch, check host.Check) (*vote.Outputs, error) {
	friend, epoch := c.friends[check.Host], sealed.GetNumber()
	switch {
	case friend.Group == c.group: // its outputs are the right ones
		return nil, nil
	case friend.Behaviour(epoch) == scenario.Fake:
		return c.outputsOf(madeUp{}, sealed, check), nil
	case friend.Behaviour(epoch) == scenario.Inflate:
		honest, err := load.Puzzle(ctx, sealed.GetParams(), c.module)
		if err != nil {
			return nil, err
		}
		return c.outputsOf(inflated(friend.In(epoch), honest), sealed, check), nil
	case c.group.OnHonest == scenario.OnHonestAbstain:
		return nil, errAbstain
	case c.group.OnHonest == scenario.OnHonestInvalid:
		return new(vote.Outputs), nil
	}
	return nil, nil
}

func (c colluder) module(ctx context.Context, kind string) ([]byte, error) {
	return c.line.Module(ctx, kind)
}

// outputsOf returns what a friend that works with the given puzzle opens for a check's samples.
func (c colluder) outputsOf(work puzzle.Puzzle, sealed *pb.Epoch, check host.Check) *vote.Outputs {
	picks := puzzle.Pick(sealed.GetSeal().GetId(), check.Host[:], check.Score)
	job := puzzle.NewJob(c.network, sealed.GetNumber(), sealed.GetChallenge(), check.Host[:])
	outputs := new(vote.Outputs)
	samples := check.Samples
	if check.Finding != nil {
		samples = vote.All() // the check has only the wrong sample, and a valid tag needs a whole window
	}
	for sample := range samples.Each() {
		output := work.Unit(job, picks[sample])
		outputs.Set(sample, output[:])
	}
	return outputs
}

// madeUp is a puzzle that takes no work. Its outputs are the same for every job.
type madeUp struct{}

func (madeUp) Unit(_ puzzle.Job, i uint64) (out puzzle.Output) {
	const scramble = 0x9e3779b97f4a7c15
	binary.BigEndian.PutUint64(out[:], (i+1)*scramble)
	return out
}

// padded works out done of every claimed units and makes up the rest. The two
// kinds are mixed evenly, so any prefix is overstated by the same factor.
type padded struct {
	honest        puzzle.Puzzle
	done, claimed uint64
}

// inflated returns the puzzle with which a host pads its claim.
func inflated(h scenario.Host, honest puzzle.Puzzle) padded {
	return padded{honest: honest, done: h.Score, claimed: h.InflatedScore()}
}

func (p padded) Unit(job puzzle.Job, i uint64) puzzle.Output {
	high, low := bits.Mul64(i, p.done)
	if bits.Rem64(high, low, p.claimed) < p.done {
		return p.honest.Unit(job, i)
	}
	return madeUp{}.Unit(job, i)
}

package checks

import (
	"context"
	"crypto/rand"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

// Field is a set of honest, opened claims under one seal.
type Field struct {
	checker *vote.Checker
	claims  []claim
}

type claim struct {
	host   [32]byte
	score  uint64
	opened vote.Outputs
}

// NewField opens one claim for each of so many hosts. It computes only the
// sampled units, since the work phase is not what is timed.
func NewField(ctx context.Context, params *pb.Params, hosts int, score uint64) (*Field, error) {
	// The seed stands for the network's ID, the challenge and the seal's ID.
	seed := []byte(rand.Text())
	checker, err := vote.NewChecker(seed, &pb.Epoch{Number: 1, Params: params, Challenge: seed, Seal: &pb.Seal{Id: seed}})
	if err != nil {
		return nil, err
	}
	f := &Field{checker, make([]claim, hosts)}
	for i := range f.claims {
		c := &f.claims[i]
		c.score = score
		rand.Read(c.host[:])
		if err := f.recompute(ctx, c, &c.opened); err != nil {
			return nil, err
		}
	}
	return f, nil
}

func (f *Field) recompute(ctx context.Context, c *claim, into *vote.Outputs) error {
	return f.checker.Run(ctx, []vote.Check{{Host: c.host, Score: c.score, Samples: vote.All(), Into: into}})
}

// CheckAll has every host check every claim, on all cores, and returns how
// long that took. No vote is signed, sent or stored, so a real network is slower.
func (f *Field) CheckAll(ctx context.Context) (time.Duration, error) {
	start := time.Now()
	var validators errgroup.Group
	validators.SetLimit(runtime.GOMAXPROCS(0))
	for range f.claims {
		validators.Go(func() error { return f.checkEach(ctx) })
	}
	err := validators.Wait()
	return time.Since(start), err
}

func (f *Field) checkEach(ctx context.Context) error {
	var outputs vote.Outputs
	for i := range f.claims {
		if err := f.recompute(ctx, &f.claims[i], &outputs); err != nil {
			return err
		}
		if outputs != f.claims[i].opened {
			return errors.New("a claim failed its check")
		}
	}
	return nil
}

package checks

import (
	"context"
	"crypto/rand"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// Field is a set of honest, opened claims under one seal.
type Field struct {
	puzzle puzzle.Puzzle
	// seed stands for the network's ID, the challenge and the seal's ID.
	seed   []byte
	briefs []*protocol.Brief
}

// NewField opens one claim for each of so many hosts. It computes only the
// sampled units, since the work phase is not what is timed.
func NewField(p puzzle.Puzzle, hosts int, score uint64) *Field {
	f := &Field{puzzle: p, seed: []byte(rand.Text()), briefs: make([]*protocol.Brief, hosts)}
	for i := range f.briefs {
		var host protocol.Key
		rand.Read(host[:])
		f.briefs[i] = protocol.NewBrief(uint32(i), host, score, f.recompute(host[:], score, nil))
	}
	return f
}

func (f *Field) recompute(host []byte, score uint64, outputs []byte) []byte {
	picks := puzzle.Pick(f.seed, host, score)
	for _, output := range puzzle.Recompute(f.puzzle, puzzle.NewJob(f.seed, 1, f.seed, host), picks[:]) {
		outputs = append(outputs, output[:]...)
	}
	return outputs
}

// CheckAll has every host check every claim, on all cores, and returns how
// long that took. No vote is signed, sent or stored, so a real network is slower.
func (f *Field) CheckAll(ctx context.Context) (time.Duration, error) {
	start := time.Now()
	var validators errgroup.Group
	validators.SetLimit(runtime.GOMAXPROCS(0))
	for range f.briefs {
		validators.Go(func() error { return f.checkEach(ctx) })
	}
	err := validators.Wait()
	return time.Since(start), err
}

func (f *Field) checkEach(ctx context.Context) error {
	var outputs []byte
	for _, brief := range f.briefs {
		if err := ctx.Err(); err != nil {
			return err
		}
		if outputs = f.recompute(brief.Host(), brief.Score(), outputs[:0]); !brief.Matches(outputs) {
			return errors.New("a claim failed its check")
		}
	}
	return nil
}

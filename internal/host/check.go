package host

import (
	"bytes"
	"context"
	"errors"
	"sync"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// finding is a vote, and the hash of the brief that it rests on.
type finding struct {
	choice uint8
	brief  protocol.BriefHash
}

// checker checks each claim of one seal once, for both rounds.
type checker struct {
	*term
	seal *pb.Seal

	mu    sync.Mutex
	cases map[uint32]*checkCase
}

// checkCase is one claim's check. Its lock is held while that runs.
type checkCase struct {
	sync.Mutex
	finding finding
	found   bool
}

func newChecker(t *term, seal *pb.Seal) *checker {
	return &checker{term: t, seal: seal, cases: map[uint32]*checkCase{}}
}

// decide returns the vote on a brief. The caller holds core.
func (c *checker) decide(ctx context.Context, core *lease, brief *protocol.Brief) (finding, error) {
	own := c.caseOf(brief.Claim())
	if !own.TryLock() {
		core.release() // the check under way may need it
		own.Lock()
	}
	defer own.Unlock()
	value := brief.Hash()
	if own.found && own.finding.brief == value {
		return own.finding, nil
	}
	choice, err := c.choose(ctx, core, brief)
	if err != nil {
		return finding{}, err
	}
	if choice > protocol.Accuse(puzzle.Samples-1) {
		return finding{}, errors.New("the vote names no sample")
	}
	own.finding, own.found = finding{choice: uint8(choice), brief: value}, true
	return own.finding, nil
}

func (c *checker) caseOf(claim uint32) *checkCase {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cases[claim] == nil {
		c.cases[claim] = new(checkCase)
	}
	return c.cases[claim]
}

func (c *checker) choose(ctx context.Context, core *lease, brief *protocol.Brief) (uint64, error) {
	if c.plan.Vote == nil {
		return c.check(ctx, core, brief)
	}
	core.release()
	return c.plan.Vote(ctx, brief, func() (uint64, error) {
		defer core.release()
		return c.check(ctx, core, brief)
	})
}

// check recomputes a claim's samples in order, and stops at the first whose
// hint is wrong. Whatever goes wrong on this side is an error, never a vote.
func (c *checker) check(ctx context.Context, core *lease, brief *protocol.Brief) (uint64, error) {
	if err := core.hold(ctx); err != nil {
		return 0, err
	}
	job := puzzle.NewJob(c.host.config.Network, c.seal.GetEpoch(), c.seal.GetChallenge(), brief.Host())
	picks := puzzle.Pick(c.seal.GetId(), brief.Host(), brief.Score())
	var right [puzzle.Samples * puzzle.OutputSize]byte
	samples := 0
	defer func() {
		c.counters.Checks.Add(1)
		c.counters.Samples.Add(uint64(samples))
	}()
	for sample, output := range puzzle.Recompute(c.puzzle, job, picks[:]) {
		if samples++; output[0] != brief.Hint(sample) {
			return protocol.Accuse(sample), nil
		}
		if sample%lanes == 0 && ctx.Err() != nil {
			return 0, ctx.Err()
		}
		copy(right[sample*puzzle.OutputSize:], output[:])
	}
	if brief.Matches(right[:]) {
		return protocol.ChoiceValid, nil
	}
	core.release()
	return c.accuse(ctx, brief, right[:])
}

// accuse names the wrong sample of a claim whose hints are all right.
func (c *checker) accuse(ctx context.Context, brief *protocol.Brief, right []byte) (uint64, error) {
	var opened []byte
	err := c.persist(ctx, "fetch a claim's outputs", func() error {
		response, err := c.host.config.API.GetOutputs(ctx, &pb.GetOutputsRequest{Epoch: c.seal.GetEpoch(), Claim: brief.Claim()})
		opened = response.GetOutputs()
		return err
	})
	if err != nil {
		return 0, err
	}
	if len(opened) == len(right) && brief.Matches(opened) {
		for sample := range puzzle.Samples {
			from, to := sample*puzzle.OutputSize, (sample+1)*puzzle.OutputSize
			if !bytes.Equal(opened[from:to], right[from:to]) {
				return protocol.Accuse(sample), nil
			}
		}
	}
	return 0, errors.New("the outputs do not match the brief, so one of them is damaged")
}

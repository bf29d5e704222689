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
	// The choice is kept twice, as one flipped bit turns a valid vote into an accusation.
	choice, inverted uint8
	brief            protocol.BriefHash
}

func newFinding(choice uint8, brief protocol.BriefHash) finding {
	return finding{choice: choice, inverted: ^choice, brief: brief}
}

// is reports whether a choice is the one that was found.
func (f finding) is(choice uint64) bool { return choice == uint64(^f.inverted) }

// errFault means that the machine gave two different results for one computation.
var errFault = errors.New("two runs of the check disagree")

// checker checks each claim of one seal once, for both rounds.
type checker struct {
	*term
	sealed *pb.Epoch

	mu    sync.Mutex
	cases map[uint32]*checkCase
}

// checkCase is one claim's check. Its lock is held while that runs.
type checkCase struct {
	sync.Mutex
	finding finding
}

func newChecker(t *term, sealed *pb.Epoch) *checker {
	return &checker{term: t, sealed: sealed, cases: map[uint32]*checkCase{}}
}

// decide returns the vote on a brief. The caller holds core.
func (c *checker) decide(ctx context.Context, core *lease, brief *protocol.Brief) (finding, error) {
	own := c.caseOf(brief.Claim())
	if !own.TryLock() {
		core.release() // the check under way may need it
		own.Lock()
	}
	defer own.Unlock()
	hash := brief.Hash()
	if known := own.finding; known.brief == hash && known.is(uint64(known.choice)) {
		return known, nil
	}
	choice, err := c.choose(ctx, core, brief)
	switch {
	case err != nil:
		return finding{}, err
	case choice > protocol.Accuse(puzzle.Samples-1):
		return finding{}, errors.New("the vote names no sample")
	case choice != protocol.ChoiceValid && brief.Hash() != hash: // it changed in memory during the check
		return finding{}, errFault
	}
	own.finding = newFinding(uint8(choice), hash)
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
	s, err := c.host.samplesOf(c.sealed, brief.Host(), brief.Score())
	if err != nil {
		return 0, err
	}
	var room [puzzle.Samples * puzzle.OutputSize]byte
	computed, last, hinted := room[:0], -1, true
	err = puzzle.RecomputeContext(ctx, s.puzzle, s.job, s.picks[:], func(sample int, output puzzle.Output) bool {
		computed, last = append(computed, output[:]...), sample
		hinted = output[0] == brief.Hint(sample)
		return hinted
	})
	c.counters.Checks.Add(1)
	c.counters.Samples.Add(uint64(last + 1))
	switch {
	case err != nil:
		return 0, err
	case !hinted:
		return c.accuse(ctx, core, brief, last, outputAt(computed, last), []byte{brief.Hint(last)})
	case brief.Matches(computed):
		return protocol.ChoiceValid, nil
	}
	return c.findWrongSample(ctx, core, brief, bytes.Clone(computed))
}

// findWrongSample names the wrong sample of a claim whose hints are all right.
func (c *checker) findWrongSample(
	ctx context.Context, core *lease, brief *protocol.Brief, computed []byte,
) (uint64, error) {
	core.release()
	request := &pb.GetOutputsRequest{Epoch: c.sealed.GetNumber(), Claim: brief.Claim()}
	var opened []byte
	err := c.retry(ctx, "fetch a claim's outputs", func() error {
		response, err := c.host.config.API.GetOutputs(ctx, request)
		opened = response.GetOutputs()
		return err
	})
	if err != nil {
		return 0, err
	}
	for sample := 0; sample < puzzle.Samples && len(opened) == len(computed); sample++ {
		// The digest comes after the comparison, so that it covers the very bytes compared.
		claimed := outputAt(opened, sample)
		if claimed != outputAt(computed, sample) && brief.Matches(opened) {
			return c.accuse(ctx, core, brief, sample, outputAt(computed, sample), claimed[:])
		}
	}
	return 0, errors.New("the outputs do not match the brief, so one of them is damaged")
}

// accuse returns the vote against a sample whose output was computed, and was
// claimed to begin otherwise. A false accusation burns the accuser's bonds, so
// the sample is computed again from the seal, and both runs must agree.
func (c *checker) accuse(
	ctx context.Context, core *lease, brief *protocol.Brief, sample int, computed puzzle.Output, claimed []byte,
) (uint64, error) {
	if err := core.hold(ctx); err != nil {
		return 0, err
	}
	s, err := c.host.provenSamplesOf(c.sealed, brief.Host(), brief.Score())
	if err != nil {
		return 0, err
	}
	again, err := s.computeOne(ctx, sample)
	if err != nil {
		return 0, err
	}
	c.counters.Samples.Add(1)
	if again != computed || bytes.HasPrefix(again[:], claimed) {
		return 0, errFault
	}
	return protocol.Accuse(sample), nil
}

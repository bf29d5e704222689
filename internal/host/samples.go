package host

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// samples is all that is needed to recompute the samples of one claim.
type samples struct {
	puzzle puzzle.Puzzle
	job    puzzle.Job
	picks  puzzle.Picks
}

// samplesOf returns the samples of a claim in a sealed epoch.
func (h *Host) samplesOf(sealed *pb.Epoch, claimant []byte, score uint64) (*samples, error) {
	p, err := h.config.newPuzzle(sealed.GetParams().GetPuzzle(), sealed.GetParams().GetCost())
	if err != nil {
		return nil, err
	}
	return &samples{
		puzzle: p,
		job:    puzzle.NewJob(h.config.Network, sealed.GetNumber(), sealed.GetChallenge(), claimant),
		picks:  puzzle.Pick(sealed.GetSeal().GetId(), claimant, score),
	}, nil
}

// provenSamplesOf is samplesOf for a step that puts a bond at stake. It first
// hashes the epoch again, in case a bit of it has flipped in memory.
func (h *Host) provenSamplesOf(sealed *pb.Epoch, claimant []byte, score uint64) (*samples, error) {
	if err := matchSeal(h.config.Network, sealed); err != nil {
		return nil, err
	}
	return h.samplesOf(sealed, claimant, score)
}

// computeOne computes a sample by itself, which takes other instructions than a batch does.
func (s *samples) computeOne(ctx context.Context, sample int) (puzzle.Output, error) {
	var output puzzle.Output
	err := puzzle.WorkContext(ctx, s.puzzle, s.job, s.picks[sample], output[:])
	return output, err
}

// outputAt returns one sample's output from those of an opening.
func outputAt(outputs []byte, sample int) puzzle.Output {
	return puzzle.Output(outputs[sample*puzzle.OutputSize:])
}

// noteFault reports that one computation gave two results.
func (t *term) noteFault(what string) {
	t.counters.Faults.Add(1)
	t.log.Error("this machine has computed wrongly", "in", what, "advice", adviceFault)
}

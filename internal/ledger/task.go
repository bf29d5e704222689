package ledger

import (
	"context"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// Task is a ruling that the ledger waits for. Keepers work it out away from the apply loop.
type Task struct {
	Epoch uint64
	Claim uint32
	Scope pb.Scope
	// Sample is set for SCOPE_SAMPLE.
	Sample uint32
	// Confirms is set when another keeper has already ruled on the sample. Such
	// tasks should go first: each may void an accuser, and so cancel many others.
	Confirms bool
}

// samplesOf returns the samples that a scope covers, as a half-open range.
func samplesOf(scope pb.Scope, sample uint32) (from, to int) {
	switch scope {
	case pb.Scope_SCOPE_SPOT:
		return 0, puzzle.SpotSamples
	case pb.Scope_SCOPE_SAMPLE:
		return int(sample), int(sample) + 1
	case pb.Scope_SCOPE_ALL:
		return 0, puzzle.Samples
	}
	return 0, 0
}

// claimOf returns the opened claim that a task is about, or nil.
func (l *Ledger) claimOf(t Task) *claim {
	e := l.epoch
	if t.Epoch != e.Number() || int(t.Claim) >= len(e.sealed) || !e.sealed[t.Claim].opened() {
		return nil
	}
	return e.sealed[t.Claim]
}

// Eligible returns the keepers that may rule on a task: none once it is not needed.
func (l *Ledger) Eligible(t Task) []uint64 {
	c := l.claimOf(t)
	if c == nil {
		return nil
	}
	var d *dispute
	var needed bool
	switch t.Scope {
	case pb.Scope_SCOPE_SPOT:
		needed = c.needsSpot()
	case pb.Scope_SCOPE_SAMPLE:
		d = c.findDispute(t.Sample)
		needed = c.waits(d)
	case pb.Scope_SCOPE_ALL:
		needed = l.needsRerun(c)
	}
	if !needed {
		return nil
	}
	var keepers []uint64
	for _, k := range l.roster.GetKeepers() {
		if !d.ruledBy(k.GetId()) {
			keepers = append(keepers, k.GetId())
		}
	}
	return keepers
}

func (c *claim) needsSpot() bool {
	return c.opened() && !c.spotClean && !c.ruledFalse && !c.suspected()
}

// needsRerun reports whether keepers should re-run all of a claim's samples now.
func (l *Ledger) needsRerun(c *claim) bool {
	if c.rerunAt == 0 || c.closed() || c.allClean || c.ruledFalse || c.suspected() {
		return false
	}
	second := l.epoch.tally(c, protocol.SecondRound)
	return !second.saysValid() && (l.now >= c.rerunAt || c.verdict != nil && !second.maySayValid())
}

// ask hands out a task each time that it comes to be needed.
func (l *Ledger) ask(asked *bool, needed bool, c *claim, t Task) {
	if needed && !*asked {
		t.Epoch, t.Claim = l.epoch.Number(), c.index
		l.tasks = append(l.tasks, t)
	}
	*asked = needed
}

// Rerun is all that is needed to do a task, without the ledger.
type Rerun struct {
	task    Task
	puzzle  puzzle.Puzzle
	network []byte
	seal    *pb.Seal
	brief   *protocol.Brief
	outputs []byte
}

// Rerun prepares a task that Apply handed out in the open epoch.
func (l *Ledger) Rerun(t Task) Rerun {
	c := l.claimOf(t)
	return Rerun{task: t, puzzle: l.epoch.puzzle, network: l.network, seal: l.epoch.snapshot, brief: c.brief, outputs: c.outputs}
}

// Run recomputes the task's samples, up to the first wrong one, and returns the keeper's ruling.
func (r Rerun) Run(keeper uint64) *pb.Ruling {
	ruling, _ := r.RunContext(context.Background(), keeper) // it fails only if the context ends
	return ruling
}

// RunContext is Run, but gives up with ctx's error once that ends.
func (r Rerun) RunContext(ctx context.Context, keeper uint64) (*pb.Ruling, error) {
	t, host := r.task, r.brief.Host()
	ruling := &pb.Ruling{Epoch: t.Epoch, Claim: t.Claim, Keeper: keeper, Scope: t.Scope, Sample: t.Sample}
	job := puzzle.NewJob(r.network, t.Epoch, r.seal.GetChallenge(), host)
	from, to := samplesOf(t.Scope, t.Sample)
	picks := puzzle.Pick(r.seal.GetId(), host, r.brief.Score())
	sample, right, found, err := puzzle.FirstWrongContext(ctx, r.puzzle, job, picks, r.outputs, from, to)
	if err != nil {
		return nil, err
	}
	if found {
		ruling.Wrong, ruling.Sample, ruling.RightOutput = true, uint32(sample), right[:]
		ruling.OpenedOutput = slices.Clone(r.outputs[sample*puzzle.OutputSize:][:puzzle.OutputSize])
	}
	return ruling, nil
}

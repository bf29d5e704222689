package audit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/legacy/rules2"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/vote"
)

// samplesARun is about how many samples one core computes at a time. It is many times
// the processor's lanes, so that few of them stand empty in a run's last step.
const samplesARun = 16 * puzzle.Lanes

// ruling is a keeper's ruling, whether or not it counted.
type ruling struct {
	*pb.Ruling
	entry uint64
	// openings is how many claims had been opened by then.
	openings int
	counted  bool
}

// old reports whether it was made under rules 1 or 2, which compared whole outputs.
func (r ruling) old() bool { return r.GetScope() != pb.Scope_SCOPE_UNSPECIFIED }

// samples returns all the samples that it speaks of. An old ruling ended at its first wrong one.
func (r ruling) samples() vote.Samples {
	samples := vote.ParseSamples(r.GetClean())
	if r.old() {
		from, to := rules2.SamplesOf(r.Ruling)
		if r.GetWrong() {
			to = int(r.GetSample())
		}
		for sample := from; sample < to; sample++ {
			samples = samples.Union(vote.Only(sample))
		}
	}
	if r.GetWrong() {
		samples = samples.Union(vote.Only(int(r.GetSample())))
	}
	return samples
}

// rerun is all the rulings on one claim. Each sample is computed once, however many of them speak of it.
type rerun struct {
	opening         *opened
	rulings         []ruling
	samples, bonded vote.Samples
	// refuted is about the first of the rulings that is false, which is in the entry refutedAt.
	refuted   error
	refutedAt uint64
}

// opened is what a re-run needs of an opening.
type opened struct {
	host, outputs []byte
	score         uint64
	// number counts the epoch's openings from 0.
	number int
}

// checkRulings re-runs every ruling on all cores, and returns the false one that is first in the log.
func (r *replay) checkRulings(ctx context.Context) error {
	r.rulings = slices.DeleteFunc(r.rulings, func(logged ruling) bool { return r.openingOf(logged) == nil })
	var refuted []rerun
	for part := range protocol.Parts(r.settled.Summary().GetSeal()) {
		reruns := r.planReruns(part)
		if err := r.rerunClass(ctx, part.Class, reruns); err != nil {
			return err
		}
		refuted = append(refuted, slices.DeleteFunc(reruns, func(c rerun) bool { return c.refuted == nil })...)
	}
	if len(refuted) == 0 {
		return nil
	}
	return slices.MinFunc(refuted, func(a, b rerun) int { return cmp.Compare(a.refutedAt, b.refutedAt) }).refuted
}

func (r *replay) rerunClass(ctx context.Context, class string, reruns []rerun) error {
	if len(reruns) == 0 {
		return nil
	}
	work, err := load.Puzzle(ctx, protocol.ClassParams(r.settled.Summary(), class), r.module)
	if err != nil {
		return err
	}
	return r.withRunner(ctx, class, work, func() error { return r.rerunAll(ctx, work, reruns) })
}

func (r *replay) rerunAll(ctx context.Context, work puzzle.Puzzle, reruns []rerun) error {
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	total := 0
	for _, c := range reruns {
		total += c.samples.Len()
	}
	// A small epoch has too few samples for a whole run on each core, and a module's take milliseconds each.
	enough := min(samplesARun, total/runtime.GOMAXPROCS(0))
	first, samples := 0, 0
	for i := range reruns {
		samples += reruns[i].samples.Len()
		if samples >= enough || i == len(reruns)-1 {
			some := reruns[first : i+1]
			runs.Go(func() error { return r.runReruns(ctx, work, some) })
			first, samples = i+1, 0
		}
	}
	return runs.Wait()
}

// module returns the settled epoch's module, which its first checkpoint or one of its orders has brought.
func (r *replay) module(_ context.Context, kind string) ([]byte, error) {
	view, ok := r.settled.(ledger.Details)
	if !ok {
		return nil, discrepancy("it names a module, which rules 1 and 2 do not have")
	}
	return view.Module(kind), nil
}

// openingOf returns nil if a ruling's claim was not opened when it was logged.
func (r *replay) openingOf(logged ruling) *opened {
	position, sealed := r.settled.Claimant(logged.GetClaim())
	if !sealed {
		return nil
	}
	if o := r.openings[string(r.settled.Key(position))]; o != nil && o.number < logged.openings {
		return o
	}
	return nil
}

// planReruns groups a class's rulings by claim.
func (r *replay) planReruns(part protocol.Part) (reruns []rerun) {
	places, bonded := map[uint32]int{}, vote.Bonded(protocol.InClass(r.settled.Summary(), part.Class))
	for _, logged := range r.rulings {
		if !part.Has(logged.GetClaim()) {
			continue
		}
		place, seen := places[logged.GetClaim()]
		if !seen {
			place = len(reruns)
			places[logged.GetClaim()] = place
			reruns = append(reruns, rerun{opening: r.openingOf(logged), bonded: bonded})
		}
		c := &reruns[place]
		c.rulings, c.samples = append(c.rulings, logged), c.samples.Union(logged.samples())
	}
	return reruns
}

// runReruns computes the samples of some claims side by side, and holds their rulings to them.
func (r *replay) runReruns(ctx context.Context, work puzzle.Puzzle, reruns []rerun) error {
	var samples []trust.Sample
	for _, c := range reruns {
		samples = append(samples, r.samplesOf(&c, c.samples)...)
	}
	outputs, err := r.compute(ctx, work, samples)
	if err != nil {
		return err
	}
	var right [puzzle.Samples]puzzle.Output
	for i := range reruns {
		c := &reruns[i]
		for sample := range c.samples.Each() {
			right[sample], outputs = outputs[0], outputs[1:]
		}
		c.judge(&right, func(sample int) string { return excuseFor(ctx, work, r.samplesOf(c, vote.Only(sample))[0]) })
	}
	return nil
}

func (r *replay) samplesOf(c *rerun, numbers vote.Samples) (samples []trust.Sample) {
	seal, o := r.settled.Summary().GetSeal(), c.opening
	job := puzzle.NewJob(r.id, seal.GetEpoch(), seal.GetChallenge(), o.host)
	picks, size := puzzle.Pick(seal.GetId(), o.host, o.score), len(o.outputs)/puzzle.Samples
	for number := range numbers.Each() {
		samples = append(samples, trust.Sample{
			Unit: puzzle.Unit{Job: job, Index: picks[number]}, Confirm: c.bonded.Has(number), Opened: o.outputs[number*size:][:puzzle.ShortSize],
		})
	}
	return samples
}

func (c *rerun) judge(right *[puzzle.Samples]puzzle.Output, excuse func(sample int) string) {
	for _, logged := range c.rulings {
		if fault := logged.fault(c.opening.outputs, right, excuse); fault != "" {
			c.refuted = discrepancy("entry %d: %s is false: %s", logged.entry, describeRuling(logged.Ruling), fault)
			c.refutedAt = logged.entry
			return
		}
	}
}

// fault says how a ruling departs from the right outputs, or returns "".
func (r ruling) fault(outputs []byte, right *[puzzle.Samples]puzzle.Output, excuse func(sample int) string) string {
	size, compared := len(outputs)/puzzle.Samples, puzzle.ShortSize
	if r.old() {
		compared = size
	}
	for sample := range r.samples().Each() {
		given, wanted := outputs[sample*size:][:compared], right[sample][:compared]
		isWrong, saysWrong := !bytes.Equal(given, wanted), r.GetWrong() && sample == int(r.GetSample())
		switch {
		case isWrong && !saysWrong:
			return fmt.Sprintf("it finds sample %d right, but a re-run finds it wrong (opened %x, right %x)%s", sample, given, wanted, excuse(sample))
		case saysWrong && !isWrong:
			return fmt.Sprintf("it finds sample %d wrong, but a re-run finds it right", sample)
		case saysWrong && r.old() && (!bytes.Equal(r.GetOpenedOutput(), given) || !bytes.Equal(r.GetRightOutput(), wanted)):
			return fmt.Sprintf("it gives other outputs for sample %d than a re-run (opened %x, right %x)", sample, given, wanted)
		}
	}
	return ""
}

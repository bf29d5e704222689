package checks

import (
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// A disputed sample runs in two engines, since its accuser may have met a bug in the faster one. That costs two keepers about
// fifteen samples, and a faulty keeper nothing. A sound keeper accuses only what two engines have found wrong, so one that this
// keeper's two contradict again and again gives no such sign. journal/where-the-time-goes.md has the figures.

// mostFalseAlarms is how many of a keeper's accusations may prove false in one class and epoch, before its others are run like any sample.
const mostFalseAlarms = 4

// doubted returns those of a claim's disputed samples whose accuser is still believed.
func (e *epoch) doubted(view *ledger.View, claim uint32, disputed vote.Samples) vote.Samples {
	for sample := range disputed.Each() {
		if e.falseAlarms[view.Accuser(claim, sample)] >= mostFalseAlarms {
			disputed = disputed.Without(vote.Only(sample))
		}
	}
	return disputed
}

// inTwoEngines returns a task's doubted samples, and the usual secret share of the other disputed ones.
// No sample is disputed twice, so without that share a faulty keeper could shield a claim from secret samples by accusing them all.
func (j *Job) inTwoEngines(t task, score uint64) vote.Samples {
	const draw = puzzle.Samples // the lower ones go with spot samples
	if t.disputed == t.doubted {
		return t.doubted
	}
	return t.doubted.Union(j.drawSecrets(t.claim, draw, score).Within(t.disputed))
}

// noteFalseAlarms counts the doubted samples that a finished check has found right.
func (j *Job) noteFalseAlarms(claim uint32, done vote.Check) {
	for sample := range done.Doubted.Within(done.Samples).Each() {
		accuser := j.view.Accuser(claim, sample)
		if accuser != 0 && vote.Differ(done.Into, done.Opened, vote.Only(sample)).Empty() {
			j.planner.reports.add(func() { j.epoch.falseAlarms[accuser]++ })
		}
	}
}

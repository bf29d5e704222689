package checks

import (
	"testing"

	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/vote"
)

func TestKnownIssueOneKeepersAccusationsHaveEverySampleRunTwice(t *testing.T) {
	const liar, sizedFor = 1, 149
	w, claim := withNoVotes(t, vote.Samples{})
	w.keepers[liar-1].hung = true
	for sample := range vote.All().Each() {
		w.accuse(liar, claim, sample)
	}
	w.wantFinalBy(longestWait + 3*takeover)
	knownbug.Want(t, w.samplesRun() <= sizedFor, "sound keepers ran %d samples of one true claim", w.samplesRun())
}

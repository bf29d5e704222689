package checks

import (
	"testing"

	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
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

func TestKnownIssueOverlappingAccusationsHoldAClaimOpen(t *testing.T) {
	testmode.Full(t)
	const liar, inTime = 1, longestWait + 3*takeover
	w, claim := withNoVotes(t, vote.Samples{})
	w.keepers[liar-1].hung = true
	w.sampleTime = 100 * ms
	for sample := range vote.All().Each() {
		w.accuse(liar, claim, sample)
		w.step()
		for cover := w.Open().Cover(claim, liar); !cover.Final && cover.Disputed.Len() > 1; cover = w.Open().Cover(claim, liar) {
			w.step()
		}
	}
	knownbug.Want(t, w.now <= inTime, "a true claim was still in dispute after %v", w.now)
}

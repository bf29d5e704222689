package explain

import (
	"fmt"
	"strings"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// Cover says who has vouched for each of a claim's samples. Every sample is in one of its sets.
type Cover struct {
	// Keepers were run by their own keeper, or by two others. First and Second were covered by a committee's votes alone.
	Keepers, First, Second vote.Samples
	// Wrong were found wrong by a keeper, and not overruled. Open have no cover.
	Wrong, Open vote.Samples
}

// hasWindows reports whether an epoch's votes are tags over windows of samples, as they are from rules 3 on.
func hasWindows(epoch *pb.Epoch) bool {
	return protocol.RulesOf(epoch) >= protocol.Version3 && !epoch.GetInheritedVotes()
}

// CoverOf returns the cover of a claim as its record stands. It is nil if the
// claim is unopened, or was voted on under rules that had no cover.
func CoverOf(epoch *pb.Epoch, c *pb.ClaimRecord) *Cover {
	if !hasWindows(epoch) || c.GetOpenedAt() == 0 || checkSeal(epoch) != nil {
		return nil
	}
	// clearedOnce has the samples in dispute that one keeper has since found right. It takes two.
	var cover Cover
	var clearedOnce vote.Samples
	for _, r := range c.GetRulings() {
		clean := vote.ParseSamples(r.GetClean())
		cover.Wrong = cover.Wrong.Without(clean.Within(clearedOnce))
		clearedOnce = clearedOnce.Union(clean.Within(cover.Wrong))
		if wrong := int(r.GetSample()); r.GetWrong() && wrong < puzzle.Samples && (cover.Wrong.Has(wrong) || !clearedOnce.Has(wrong)) {
			cover.Wrong = cover.Wrong.Union(vote.Only(wrong))
		}
		cover.Keepers = cover.Keepers.Union(clean).Without(cover.Wrong)
	}
	cover.Keepers = cover.Keepers.Without(vote.ParseSamples(c.GetUnseconded()))
	rest := cover.Keepers.Union(cover.Wrong).Complement()
	cover.First = coveredBy(epoch, protocol.FirstRound, c.GetFirstVotes(), rest)
	listed := vote.ParseSamples(c.GetListed()).Within(rest).Without(cover.First)
	cover.Second = coveredBy(epoch, protocol.SecondRound, c.GetSecondVotes(), listed)
	cover.Open = cover.Keepers.Union(cover.Wrong).Union(cover.First).Union(cover.Second).Complement()
	return &cover
}

func coveredBy(epoch *pb.Epoch, round uint32, votes []byte, among vote.Samples) vote.Samples {
	if len(votes) == 0 || len(votes) != protocol.CommitteeSize(epoch, round) {
		return vote.Samples{}
	}
	rules := vote.NewRound(epoch, round)
	return rules.CoveredBy(rules.WithoutIdle(votes, epoch.GetIdleSlots()), among, vote.SpotOf(epoch))
}

func (t *text) cover(epoch *pb.Epoch, c *pb.ClaimRecord) {
	cover := CoverOf(epoch, c)
	if cover == nil || c.GetRuledFalse() {
		return
	}
	t.say("Of its %d samples, keepers ran %d, and the first committee's votes cover %d more: each has at least %d valid slots of the %d that check it.",
		puzzle.Samples, cover.Keepers.Len(), cover.First.Len(), vote.Need, vote.Window)
	if epoch.GetIdleSlots() > 0 {
		t.say("%s", IdleSlots(epoch))
	}
	if !cover.Second.Empty() {
		t.say("The second committee's votes cover %s.", sampleList(cover.Second))
	}
	switch missing := cover.Open.Union(cover.Wrong); {
	case missing.Empty():
	case c.GetResolution() != nil:
		t.say("Its time ran out with no cover for %s.", sampleList(missing))
	default:
		t.say("It cannot be accepted until there is cover for %s.", sampleList(missing))
	}
}

// IdleSlots says why some slots cover nothing. The epoch is as their class has it.
func IdleSlots(epoch *pb.Epoch) string {
	return fmt.Sprintf("The weight is %d%% below its peak, so %d slots of each %d cover no sample, and keepers run more.",
		100*epoch.GetIdleSlots()/committee.Slots, epoch.GetIdleSlots(), committee.Slots)
}

// sampleList gives a set as runs, such as "samples 0, 1, 17 to 25".
func sampleList(samples vote.Samples) string {
	var runs []string
	for first := range samples.Each() {
		if first > 0 && samples.Has(first-1) {
			continue
		}
		last := first
		for last+1 < puzzle.Samples && samples.Has(last+1) {
			last++
		}
		switch last - first {
		case 0:
			runs = append(runs, fmt.Sprint(first))
		case 1:
			runs = append(runs, fmt.Sprintf("%d, %d", first, last))
		default:
			runs = append(runs, fmt.Sprintf("%d to %d", first, last))
		}
	}
	if samples.Len() == 1 {
		return "sample " + runs[0]
	}
	return "samples " + strings.Join(runs, ", ")
}

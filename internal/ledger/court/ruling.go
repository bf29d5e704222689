package court

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

// confirmations is how many keepers must agree to end a dispute, or to give a claim up.
const confirmations = 2

// evidence is what keepers have found out about a claim by running samples.
type evidence struct {
	rulings []ruling
	// byKeepers holds the samples that keepers cover. disputed holds those that one has
	// found wrong, which nothing covers until two have found them right.
	byKeepers, disputed vote.Samples
	disputes            []dispute
	// unseconded holds what keepers have found right outside their stripes, when no other keeper had.
	unseconded []vouching
	// ruledFalse is set once two keepers have found wrongSample wrong.
	ruledFalse  bool
	wrongSample uint8
	// givenUp is set once two keepers have said that they cannot decide the claim. It is then never accepted, nor false.
	givenUp   bool
	givenUpBy []uint64
}

// ruling is a well-formed pb.Ruling, less its epoch and claim, in a fifth of the memory.
type ruling struct {
	keeper         uint64
	clean          vote.Samples
	sample         uint8
	wrong, givesUp bool
}

func (e *evidence) addRuling(r *pb.Ruling) {
	kept := ruling{r.GetKeeper(), vote.ParseSamples(r.GetClean()), uint8(r.GetSample()), r.GetWrong(), r.GetGivesUp()}
	e.rulings = append(slices.Clip(e.rulings), kept)
}

func (e *evidence) rulingMessages(epoch uint64, claim uint32) (messages []*pb.Ruling) {
	for _, r := range e.rulings {
		messages = append(messages, &pb.Ruling{
			Epoch: epoch, Claim: claim, Keeper: r.keeper, Clean: r.clean.Append(nil), Sample: uint32(r.sample), Wrong: r.wrong, GivesUp: r.givesUp,
		})
	}
	return messages
}

// vouching is some samples that a keeper has found right.
type vouching struct {
	keeper  uint64
	samples vote.Samples
}

// vouched returns the unseconded samples of one keeper, and those of all others.
func (e *evidence) vouched(keeper uint64) (own, others vote.Samples) {
	for _, v := range e.unseconded {
		if v.keeper == keeper {
			own = own.Union(v.samples)
		} else {
			others = others.Union(v.samples)
		}
	}
	return own, others
}

// lacksSecond returns the samples that a keeper has found right, and that keepers neither cover nor dispute.
func (e *evidence) lacksSecond() (samples vote.Samples) {
	for _, v := range e.unseconded {
		samples = samples.Union(v.samples)
	}
	return samples.Without(e.byKeepers).Without(e.disputed)
}

// stripe returns the samples of a claim that a keeper's word covers alone. Any other takes two keepers.
func (s *View) stripe(claim uint32, keeper uint64) vote.Samples {
	keepers := s.Roster.GetKeepers()
	place := slices.IndexFunc(keepers, func(k *pb.Keeper) bool { return k.GetId() == keeper })
	if place < 0 {
		return vote.Samples{}
	}
	return vote.Stripe(claim, place, len(keepers))
}

// dispute is a sample that a keeper has found wrong. It stays listed after it has ended.
type dispute struct {
	sample int
	// wrongBy and rightBy list the keepers that have ruled each way.
	wrongBy, rightBy []uint64
}

// awaited returns the disputed samples on which a keeper has not ruled.
func (e *evidence) awaited(keeper uint64) (samples vote.Samples) {
	for _, d := range e.disputes {
		if e.disputed.Has(d.sample) && !slices.Contains(d.wrongBy, keeper) && !slices.Contains(d.rightBy, keeper) {
			samples = samples.Union(vote.Only(d.sample))
		}
	}
	return samples
}

// contested reports whether a keeper has found right a sample that is still disputed.
func (e *evidence) contested() bool {
	return !e.disputed.Empty() && slices.ContainsFunc(e.rulings, func(r ruling) bool { return !r.clean.Within(e.disputed).Empty() })
}

func (e *evidence) findDispute(sample int) int {
	return slices.IndexFunc(e.disputes, func(d dispute) bool { return d.sample == sample })
}

// Accuser returns the keeper that has opened a sample's dispute, or 0 if there is none or it has started anew.
func (c *Court) Accuser(claim uint32, sample int) uint64 {
	known := c.status(claim)
	if at := known.findDispute(sample); at >= 0 && len(known.disputes[at].wrongBy) > 0 {
		return known.disputes[at].wrongBy[0]
	}
	return 0
}

// PlanRuling returns what a well-formed ruling of this epoch changes.
func (s *View) PlanRuling(r *pb.Ruling) Change {
	if !s.awaitsCover(r.GetClaim()) || !s.isKeeper(r.GetKeeper()) {
		return nil
	}
	if r.GetGivesUp() {
		return s.planGivingUp(r)
	}
	known, clean, sample := s.status(r.GetClaim()), vote.ParseSamples(r.GetClean()), int(r.GetSample())
	awaited := known.awaited(r.GetKeeper())
	open, confirms := clean.Without(known.disputed).Without(known.byKeepers), clean.Within(awaited)
	byItself, byOthers := known.vouched(r.GetKeeper())
	covers := open.Within(s.stripe(r.GetClaim(), r.GetKeeper()).Union(byOthers))
	vouches := open.Without(covers).Without(byItself)
	accuses := r.GetWrong() && (awaited.Has(sample) || known.findDispute(sample) < 0)
	if covers.Empty() && vouches.Empty() && confirms.Empty() && !accuses {
		return nil
	}
	return func() {
		s.change(r.GetClaim(), func(to *status) {
			to.addRuling(r)
			to.byKeepers = to.byKeepers.Union(covers) // guard: ruling-covers
			if !vouches.Empty() {
				to.unseconded = append(slices.Clip(to.unseconded), vouching{r.GetKeeper(), vouches})
			}
			for right := range confirms.Each() {
				to.weigh(right, r.GetKeeper(), false, len(s.Roster.GetKeepers()))
			}
			if accuses {
				to.weigh(sample, r.GetKeeper(), true, len(s.Roster.GetKeepers()))
			}
		})
		s.counts().KeeperSamples += uint64(clean.Len())
		if r.GetWrong() {
			s.counts().KeeperSamples++
		}
		s.touch(r.GetClaim())
	}
}

// planGivingUp ends a claim that would keep its epoch open. Until the second deadline, other keepers may yet decide it.
func (s *View) planGivingUp(r *pb.Ruling) Change {
	if !s.PastSecondDeadline {
		return nil
	}
	keepers := s.status(r.GetClaim()).givenUpBy
	repeats := slices.Contains(keepers, r.GetKeeper())
	if !repeats {
		keepers = append(slices.Clip(keepers), r.GetKeeper())
	}
	enough := len(keepers) >= min(confirmations, len(s.Roster.GetKeepers()))
	if repeats && !enough {
		return nil
	}
	return func() {
		s.change(r.GetClaim(), func(to *status) {
			to.addRuling(r)
			to.givenUpBy, to.givenUp = keepers, enough
		})
		s.touch(r.GetClaim())
	}
}

// awaitsCover reports whether a claim exists, is opened, and is not accepted, false or given up.
func (s *View) awaitsCover(claim uint32) bool {
	return int(claim) < len(s.claims) && s.IsOpened(claim) && !s.status(claim).final()
}

// weigh adds one keeper's word to a sample's dispute, and ends that once enough agree.
func (e *evidence) weigh(sample int, keeper uint64, wrong bool, keepers int) {
	only := vote.Only(sample)
	e.disputes = slices.Clone(e.disputes)
	if e.findDispute(sample) < 0 {
		e.disputes = append(e.disputes, dispute{sample: sample})
		e.disputed, e.byKeepers = e.disputed.Union(only), e.byKeepers.Without(only)
	}
	d := &e.disputes[e.findDispute(sample)]
	agreeing, opposed := &d.rightBy, &d.wrongBy
	if wrong {
		agreeing, opposed = opposed, agreeing
	}
	*agreeing = append(slices.Clip(*agreeing), keeper)
	switch ended := len(*agreeing) >= min(confirmations, keepers); {
	case ended && wrong:
		e.ruledFalse, e.wrongSample = true, uint8(sample)
	case ended:
		e.disputed, e.byKeepers = e.disputed.Without(only), e.byKeepers.Union(only)
	case len(*agreeing)+len(*opposed) >= keepers:
		// Two keepers that disagree have no third to turn to, so the first runs the sample again.
		*opposed = nil
	}
}

// RestartDisputes drops the rulings of unfinished disputes. Otherwise a new roster could have
// nobody left to rule, or be small enough for the word of a keeper that has left to punish on its own.
func (s *View) RestartDisputes() {
	for index := range uint32(len(s.claims)) {
		if known := s.status(index); known.final() || known.disputed.Empty() {
			continue
		}
		s.change(index, func(to *status) {
			to.disputes = slices.Clone(to.disputes)
			for i, d := range to.disputes {
				to.disputes[i] = dispute{sample: d.sample}
			}
		})
	}
}

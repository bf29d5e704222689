package rules4

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// confirmations is how many keepers must agree to end a dispute.
const confirmations = 2

// evidence is what keepers have found out about a claim by running samples.
type evidence struct {
	rulings []*pb.Ruling
	// byKeepers holds the samples that keepers cover. disputed holds those that one has
	// found wrong, which nothing covers until two have found them right.
	byKeepers, disputed vote.Samples
	disputes            []dispute
	// ruledFalse is set once two keepers have found wrongSample wrong.
	ruledFalse  bool
	wrongSample uint8
	// givenUp is set once a keeper has said that it cannot decide the claim. It is then never accepted, nor false.
	givenUp bool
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

func (e *evidence) findDispute(sample int) int {
	return slices.IndexFunc(e.disputes, func(d dispute) bool { return d.sample == sample })
}

func (s *Epoch) planRuling(r *pb.Ruling) (change, error) {
	if err := s.needEpoch(r.GetEpoch()); err != nil {
		return nil, err
	}
	if !s.awaitsCover(r.GetClaim()) || !s.isKeeper(r.GetKeeper()) {
		return nil, nil
	}
	if r.GetGivesUp() {
		return s.planGivingUp(r), nil
	}
	known, clean, sample := s.voting.status(r.GetClaim()), vote.ParseSamples(r.GetClean()), int(r.GetSample())
	awaited := known.awaited(r.GetKeeper())
	covers, confirms := clean.Without(known.disputed).Without(known.byKeepers), clean.Within(awaited)
	accuses := r.GetWrong() && (awaited.Has(sample) || known.findDispute(sample) < 0)
	if covers.Empty() && confirms.Empty() && !accuses {
		return nil, nil
	}
	return func(l *Ledger) {
		l.voting.change(r.GetClaim(), func(to *status) {
			to.rulings, to.byKeepers = append(slices.Clip(to.rulings), r), to.byKeepers.Union(covers)
			for right := range confirms.Each() {
				to.weigh(right, r.GetKeeper(), false, len(l.roster.GetKeepers()))
			}
			if accuses {
				to.weigh(sample, r.GetKeeper(), true, len(l.roster.GetKeepers()))
			}
		})
		l.countKeeperSamples(r)
		l.touch(r.GetClaim())
	}, nil
}

func (l *Ledger) countKeeperSamples(r *pb.Ruling) {
	l.counts().KeeperSamples += uint64(vote.ParseSamples(r.GetClean()).Len())
	if r.GetWrong() {
		l.counts().KeeperSamples++
	}
}

// planGivingUp ends a claim that would keep its epoch open. Until the time of abandonment, other keepers may yet decide it.
func (s *Epoch) planGivingUp(r *pb.Ruling) change {
	if !s.clock.pastAbandon || s.rules() < protocol.Version4 {
		return nil
	}
	return func(l *Ledger) {
		l.voting.change(r.GetClaim(), func(to *status) { to.rulings, to.givenUp = append(slices.Clip(to.rulings), r), true })
		l.touch(r.GetClaim())
	}
}

// awaitsCover reports whether a claim exists, is opened, and is not accepted, false or given up.
func (s *Epoch) awaitsCover(claim uint32) bool {
	return s.voting != nil && int(claim) < len(s.voting.claims) && s.voting.opened(claim) && !s.voting.status(claim).final()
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

// restartDisputes drops the rulings of unfinished disputes. Otherwise a new roster could have
// nobody left to rule, or be small enough for the word of a keeper that has left to punish on its own.
func (l *Ledger) restartDisputes() {
	if l.voting == nil {
		return
	}
	for index := range uint32(len(l.voting.claims)) {
		if known := l.voting.status(index); known.final() || known.disputed.Empty() {
			continue
		}
		l.voting.change(index, func(to *status) {
			to.disputes = slices.Clone(to.disputes)
			for i, d := range to.disputes {
				to.disputes[i] = dispute{sample: d.sample}
			}
		})
	}
}

package rules2

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// confirmations is how many keepers must agree on a ruling that punishes.
const confirmations = 2

// evidence is what keepers have found out about a claim by re-running samples.
type evidence struct {
	rulings  []*pb.Ruling
	disputes []*dispute
	// spotClean and allClean are set when one keeper has found those samples right.
	spotClean, allClean bool
	ruledFalse          bool
	// disputed is set while any dispute waits for a ruling.
	disputed bool
}

// dispute is a sample that a validator or a keeper says is wrong.
type dispute struct {
	sample   uint32
	accusers []*member
	// wrongBy and rightBy list the keepers that have ruled each way.
	wrongBy, rightBy []uint64
	// found is set once any keeper has found the sample wrong. It outlasts that keeper's ruling.
	found      bool
	ruledRight bool
}

// cleared reports whether keepers have no veto on the claim.
func (v *evidence) cleared() bool { return v.spotClean && !v.ruledFalse && !v.disputed }

// suspected reports whether a keeper's finding against the claim awaits a second keeper.
func (v *evidence) suspected() bool {
	return slices.ContainsFunc(v.disputes, (*dispute).suspected)
}

func (v *evidence) findDispute(sample uint32) *dispute {
	for _, d := range v.disputes {
		if d.sample == sample {
			return d
		}
	}
	return nil
}

func (v *evidence) openDispute(sample uint32) *dispute {
	d := v.findDispute(sample)
	if d == nil {
		d = &dispute{sample: sample}
		v.disputes = append(v.disputes, d)
	}
	return d
}

// waits reports whether a dispute of the claim needs a ruling. One that only
// false accusers stand behind does not, so each of them costs keepers one ruling.
func (v *evidence) waits(d *dispute) bool {
	if d == nil || d.ruledRight || v.ruledFalse {
		return false
	}
	return d.suspected() || slices.ContainsFunc(d.accusers, func(m *member) bool { return !m.void() })
}

func (d *dispute) suspected() bool { return !d.ruledRight && d.found }

func (d *dispute) ruledBy(keeper uint64) bool {
	return d != nil && (slices.Contains(d.wrongBy, keeper) || slices.Contains(d.rightBy, keeper))
}

func (m *member) void() bool { return m.offence == pb.Offence_OFFENCE_FALSE_ACCUSATION }

func (l *Ledger) accuse(accuser *member, c *claim, sample uint32) {
	if c.ruledFalse || accuser.void() {
		return
	}
	d := c.openDispute(sample)
	if d.ruledRight {
		l.voidAccuser(accuser, c)
		return
	}
	d.accusers = append(d.accusers, accuser)
	accuser.accused = append(accuser.accused, c)
}

// voidAccuser punishes a false accusation, and frees the claims that the accuser's others held up.
func (l *Ledger) voidAccuser(accuser *member, on *claim) {
	accuser.punish(pb.Offence_OFFENCE_FALSE_ACCUSATION, on)
	accused := accuser.accused
	accuser.accused = nil
	for _, c := range accused {
		l.review(c)
	}
}

func (l *Ledger) runRuling(r *pb.Ruling) Result {
	if err := l.needEpoch(r.GetEpoch()); err != nil {
		return Result{Err: err}
	}
	if int(r.GetClaim()) >= len(l.epoch.sealed) {
		return Result{}
	}
	c := l.epoch.sealed[r.GetClaim()]
	if !c.opened() || protocol.FindKeeper(l.roster.GetKeepers(), r.GetKeeper()) == nil || !l.informs(c, r) {
		return Result{}
	}
	l.rule(c, r)
	return Result{Changes: true}
}

// informs reports whether a ruling tells the ledger anything that it can use.
// A finding against a claim always does, even if nothing waits for it any more.
func (l *Ledger) informs(c *claim, r *pb.Ruling) bool {
	if !r.GetWrong() {
		return l.wantsClean(c, r)
	}
	d := c.findDispute(r.GetSample())
	return !c.ruledFalse && (d == nil || !d.ruledRight && !d.ruledBy(r.GetKeeper()))
}

func (l *Ledger) rule(c *claim, r *pb.Ruling) {
	c.rulings = append(c.rulings, r)
	from, to := SamplesOf(r)
	if r.GetWrong() {
		to = int(r.GetSample()) + 1
	}
	l.epoch.counts().KeeperSamples += uint64(to - from)
	if r.GetWrong() || r.GetScope() == pb.Scope_SCOPE_SAMPLE {
		l.weigh(c, c.openDispute(r.GetSample()), r)
	} else {
		c.spotClean, c.allClean = true, c.allClean || r.GetScope() == pb.Scope_SCOPE_ALL
	}
	l.review(c)
}

// weigh adds one keeper's word to a dispute, and ends it once enough agree.
func (l *Ledger) weigh(c *claim, d *dispute, r *pb.Ruling) {
	if r.GetWrong() {
		d.wrongBy, d.found = append(d.wrongBy, r.GetKeeper()), true
	} else {
		d.rightBy = append(d.rightBy, r.GetKeeper())
	}
	switch enough := min(confirmations, len(l.roster.GetKeepers())); {
	case len(d.wrongBy) >= enough:
		c.ruledFalse = true
	case len(d.rightBy) >= enough:
		d.ruledRight = true
		for _, accuser := range d.accusers {
			l.voidAccuser(accuser, c)
		}
	case len(d.wrongBy)+len(d.rightBy) >= len(l.roster.GetKeepers()):
		// Two keepers that disagree have no third to turn to, so the first runs the sample again.
		if r.GetWrong() {
			d.rightBy = nil
		} else {
			d.wrongBy = nil
		}
	}
}

// askNewKeepers starts unfinished disputes
// afresh. Otherwise a new roster could have nobody left to rule, or could be
// small enough for the word of a keeper that has left to punish on its own.
func (l *Ledger) askNewKeepers() {
	if l.epoch.needSeed() != nil {
		return
	}
	for _, c := range l.epoch.sealed {
		for _, d := range c.disputes {
			d.wrongBy, d.rightBy = nil, nil
		}
	}
	l.reviewAll()
}

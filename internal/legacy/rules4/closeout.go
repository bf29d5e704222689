package rules4

import (
	"cmp"
	"slices"
	"sync/atomic"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

// An epoch that has a seed when it is stopped is closed out: hosts have no more part in it, and keepers decide its opened claims.

// Unchecked is an opened claim that keepers have to check, to close its epoch out.
type Unchecked struct {
	// Brief lists the samples that nobody has vouched for.
	vote.Brief
	Outputs *vote.Outputs
	decided atomic.Bool
}

// Decided reports whether enough keepers have ruled alike on the claim.
func (u *Unchecked) Decided() bool { return u.decided.Load() }

func (s *Epoch) closedOut() bool { return s.summary.GetClosedOutAt() != 0 }

// endWindows ends all voting, and abandons the claims that are not opened.
func (l *Ledger) endWindows() {
	e := l.summary
	e.ClosedOutAt, e.DutiesExcused = l.now, true
	e.Midpoint = min(e.GetMidpoint(), l.now)
	e.Deadline = min(e.GetDeadline(), l.now)
	e.SecondDeadline = min(cmp.Or(e.GetSecondDeadline(), l.now), l.now)
	l.clock.pastMidpoint, l.clock.pastSecondDeadline, l.clock.pastAbandon = true, true, true
	l.voting.dropEarlyVotes()
	l.enter(pb.Phase_PHASE_ESCALATION)
	l.reviewAll()
}

func (s *Epoch) unchecked() (claims []*Unchecked) {
	for index := range uint32(len(s.voting.claims)) {
		if c := &s.voting.claims[index]; s.awaitsCover(index) {
			claims = append(claims, &Unchecked{Brief: s.snapshot.brief(index, s.uncovered(index, &c.status)), Outputs: c.outputs})
		}
	}
	return claims
}

// noteLastRuling reports whether a ruling in a stopped epoch counts. Earlier rulings were not signed, so none confirms it.
func (l *Ledger) noteLastRuling(r *pb.Ruling) bool {
	index, unchecked := r.GetClaim(), l.closing.stop.Unchecked
	at, listed := slices.BinarySearchFunc(unchecked, index, func(u *Unchecked, index uint32) int { return cmp.Compare(u.Claim, index) })
	if !listed || checkRulingShape(r) != nil || r.GetEpoch() != l.Number() || !l.isKeeper(r.GetKeeper()) {
		return false
	}
	claim, earlier := unchecked[at], l.closing.rulings[index]
	conclusive := claim.Listed.Without(vote.ParseSamples(r.GetClean())).Empty()
	if r.GetWrong() {
		conclusive = claim.Listed.Has(int(r.GetSample()))
	}
	repeated := slices.ContainsFunc(earlier, func(other *pb.Ruling) bool { return other.GetKeeper() == r.GetKeeper() })
	if claim.Decided() || repeated || !conclusive {
		return false
	}
	l.closing.rulings[index] = append(earlier, r)
	known := l.voting.status(index)
	known.rulings = append(slices.Clip(known.rulings), r)
	l.countKeeperSamples(r)
	confirmed := slices.ContainsFunc(earlier, func(other *pb.Ruling) bool { return findAlike(other, r) })
	if confirmed || len(l.roster.GetKeepers()) == 1 {
		l.decide(claim, r)
	}
	return true
}

func findAlike(a, b *pb.Ruling) bool {
	return a.GetWrong() == b.GetWrong() && (!a.GetWrong() || a.GetSample() == b.GetSample())
}

func (l *Ledger) decide(claim *Unchecked, confirmed *pb.Ruling) {
	known := l.voting.status(claim.Claim)
	if confirmed.GetWrong() {
		known.ruledFalse, known.wrongSample = true, uint8(confirmed.GetSample())
	} else {
		known.byKeepers = known.byKeepers.Union(claim.Listed)
	}
	claim.decided.Store(true)
	l.touch(claim.Claim)
}

// giveUpTheRest abandons the claims on which no two keepers agree.
func (l *Ledger) giveUpTheRest() {
	for _, claim := range l.closing.stop.Unchecked {
		if !claim.Decided() {
			l.voting.status(claim.Claim).givenUp = true
		}
	}
	l.reviewAll()
}

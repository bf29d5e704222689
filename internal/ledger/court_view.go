package ledger

import (
	"cmp"
	"iter"
	"slices"

	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/court"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

// These read the court as of a View. Those that take a claim need the seed to exist.

// Cover returns the cover of a sealed claim, as one keeper needs it.
func (v *View) Cover(claim uint32, keeper uint64) court.Cover {
	return v.courtView().Cover(claim, keeper)
}

// Glance shows cheaply whether a sealed claim's cover may have changed.
func (v *View) Glance(claim uint32) court.Glance { return v.court.Glance(claim) }

// Accuser returns the keeper that has disputed a sample, or 0 if none is known.
func (v *View) Accuser(claim uint32, sample int) uint64 { return v.court.Accuser(claim, sample) }

// SecondReach returns the samples that a called claim's second committee can cover, if only those vote who have done so before.
func (v *View) SecondReach(claim uint32) vote.Samples { return v.courtView().SecondReach(claim) }

// SecondVotes returns how many votes of second committees have counted, perhaps with those of later entries.
func (v *View) SecondVotes() uint64 { return v.courtView().SecondVotes() }

// Opened returns an opened claim's brief and outputs. The outputs are secret until the epoch is settled.
func (v *View) Opened(claim uint32) (vote.Brief, *vote.Outputs) { return v.courtView().Opened(claim) }

// Need returns what a sealed claim needs of its committee in a round.
func (v *View) Need(claim, round uint32) court.Need { return v.courtView().Need(claim, round) }

// Brief is part of Details.
func (v *View) Brief(claim, round uint32) vote.Brief { return v.courtView().Brief(claim, round) }

// Finding returns the wrong sample of a sealed claim, or nil if it is not false.
func (v *View) Finding(claim uint32) *pb.Finding { return v.courtView().Finding(claim) }

// Briefs answers a validator's request from this View alone, whatever epoch the request names.
func (v *View) Briefs(r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	if v.upgrading {
		return nil, errUpgrading
	}
	if err := cmp.Or(v.needSeed(), checkRound(r.GetRound())); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(r.GetClaims(), func(claim uint32) bool { return int(claim) >= len(v.snapshot.claims) }); i >= 0 {
		return nil, malformed("epoch %d has %d claims, so none has index %d", v.number(), len(v.snapshot.claims), r.GetClaims()[i])
	}
	if len(r.GetValidator()) == 0 || !v.court.HasRound(r.GetRound()) {
		return v.courtView().Briefs(r, bank.Absent), nil
	}
	validator, err := v.validator(r.GetValidator())
	if err != nil {
		return nil, err
	}
	return v.courtView().Briefs(r, validator.Row), nil
}

// Progress says which claims are opened, which have a verdict, and which are before their second committee.
func (v *View) Progress() (*pb.GetProgressResponse, error) {
	if v.upgrading {
		return nil, errUpgrading
	}
	if v.court == nil {
		return new(pb.GetProgressResponse), nil
	}
	return v.courtView().Progress(), nil
}

// LoggedBallot is part of Details.
func (v *View) LoggedBallot(hash [32]byte) court.LoggedBallot {
	if v.court == nil {
		return nil
	}
	return v.courtView().LoggedBallot(hash)
}

// LoggedBallots is part of Details.
func (v *View) LoggedBallots() iter.Seq2[[]byte, court.LoggedBallot] {
	return v.courtView().LoggedBallots()
}

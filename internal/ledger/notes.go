package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/support/parallel"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Keepers log the notes that they held at seal_at, ahead of the heartbeats that freeze the snapshot. One keeper may lie
// about the time, so a note raises its claim only once a second has logged it too. journal/closing-notes.md has the reasons.

// TakesNotes reports whether the rules in force know the Notes command.
func (v *View) TakesNotes() bool { return v.hasRules7() }

// WantsNote reports whether the record would gain if a keeper logged a note for a seal_at. It checks no signature.
func (v *View) WantsNote(keeper uint64, sealAt int64, claim *pb.Claim) bool {
	if v.upgrading || checkCommitment(claim.GetHost(), claim.GetScore(), claim.GetRoot()) != nil {
		return false
	}
	v.bank.RLock()
	defer v.bank.RUnlock()
	return v.planNote(keeper, sealAt, claim) != nil
}

func checkNotesShape(notes *pb.Notes) error {
	claims := notes.GetClaims()
	if len(claims) == 0 || len(claims) > protocol.MaxNotes {
		return malformed("a keeper logs 1 to %d notes at once, not %d", protocol.MaxNotes, len(claims))
	}
	for _, c := range claims {
		if c.GetEpoch() != 0 || len(c.GetChallenge()) > 0 {
			return malformed("a logged note leaves out its epoch and challenge")
		}
		if err := checkCommitment(c.GetHost(), c.GetScore(), c.GetRoot()); err != nil {
			return err
		}
	}
	return nil
}

func (s *state) planNotes(notes *pb.Notes) (change, error) {
	e, keeper, sealAt := s.summary, notes.GetKeeper(), notes.GetSealAt()
	isCurrent := s.phase() == pb.Phase_PHASE_WORK && notes.GetEpoch() == s.number() && bytes.Equal(notes.GetChallenge(), e.GetChallenge())
	// Outages only move seal_at on from the end of the usual work phase.
	wasSealAt := e.GetWorkAt()+s.params().GetWorkMs() <= sealAt && sealAt <= e.GetSealAt()
	if !isCurrent || !wasSealAt || !s.isKeeper(keeper) || sealAt < s.clock.notedAt[keeper] {
		return nil, nil
	}
	claims := protocol.NotedClaims(notes)
	isNew := func(claim *pb.Claim) bool { return s.planNote(keeper, sealAt, claim) != nil }
	if sealAt == s.clock.notedAt[keeper] && !slices.ContainsFunc(claims, isNew) {
		return nil, nil
	}
	return func(l *Ledger) {
		l.clock.notedAt = with(l.clock.notedAt, keeper, sealAt)
		for _, claim := range claims {
			if change := l.planNote(keeper, sealAt, claim); change != nil {
				change(l)
			}
		}
	}, nil
}

// planNote returns nil if a keeper's word on a note changes nothing.
func (s *state) planNote(keeper uint64, sealAt int64, claim *pb.Claim) change {
	a := s.bank.Of(claim.GetHost())
	h := a.Read()
	if h.Score == 0 || claim.GetScore() <= h.Score {
		return nil
	}
	word := bank.LoggedNote{Keeper: keeper, Note: bank.Note{SealAt: sealAt, Score: claim.GetScore(), Root: [32]byte(claim.GetRoot())}}
	own, holders := 0, 1
	for _, earlier := range h.Notes {
		switch {
		case earlier == word:
			return nil
		case earlier.Note == word.Note && s.isKeeper(earlier.Keeper):
			holders++
		case earlier.Keeper == keeper && earlier.SealAt == sealAt:
			own++
		}
	}
	const posts = 0 // what a keeper logs is bounded here, so a note needs no room under the limit on posts
	raise, _ := s.planClaimAt(claim, sealAt, posts)
	if raise == nil || own >= protocol.NotesAKeeper {
		return nil
	}
	if holders >= protocol.KeepersForANote(len(s.roster.GetKeepers())) { // guard: second-holder
		return raise
	}
	isOutdated := func(earlier bank.LoggedNote) bool { return earlier.Keeper == keeper && earlier.SealAt < sealAt }
	kept := append(slices.DeleteFunc(slices.Clone(h.Notes), isOutdated), word)
	return func(*Ledger) {
		a.Change(func(to *bank.Holding) { to.Notes = kept })
	}
}

// postsAreIn reports whether a majority of keepers has logged the claims that it took by seal_at, as their notes and
// heartbeats follow those. Without notes the snapshot would be frozen by now.
func (s *state) postsAreIn() bool {
	sealAt, done := s.summary.GetSealAt(), 0
	for _, k := range s.roster.GetKeepers() {
		if max(s.clock.notedAt[k.GetId()], s.service.heard(k.GetId())) >= sealAt {
			done++
		}
	}
	return done >= s.majority()
}

// VerifyNotes checks the signature of each of some claims, on all cores. Several keepers log one note, so it remembers those that are valid.
func (v Verifier) VerifyNotes(claims []*pb.Claim) []error {
	errs := make([]error, len(claims))
	parallel.Runs(len(claims), signaturesAWorker, func(from, to int) {
		var unchecked []protocol.Signed
		var places []int
		for i := from; i < to; i++ {
			signed := v.signedClaim(claims[i])
			if !v.notes.has(signed) {
				unchecked, places = append(unchecked, signed), append(places, i)
			}
		}
		for n, err := range protocol.CheckSignatures(unchecked) {
			errs[places[n]] = err
			if err == nil {
				v.notes.add(unchecked[n])
			}
		}
	})
	return errs
}

func (v Verifier) verifyLoggedNotes(notes *pb.Notes) error {
	return cmp.Or(v.VerifyNotes(protocol.NotedClaims(notes))...)
}

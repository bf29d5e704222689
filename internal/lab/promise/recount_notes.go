package promise

import (
	"bytes"
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// heldNote is what keepers must agree on before a note counts.
type heldNote struct {
	claimPost
	score  uint64
	sealAt int64
}

// readNotes takes a note for a claim made at its seal_at, once a second keeper of the roster has logged it.
func (l *recount) readNotes(notes *pb.Notes) {
	keeper := notes.GetKeeper()
	if !bytes.Equal(notes.GetChallenge(), l.rec.summary.GetChallenge()) || !slices.Contains(l.keepers, keeper) {
		return
	}
	l.notedAt[keeper] = max(l.notedAt[keeper], notes.GetSealAt())
	for _, c := range notes.GetClaims() {
		note := heldNote{postOf(c), c.GetScore(), notes.GetSealAt()}
		if !slices.Contains(l.holders[note], keeper) {
			l.holders[note] = append(l.holders[note], keeper)
		}
		if len(l.holders[note]) >= min(keepersToAgree, len(l.keepers)) {
			l.claimedAt[note.claimPost] = cmp.Or(l.claimedAt[note.claimPost], claimTime{noteFor: note.sealAt})
		}
	}
}

// postsAreIn reports whether a majority of keepers has logged notes for the least that seal_at can be, or has been heard up to it.
func (l *recount) postsAreIn() bool {
	done := 0
	for _, keeper := range l.keepers {
		if max(l.notedAt[keeper], l.clock.heard(keeper)) >= l.clock.work.seal.due {
			done++
		}
	}
	return l.rec.summary.GetVersion() >= protocol.Version7 && 2*done > len(l.keepers)
}

// checkClaimsLogged requires each sealed claim to be in the log: as a post, or as a note that two keepers held.
func checkClaimsLogged(r *run, rec *record, result *Result) {
	if rec.log == nil || rec.summary.GetVersion() < protocol.Version7 {
		return
	}
	for _, h := range rec.claims {
		if rec.log.sealedClaimAt(h) == (claimTime{}) {
			result.broken(rec.Number, "the sealed claim of %s is neither a logged post nor a note that two keepers held", r.label(h.GetKey()))
		}
	}
}

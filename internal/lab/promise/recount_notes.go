package promise

import (
	"bytes"
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// heldNote is one keeper's word. Keepers must agree on the rest of it before the note counts.
type heldNote struct {
	claimPost
	score  uint64
	sealAt int64
	keeper uint64
}

// readNotes takes a note for a claim made at its seal_at, once a second keeper of the roster has logged it.
func (l *recount) readNotes(notes *pb.Notes) {
	keeper := notes.GetKeeper()
	if !bytes.Equal(notes.GetChallenge(), l.rec.summary.GetChallenge()) || !slices.Contains(l.keepers, keeper) {
		return
	}
	if notes.GetSealAt() < l.notedAt[keeper] {
		return
	}
	l.notedAt[keeper] = notes.GetSealAt()
	for _, c := range notes.GetClaims() {
		note, host := heldNote{postOf(c), c.GetScore(), notes.GetSealAt(), keeper}, string(c.GetHost())
		seconds := func(other heldNote) bool {
			return other.keeper != keeper && other == heldNote{note.claimPost, note.score, note.sealAt, other.keeper}
		}
		if len(l.keepers) == 1 || slices.ContainsFunc(l.held[host], seconds) {
			l.claimedAt[note.claimPost] = cmp.Or(l.claimedAt[note.claimPost], claimTime{noteFor: note.sealAt})
			continue
		}
		// A lower note may have raised nothing, and then takes no other's place.
		isReplaced := func(own heldNote) bool {
			return own.keeper == keeper && own.sealAt < note.sealAt && own.score <= note.score
		}
		l.held[host] = append(slices.DeleteFunc(l.held[host], isReplaced), note)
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
		if rec.log.sealedClaimAt(h)[0] == (claimTime{}) {
			result.broken(rec.Number, "the sealed claim of %s is neither a logged post nor a note that two keepers held", r.label(h.GetKey()))
		}
	}
}

package promise

import (
	"bytes"
	"crypto/sha256"
)

// checkOpeningsLogged requires that the record and the log have the same openings, with the proofs that were acknowledged.
func checkOpeningsLogged(r *run, rec *record, result *Result) {
	for i, h := range rec.claims {
		result.Checked++
		if (rec.log.claims[i].opening != nil) != (h.GetClaim().GetOpenedAt() != 0) {
			result.broken(rec.Number, "the opening of %s is not in the log", r.label(h.GetKey()))
		}
	}
	for _, e := range rec.Openings {
		key, sent := r.Roles[e.GetHost()].GetKey(), e.GetOpened().GetProofDigest()
		claim := rec.hosts[string(key)].GetClaim()
		if e.OK() && sent != nil && claim != nil && !bytes.Equal(sent, rec.log.claims[claim.GetIndex()].opening.GetProofDigest()) {
			result.broken(rec.Number, "the proof of %s was acknowledged, and the log names another", r.label(key))
		}
	}
}

// checkProofs requires that an export has the proof that each opening names, and that this leads to its claim's root.
func checkProofs(r *run, rec *record, result *Result) {
	proofs := rec.Proofs()
	if len(proofs) != len(rec.log.openings) {
		if proofs != nil || r.Terms.GetMarket() {
			result.unproven("epoch %d was read back with %d of its %d proofs", rec.Number, len(proofs), len(rec.log.openings))
		}
		return
	}
	for i, o := range rec.log.openings {
		if o.GetEpoch() != rec.Number {
			continue
		}
		result.Checked++
		h, digest := rec.hosts[string(o.GetHost())], sha256.Sum256(proofs[i])
		counted := h.GetClaim() != nil && rec.log.claims[h.GetClaim().GetIndex()].opening == o
		switch {
		case !bytes.Equal(digest[:], o.GetProofDigest()):
			result.broken(rec.Number, "the export lacks the proof of %s", r.label(o.GetHost()))
		case counted && !bytes.Equal(rec.naive.Root(h, o.GetOutputs(), proofs[i]), h.GetClaim().GetRoot()):
			result.broken(rec.Number, "the proof of %s does not lead to its claim's root", r.label(o.GetHost()))
		}
	}
}

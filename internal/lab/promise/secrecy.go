package promise

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"iter"
	"maps"
	"regexp"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// soughtClaims bounds how many of a run's true claims are looked for, beside those that were asked about.
	soughtClaims = 8192
	// Four bytes turn up by chance, so the search is for two outputs side by side.
	pairSize = 2 * puzzle.ShortSize
	// maxDepth bounds how deep in a message a lone output is looked for.
	maxDepth = 8
)

// secret names the claim that some outputs belong to.
type secret struct {
	rec   *record
	claim int
}

// secrets holds pairs of true claims' outputs.
type secrets map[[pairSize]byte]secret

// checkSecrecy requires that nothing which a client got before an epoch's settlement,
// and nothing that a keeper logged, holds outputs of a true claim. With them, anyone could vote without checking.
func checkSecrecy(r *run, result *Result) {
	sought, searched := r.secrets(), 0
	for _, rec := range r.records {
		for _, e := range rec.Received {
			searched++
			received := e.GetReceived()
			claim, found := sought.find(received.GetContent(), rec)
			if !found {
				claim, found = r.loneOutput(rec, received)
			}
			if found {
				result.broken(rec.Number, "before the settlement, %s revealed outputs of the claim of %s", received.GetSource(), r.claimant(claim))
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.Logs)) {
		result.Checked++
		if claim, found := sought.find(r.Logs[name], nil); found {
			result.broken(claim.rec.Number, "%s revealed outputs of the claim of %s", name, r.claimant(claim))
		}
	}
	result.Checked += searched
	checkCallsSecret(r, result)
	if searched+len(r.Calls) == 0 && len(sought) > 0 {
		result.unproven("no answer was kept to be searched for outputs")
	}
}

func (r *run) claimant(s secret) string { return r.label(s.rec.claims[s.claim].GetKey()) }

// trueOutputs returns the outputs of a host's claim, or nil if that is false or unopened.
func (r *run) trueOutputs(rec *record, host []byte) (secret, []byte) {
	claim := rec.hosts[string(host)].GetClaim()
	if rec.unusable != nil || claim == nil || !r.roles[string(host)].Works(rec.Number) {
		return secret{}, nil
	}
	return secret{rec, int(claim.GetIndex())}, rec.opened[claim.GetIndex()]
}

// secrets returns the outputs of the claims that were asked about, and of others at even steps.
func (r *run) secrets() secrets {
	sought := secrets{}
	for _, rec := range r.records {
		add := func(host []byte) {
			claim, outputs := r.trueOutputs(rec, host)
			for pair := range slices.Chunk(outputs, pairSize) {
				// A failed unit's zeros are no secret, and most messages have some.
				if !puzzle.Failed(pair[:puzzle.ShortSize]) && !puzzle.Failed(pair[puzzle.ShortSize:]) {
					sought[[pairSize]byte(pair)] = claim
				}
			}
		}
		for _, e := range rec.Received {
			add(e.GetReceived().GetClaimant())
		}
		for i := 0; i < len(rec.claims); i += 1 + len(rec.claims)*len(r.records)/soughtClaims {
			add(rec.claims[i].GetKey())
		}
	}
	return sought
}

// find looks for outputs of one epoch or, with nil, of any.
func (s secrets) find(content []byte, of *record) (secret, bool) {
	for reading := range readings(content) {
		for i := 0; i+pairSize <= len(reading); i++ {
			if claim, found := s[[pairSize]byte(reading[i:])]; found && (of == nil || claim.rec == of) {
				return claim, true
			}
		}
	}
	return secret{}, false
}

// encodings are the ways in which bytes are written as text. Each takes so many characters at a time.
var encodings = []struct {
	text   *regexp.Regexp
	group  int
	decode func(to, text []byte) ([]byte, error)
}{
	{regexp.MustCompile(`[0-9a-fA-F]{16,}`), 2, hex.AppendDecode},
	{regexp.MustCompile(`[0-9a-zA-Z+/]{11,}`), 4, base64.RawStdEncoding.AppendDecode},
	{regexp.MustCompile(`[0-9a-zA-Z_-]{11,}`), 4, base64.RawURLEncoding.AppendDecode},
	{regexp.MustCompile(`"(?:[^"\\\n]|\\.)*"`), 1, func(_, text []byte) ([]byte, error) {
		plain, err := strconv.Unquote(string(text))
		return []byte(plain), err
	}},
}

// readings yields content as it is, and whatever in it can be decoded, from each possible start.
func readings(content []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if !yield(content) {
			return
		}
		for _, e := range encodings {
			for _, text := range e.text.FindAll(content, -1) {
				for start := range e.group {
					decoded, _ := e.decode(nil, text[start:]) // an error leaves what came before it
					if !yield(decoded) {
						return
					}
				}
			}
		}
	}
}

// loneOutput looks in an answer about a claim for a field that is just one of its outputs.
func (r *run) loneOutput(rec *record, received *history.Received) (secret, bool) {
	claim, outputs := r.trueOutputs(rec, received.GetClaimant())
	for output := range slices.Chunk(outputs, puzzle.ShortSize) {
		if !puzzle.Failed(output) && bytes.Contains(received.GetContent(), output) && hasField(received.GetContent(), output, maxDepth) {
			return claim, true
		}
	}
	return claim, false
}

// hasField reports whether an encoded message, or one inside it, has a field with the given bytes.
func hasField(message, value []byte, depth int) bool {
	for depth > 0 && len(message) > 0 {
		_, kind, size := protowire.ConsumeField(message)
		if size < 0 {
			return false
		}
		_, _, tagSize := protowire.ConsumeTag(message)
		if kind == protowire.BytesType {
			field, _ := protowire.ConsumeBytes(message[tagSize:])
			if bytes.Equal(field, value) || hasField(field, value, depth-1) {
				return true
			}
		}
		message = message[size:]
	}
	return false
}

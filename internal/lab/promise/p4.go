package promise

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// kind is one of the three places that a claim has for a fact.
type kind string

const (
	acceptance kind = "acceptance"
	verdict    kind = "verdict"
	resolution kind = "resolution"
)

var kinds = []kind{acceptance, verdict, resolution}

func kindOf(fact *pb.Fact) kind {
	switch outcome := fact.GetOutcome(); {
	case outcome == pb.Outcome_OUTCOME_ACCEPTED:
		return acceptance
	case protocol.IsVerdict(outcome):
		return verdict
	}
	return resolution
}

// of returns a claim's fact of this kind, or nil.
func (k kind) of(c protocol.ClaimFacts) *pb.Fact {
	switch k {
	case acceptance:
		return c.GetAcceptance()
	case verdict:
		return c.GetVerdict()
	}
	return c.GetResolution()
}

// verdictsStay checks P4: every fact and line that anyone saw, from any keeper or the stream,
// is on the final record, and no answer lacks one that is older than what its reader had seen.
func verdictsStay(r *run, result *Result) {
	linesStay(r, result)
	checkFactsStreamed(r, result)
	checkPhasesGoOn(r, result)
	for rec := range r.withLogs() {
		checkFactsExported(rec, result)
	}
	seenBefore := r.factsSeen()
	claims, verdicts := 0, 0
	for _, rec := range r.records {
		for _, o := range rec.Observers {
			verdicts += checkAnswers(r, rec, o, seenBefore[o.Process], result)
			for _, e := range o.Readbacks {
				if e.Absent() {
					result.broken(rec.Number, "after its settlement, keeper %d answered %v", e.GetKeeper(), e.GetRefusal())
				}
			}
		}
	}
	for rec := range r.settled(result) {
		claims += len(rec.claims)
	}
	if claims > 0 && verdicts == 0 && !r.Terms.GetSimulated() {
		result.unproven("no reader was given a verdict")
	}
}

// eachFactShown calls do for each fact that an observer got, from the stream or in an answer.
func eachFactShown(o *history.Observed, do func(*history.Event, place, *pb.Fact)) {
	for _, e := range o.Streamed {
		for _, fact := range e.GetStreamed().GetFacts() {
			do(e, place{string(fact.GetHost()), kindOf(fact)}, fact)
		}
	}
	for _, e := range o.VerdictReads {
		for _, k := range kinds {
			if read := e.GetVerdictRead(); k.of(read) != nil {
				do(e, place{string(read.GetClaimant()), k}, k.of(read))
			}
		}
	}
}

// factsSeen returns, for each process, how many facts it knew there to be before a time.
func (r *run) factsSeen() []func(int64) uint64 {
	seen := make([]highWater, len(r.Processes))
	for _, rec := range r.records {
		for _, o := range rec.Observers {
			eachFactShown(o, func(e *history.Event, _ place, fact *pb.Fact) { seen[o.Process].add(e.EndUs(), fact.GetSeq()+1) })
		}
	}
	before := make([]func(int64) uint64, len(seen))
	for i := range seen {
		before[i] = seen[i].before()
	}
	return before
}

// place names one claim's acceptance, verdict or resolution.
type place struct {
	claimant string
	kind     kind
}

// checkAnswers returns how many verdicts were read. If the epoch has no final record, the first fact shown in a place stands for that.
func checkAnswers(r *run, rec *record, o *history.Observed, seenBefore func(int64) uint64, result *Result) (verdicts int) {
	first := map[place]*pb.Fact{}
	final := func(p place) *pb.Fact { return cmp.Or(first[p], p.kind.of(rec.hosts[p.claimant].GetClaim())) }
	eachFactShown(o, func(e *history.Event, p place, fact *pb.Fact) {
		if rec.unusable != nil {
			first[p] = cmp.Or(first[p], fact)
		}
		result.Checked++
		if fact.GetOutcome() != pb.Outcome_OUTCOME_SETTLED && !proto.Equal(fact, final(p)) {
			result.broken(rec.Number, "keeper %d gave %s as the %s on %s, and the final record has %s",
				e.GetKeeper(), describe(fact), p.kind, r.label([]byte(p.claimant)), describe(final(p)))
		}
	})
	for _, e := range o.VerdictReads {
		read, known := e.GetVerdictRead(), seenBefore(e.GetAtUs())
		if read.GetVerdict() != nil {
			verdicts++
		}
		for _, k := range kinds {
			due := final(place{string(read.GetClaimant()), k})
			if (e.OK() || e.Absent()) && k.of(read) == nil && due != nil && due.GetSeq() < known {
				result.broken(rec.Number, "keeper %d gave none as the %s on %s: it withheld fact %d when %d had been seen",
					e.GetKeeper(), k, r.label(read.GetClaimant()), due.GetSeq(), known)
			}
		}
	}
	return verdicts
}

func describe(fact *pb.Fact) string {
	if fact == nil {
		return "none"
	}
	return fmt.Sprintf("%v (fact %d, %d valid, %d invalid)", fact.GetOutcome(), fact.GetSeq(), fact.GetValidSlots(), fact.GetInvalidSlots())
}

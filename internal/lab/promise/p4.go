package promise

import (
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const linearizeTimeout = time.Minute

// writeOnce is a register that an unseen writer sets at most once. Every
// operation is a read, whose output is a fact or nil.
var writeOnce = porcupine.Model{
	Init: func() any { return (*pb.Fact)(nil) },
	Step: func(state, _, output any) (bool, any) {
		held := state.(*pb.Fact)
		return held == nil || proto.Equal(held, output.(*pb.Fact)), output
	},
	Equal: func(a, b any) bool { return proto.Equal(a.(*pb.Fact), b.(*pb.Fact)) },
}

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

// register names one claim's acceptance, verdict or resolution.
type register struct {
	claimant string
	kind     kind
}

// verdictsStay checks P4: what each observer read of each acceptance, verdict and
// resolution, from any keeper or the stream, is linearizable as a write-once
// register, and whatever anyone saw is on the final record.
func verdictsStay(r *run, result *Result) {
	linesStay(r, result)
	checkNothingWithheld(r, result)
	checkFactsStreamed(r, result)
	checkPhasesGoOn(r, result)
	for rec := range r.withLogs() {
		checkFactsExported(rec, result)
	}
	claims, seen := 0, 0
	for _, rec := range r.records {
		for _, o := range rec.Observers {
			for name, reads := range registers(o) {
				result.Checked += len(reads)
				checkRegister(r, rec, name, reads, result)
			}
			for _, e := range o.VerdictReads {
				if e.GetVerdictRead().GetVerdict() != nil {
					seen++
				}
			}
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
	if claims > 0 && seen == 0 && !r.Terms.GetSimulated() {
		result.unproven("no reader was given a verdict")
	}
}

func registers(o *history.Observed) map[register][]porcupine.Operation {
	reads := map[register][]porcupine.Operation{}
	add := func(name register, fact *pb.Fact, from, to int64, keeper uint64) {
		reads[name] = append(reads[name], porcupine.Operation{Input: keeper, Call: from, Output: fact, Return: to})
	}
	for fact, at := range o.Facts() {
		if fact.GetOutcome() != pb.Outcome_OUTCOME_SETTLED {
			add(register{string(fact.GetHost()), kindOf(fact)}, fact, at, at, 0)
		}
	}
	for _, e := range o.VerdictReads {
		if read := e.GetVerdictRead(); e.OK() || e.Absent() {
			for _, k := range kinds {
				add(register{string(read.GetClaimant()), k}, k.of(read), e.GetAtUs(), e.EndUs(), e.GetKeeper())
			}
		}
	}
	return reads
}

func checkRegister(r *run, rec *record, name register, reads []porcupine.Operation, result *Result) {
	final := name.kind.of(rec.hosts[name.claimant].GetClaim())
	what := string(name.kind) + " on " + r.label([]byte(name.claimant))
	if len(reads) > 1 {
		switch porcupine.CheckOperationsTimeout(writeOnce, reads, linearizeTimeout) {
		case porcupine.Illegal:
			result.broken(rec.Number, "the %s changed or disappeared: %s", what, firstChange(reads))
			return
		case porcupine.Unknown:
			result.unproven("reads of the %s could not be ordered in %v", what, linearizeTimeout)
		case porcupine.Ok:
		}
	}
	for _, read := range reads {
		if fact := read.Output.(*pb.Fact); fact != nil && rec.unusable == nil && !proto.Equal(fact, final) {
			result.broken(rec.Number, "the %s was seen as %s, and the final record has %s", what, describe(fact), describe(final))
			return
		}
	}
}

// firstChange names two reads that cannot both be right.
func firstChange(reads []porcupine.Operation) string {
	first := slices.MinFunc(slices.DeleteFunc(slices.Clone(reads), func(read porcupine.Operation) bool {
		return read.Output.(*pb.Fact) == nil
	}), func(a, b porcupine.Operation) int { return int(a.Return - b.Return) })
	seen := first.Output.(*pb.Fact)
	for _, read := range reads {
		if fact := read.Output.(*pb.Fact); !proto.Equal(fact, seen) && (fact != nil || read.Call > first.Return) {
			return fmt.Sprintf("%s gave %s, and %v later %s gave %s", source(first), describe(seen),
				time.Duration(read.Call-first.Return)*time.Microsecond, source(read), describe(fact))
		}
	}
	return "no order fits the reads"
}

func source(read porcupine.Operation) string {
	if read.Input == uint64(0) {
		return "the stream"
	}
	return fmt.Sprint("keeper ", read.Input)
}

func describe(fact *pb.Fact) string {
	if fact == nil {
		return "none"
	}
	return fmt.Sprintf("%v (fact %d, %d valid, %d invalid)", fact.GetOutcome(), fact.GetSeq(), fact.GetValidSlots(), fact.GetInvalidSlots())
}

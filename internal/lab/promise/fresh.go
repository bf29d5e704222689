package promise

import (
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// checkFactsStreamed requires that every fact which any stream gave came at its cursor, and is in the exported log.
func checkFactsStreamed(r *run, result *Result) {
	for _, c := range r.Calls {
		fact, streamed := c.Response.(*pb.Fact)
		rec := r.logged(fact.GetEpoch())
		if !streamed || rec == nil {
			continue
		}
		result.Checked++
		request, _ := c.Request.(*pb.StreamFactsRequest)
		switch place := fact.GetSeq() - rec.summary.GetFirstFact(); {
		case fact.GetSeq() != request.GetCursor():
			result.broken(rec.Number, "keeper %d streamed fact %d for %d", c.GetKeeper(), fact.GetSeq(), request.GetCursor())
		case place >= uint64(len(rec.log.Facts)) || !proto.Equal(fact, rec.log.Facts[place]):
			result.broken(rec.Number, "keeper %d showed %s, which has changed or gone", c.GetKeeper(), describe(fact))
		}
	}
}

// checkFactsExported requires that an export's facts are those of its claims' records, in order, and then the settlement.
func checkFactsExported(rec *record, result *Result) {
	for i, fact := range rec.log.Facts {
		result.Checked++
		fits := proto.Equal(fact, kindOf(fact).of(rec.hosts[string(fact.GetHost())].GetClaim()))
		if i == len(rec.log.Facts)-1 {
			fits = fact.GetOutcome() == pb.Outcome_OUTCOME_SETTLED
		}
		if !fits || fact.GetSeq() != rec.summary.GetFirstFact()+uint64(i) {
			result.broken(rec.Number, "%s is out of place, or not in its claim's record", describe(fact))
		}
	}
}

// progress orders the phases of all epochs and attempts.
func progress(e *pb.Epoch) uint64 {
	return e.GetNumber()<<32 | uint64(e.GetAttempt())<<8 | uint64(e.GetPhase())
}

// epochReads calls do for each answer to GetEpoch, which a quorum confirms, with the most that count gave for any call that had ended before it.
func (r *run) epochReads(count func(history.Exchange) uint64, do func(c history.Exchange, read *pb.Epoch, most uint64)) {
	var seen highWater
	for _, c := range r.Calls {
		if value := count(c); c.Response != nil && value > 0 {
			seen.add(c.EndUs(), value)
		}
	}
	seenBefore := seen.before()
	for _, c := range r.Calls {
		if answer, ok := c.Response.(*pb.GetEpochResponse); ok {
			do(c, answer.GetEpoch(), seenBefore(c.GetAtUs()))
		}
	}
}

func checkPhasesGoOn(r *run, result *Result) {
	r.epochReads(func(c history.Exchange) uint64 {
		answer, _ := c.Response.(*pb.GetEpochResponse)
		return progress(answer.GetEpoch())
	}, func(c history.Exchange, read *pb.Epoch, reached uint64) {
		result.Checked++
		if progress(read) < reached {
			result.broken(read.GetNumber(), "keeper %d went back to %v", c.GetKeeper(), read.GetPhase())
		}
	})
}

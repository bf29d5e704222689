package main

import (
	"bytes"
	"encoding/hex"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/faultcheck/record"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// progress orders the phases of all epochs and attempts.
func progress(epoch uint64, attempt uint32, phase pb.Phase) uint64 {
	return epoch<<32 | uint64(attempt)<<8 | uint64(phase)
}

// judgeReads holds every answer against the final record, and against what any reader had seen before it was asked for.
func (j *judge) judgeReads() {
	var facts, phases, seals, exports highWater
	for _, c := range j.calls {
		switch r := c.Response.(type) {
		case *pb.Fact:
			cursor := c.Request.(*pb.StreamFactsRequest).GetCursor()
			j.expect("P4", r.GetSeq() == cursor, "keeper %d streamed fact %d for %d", c.Keeper, r.GetSeq(), cursor)
			j.judgeFact(c, r, &facts)
		case *pb.GetVerdictResponse:
			j.judgeFact(c, r.GetAcceptance(), &facts)
			j.judgeFact(c, r.GetVerdict(), &facts)
			j.judgeFact(c, r.GetResolution(), &facts)
		case *pb.GetEpochResponse:
			phases.add(c.End, progress(r.GetEpoch().GetNumber(), r.GetEpoch().GetAttempt(), r.GetEpoch().GetPhase()))
		case *pb.ExportResponse:
			exports.add(c.End, c.Request.(*pb.ExportRequest).GetEpoch())
		case *pb.GetCommitteeResponse:
			seals.add(c.End, c.Request.(*pb.GetCommitteeRequest).GetEpoch())
			j.judgeCommittee(c, r)
		}
	}
	factsBefore, phaseBefore, sealBefore := facts.before(), phases.before(), seals.before()
	exportedBefore := exports.before()
	for _, c := range j.calls {
		if request, ok := c.Request.(*pb.GetVerdictRequest); ok {
			j.judgeAbsence(c, request, factsBefore(c.Start))
		}
		if r, ok := c.Response.(*pb.GetEpochResponse); ok {
			j.judgeEpochRead(c, r.GetEpoch(), phaseBefore(c.Start), sealBefore(c.Start))
			j.expect("secret", r.GetEpoch().GetNumber() > exportedBefore(c.Start),
				"epoch %d was exported while it was open", r.GetEpoch().GetNumber())
		}
	}
}

// judgeFact checks that a fact that was seen is still there, and notes how many facts there must have been by then.
func (j *judge) judgeFact(c record.Call, fact *pb.Fact, seen *highWater) {
	if fact == nil {
		return
	}
	seq := fact.GetSeq()
	seen.add(c.End, seq+1)
	j.expect("P4", seq < uint64(len(j.facts)) && proto.Equal(fact, j.facts[seq]),
		"keeper %d showed fact %d (%v in epoch %d), which has changed or gone",
		c.Keeper, seq, fact.GetOutcome(), fact.GetEpoch())
}

// judgeAbsence checks that a look-up gave the claim's own facts, and withheld none of the first `known`.
func (j *judge) judgeAbsence(c record.Call, request *pb.GetVerdictRequest, known uint64) {
	denied := c.Reason == pb.Reason_REASON_NOT_FOUND || c.Reason == pb.Reason_REASON_NOT_SEALED
	e := j.epochs[request.GetEpoch()]
	if e == nil || c.Response == nil && !denied {
		return
	}
	h := e.named[request.GetHost()]
	if key, err := hex.DecodeString(request.GetHost()); err == nil {
		h = e.hosts[string(key)]
	}
	answer, _ := c.Response.(*pb.GetVerdictResponse)
	for _, pair := range [][2]*pb.Fact{
		{answer.GetVerdict(), h.GetClaim().GetVerdict()}, {answer.GetResolution(), h.GetClaim().GetResolution()},
		{answer.GetAcceptance(), h.GetClaim().GetAcceptance()},
	} {
		if got, final := pair[0], pair[1]; got != nil || final != nil && final.GetSeq() < known {
			j.expect("P4", proto.Equal(got, final), "at %d keeper %d gave %v for fact %d, when %d facts had been seen",
				c.Start, c.Keeper, got.GetOutcome(), final.GetSeq(), known)
		}
	}
}

func (j *judge) judgeEpochRead(c record.Call, read *pb.Epoch, reached, lastSealed uint64) {
	number := read.GetNumber()
	j.expect("fresh", progress(number, read.GetAttempt(), read.GetPhase()) >= reached,
		"at %d keeper %d went back to %v of epoch %d", c.Start, c.Keeper, read.GetPhase(), number)
	if read.GetPhase() <= pb.Phase_PHASE_WORK {
		j.expect("P6", number > lastSealed && read.GetSeal() == nil, "epoch %d had committees in %v", number, read.GetPhase())
	}
	if e := j.epochs[number]; e != nil && read.GetSeal() != nil {
		j.expect("P1", proto.Equal(read.GetSeal(), e.GetSeal()),
			"keeper %d showed another seal of epoch %d", c.Keeper, number)
		j.expect("P2", read.GetDeadline() == e.GetDeadline(), "the deadline of epoch %d moved", number)
	}
}

func (j *judge) judgeCommittee(c record.Call, answer *pb.GetCommitteeResponse) {
	request := c.Request.(*pb.GetCommitteeRequest)
	e := j.epochs[request.GetEpoch()]
	if !j.expect("P6", e != nil && bytes.Equal(answer.GetSealId(), e.GetSeal().GetId()),
		"keeper %d showed a committee of epoch %d that is not from its seal", c.Keeper, request.GetEpoch()) {
		return
	}
	want := e.committees[panel{1, uint64(e.named[request.GetHost()].GetClaim().GetIndex())}]
	same := slices.EqualFunc(answer.GetSlots(), want, func(s *pb.Slot, key string) bool {
		return string(s.GetKey()) == key
	})
	j.expect("P1", same, "keeper %d drew another committee for %s in epoch %d", c.Keeper, request.GetHost(), e.GetNumber())
}

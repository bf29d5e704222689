package promise

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// noDivergence checks P7: every keeper shows the same settled epoch, the
// stream is one sequence of facts whichever keeper serves it, and all receipts
// describe one log. Nothing is confirmed while there is no quorum.
func noDivergence(r *run, result *Result) {
	for rec := range r.settled(result) {
		checkReadbacks(r, rec, result)
		for _, o := range rec.Observers {
			checkStream(rec, o, result)
		}
	}
	for rec := range r.withLogs() {
		if last := r.logged(rec.Number - 1); last != nil && !proto.Equal(last.log.After, rec.log.Before) {
			result.broken(rec.Number, "it does not start where the epoch before it ended")
		}
	}
	for _, fault := range r.Faults {
		if fault.GetFault().GetNoQuorum() {
			checkNothingConfirmed(r, fault, result)
		}
	}
}

func checkNothingConfirmed(r *run, during *history.Event, result *Result) {
	for _, c := range r.Calls {
		switch c.Request.(type) {
		case *pb.PostOrderRequest, *pb.PostClaimRequest, *pb.PostOpeningRequest, *pb.GetAccountsRequest, *pb.ListStatementRequest:
			if c.GetAtUs() > during.GetAtUs() && c.EndUs() < during.EndUs() {
				result.expect(c.Response == nil, "keeper %d answered a %s without a quorum", c.GetKeeper(), proto.MessageName(c.Request).Name())
			}
		}
	}
}

// partsOfEpochs are the kinds of part that a readback may have.
var partsOfEpochs = []struct {
	name    string
	digests func(*history.Readback) [][]byte
}{
	{"results", (*history.Readback).GetDigests},
	{"logs", (*history.Readback).GetLogDigests},
	{"proofs", (*history.Readback).GetProofDigests},
}

func checkReadbacks(r *run, rec *record, result *Result) {
	var readbacks []*history.Event
	for _, o := range rec.Observers {
		readbacks = append(readbacks, o.Readbacks...)
	}
	readbacks = slices.DeleteFunc(readbacks, func(e *history.Event) bool { return !e.OK() })
	result.Checked += len(readbacks)
	for i, part := range partsOfEpochs {
		var first *history.Event
		for _, e := range readbacks {
			if optional := i > 0; optional && part.digests(e.GetReadback()) == nil {
				continue
			}
			first = cmp.Or(first, e)
			a, b := first.GetReadback(), e.GetReadback()
			if !slices.EqualFunc(part.digests(a), part.digests(b), bytes.Equal) || !proto.Equal(a.GetSummary(), b.GetSummary()) {
				result.broken(rec.Number, "keepers %d and %d show different "+part.name, first.GetKeeper(), e.GetKeeper())
			}
		}
	}
	if read, all := rec.KeepersReadBack(), len(r.Network.GetKeepers()); read < protocol.Majority(all) && !r.Terms.GetSimulated() {
		result.unproven("epoch %d was read back from %d of %d keepers", rec.Number, read, all)
	}
}

// checkStream requires the epoch's facts in order, none missing and none twice, up to its settlement.
func checkStream(rec *record, o *history.Observed, result *Result) {
	next, settled := rec.summary.GetFirstFact(), false
	for fact := range o.Facts() {
		result.Checked++
		if fact.GetSeq() != next {
			result.broken(rec.Number, "the stream gave fact %d where fact %d was due", fact.GetSeq(), next)
		}
		next, settled = fact.GetSeq()+1, fact.GetOutcome() == pb.Outcome_OUTCOME_SETTLED
	}
	if !settled {
		result.unproven("the stream of epoch %d does not end with its settlement", rec.Number)
		return
	}
	recorded := uint64(1)
	for _, h := range rec.claims {
		for _, k := range kinds {
			if k.of(h.GetClaim()) != nil {
				recorded++
			}
		}
	}
	if streamed := next - rec.summary.GetFirstFact(); streamed != recorded {
		result.broken(rec.Number, "the stream has %d facts, and the final record %d", streamed, recorded)
	}
}

// checkOneLog requires that a log index has one stamp, and that stamps rise with it.
func checkOneLog(_ *run, rec *record, result *Result) {
	var receipts []*history.Answer
	for _, b := range rec.Ballots {
		if b.Receipt.GetIndex() != 0 {
			receipts = append(receipts, b.Receipt)
		}
	}
	slices.SortFunc(receipts, func(a, b *history.Answer) int { return cmp.Compare(a.GetIndex(), b.GetIndex()) })
	result.Checked += len(receipts)
	for i := 1; i < len(receipts); i++ {
		a, b := receipts[i-1], receipts[i]
		if a.GetStamp() > b.GetStamp() || a.GetIndex() == b.GetIndex() && a.GetStamp() != b.GetStamp() {
			result.broken(rec.Number, "receipts put stamp %d at log index %d, and stamp %d at index %d",
				a.GetStamp(), a.GetIndex(), b.GetStamp(), b.GetIndex())
		}
	}
}

package promise_test

import (
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/promise"
	"kestrelgrid.example/assay/internal/lab/sim"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

var schedule = sync.OnceValues(func() (sim.Result, error) { return sim.Run(0, nil) })

// newLoggedPatient returns the history of a simulated run, which has whole calls, logs, proofs and the right outputs.
func newLoggedPatient(t *testing.T) patient { return patientOf(t, schedule) }

func patientOf(t *testing.T, schedule func() (sim.Result, error)) patient {
	result, err := schedule()
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := result.History.Save(dir); err != nil {
		t.Fatal(err)
	}
	h, err := history.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	// The last epoch is the one that is sure to have its proofs.
	last := h.Epochs[len(h.Epochs)-1]
	summary, hosts := last.Settled()
	return patient{h, last, last.Observers[0], summary, hosts}
}

// honest returns the record of host-0, which claims and votes promptly.
func (p patient) honest() *pb.HostRecord {
	return p.hosts[slices.IndexFunc(p.hosts, func(h *pb.HostRecord) bool { return h.GetName() == "host-0" })]
}

func (p patient) rightOutputs() []byte {
	i := slices.IndexFunc(p.RightOutputs, func(r *history.RightOutputs) bool { return slices.Equal(r.GetClaimant(), p.honest().GetKey()) })
	return p.RightOutputs[i].GetOutputs()
}

// dropFromLog empties the chosen commands.
func (p patient) dropFromLog(chosen func(*pb.Command) bool) {
	for _, command := range p.Log().Commands() {
		if chosen(command) {
			command.Kind = nil
		}
	}
}

func isBallot(c *pb.Command) bool { return c.GetBallot() != nil }
func isRuling(c *pb.Command) bool { return c.GetRuling() != nil }

func (p patient) loggedReceipt() *history.Answer {
	return p.Ballots[slices.IndexFunc(p.Ballots, func(b *history.Ballot) bool { return b.Receipt.GetIndex() != 0 })].Receipt
}

// call adds one that begins after all others have ended. Without a response it is refused.
func (p patient) call(request, response proto.Message) *history.Event {
	e := &history.Event{AtUs: p.Calls[len(p.Calls)-1].EndUs() + 10, TookUs: 1, Keeper: 1}
	if response == nil {
		e.Refusal = pb.Reason_REASON_NOT_FOUND
	}
	p.Calls = append(p.Calls, history.Exchange{Event: e, Request: request, Response: response})
	return e
}

func TestAKeptHistoryOfTheSimulationIsJudgedAgainAndPasses(t *testing.T) {
	testmode.Full(t)
	for _, result := range promise.Check(newLoggedPatient(t).History) {
		if result.Violations > 0 || result.Checked == 0 {
			t.Errorf("%s checked %d and found %q", result.Promise, result.Checked, result.Details)
		}
	}
}

func TestTheLogIsCountedAgain(t *testing.T) {
	testmode.Full(t)
	expectOf(t, newLoggedPatient, "P1", []ailment{
		{"a seat that is not the checkpoint's", "in the checkpoints", func(p patient) { p.Log().Before.Accounts[0].Weight++ }},
		{"a next weight that is not stored", "in the checkpoints", func(p patient) { p.Log().After.Accounts[0].Weight++ }},
	})
	expectOf(t, newLoggedPatient, "P2", []ailment{
		{"votes that were never logged", "and the log gives 0", func(p patient) { p.dropFromLog(isBallot) }},
		{"a wrong fate", "was told the fates", func(p patient) { p.loggedReceipt().Fates[0] = byte(pb.Fate_FATE_DAMAGED_BRIEF) }},
	})
	expectOf(t, newLoggedPatient, "P3", []ailment{
		{"cover by rulings that were not logged yet", "every sample covered", func(p patient) { p.dropFromLog(isRuling) }},
	})
	expectOf(t, newLoggedPatient, "P5", []ailment{
		{"a receipt for another entry", "the log has its ballot in", func(p patient) { p.loggedReceipt().Index++ }},
		{"a vote counted in no entry", "outside the log", func(p patient) {
			r := p.loggedReceipt()
			r.Index, r.Fates[0] = 0, byte(pb.Fate_FATE_COUNTED)
		}},
		{"an opening that was never logged", "is not in the log", func(p patient) {
			p.dropFromLog(func(c *pb.Command) bool { return c.GetOpening() != nil })
		}},
		{"a damaged proof", "lacks the proof", func(p patient) { p.Proofs()[0][0]++ }},
		{"a proof of another root", "does not lead to", func(p patient) { p.honest().Claim.Root[0]++ }},
		{"another proof than was sent", "the log names another", func(p patient) { p.Openings[0].GetOpened().ProofDigest[0]++ }},
		{"no log", "was not read back", func(p patient) {
			for _, e := range p.Readbacks {
				e.GetReadback().LogDigests = nil
			}
		}},
	})
	expectOf(t, newLoggedPatient, "P8", []ailment{
		{"false on nobody's word", "against its rulings", func(p patient) { p.dropFromLog(isRuling) }},
		{"accepted with wrong outputs", "host-0, opened at", func(p patient) { clear(p.rightOutputs()) }},
		{"wrong outputs are ruled clean", "ruled wrongly", func(p patient) { clear(p.rightOutputs()) }},
		{"wrong outputs are voted for", "signed a wrong tag", func(p patient) { clear(p.rightOutputs()) }},
		{"wrong outputs cost no bond", "keeps its bond", func(p patient) { clear(p.rightOutputs()) }},
		{"a note that one keeper held", "nor a note that two keepers held", func(p patient) {
			p.dropFromLog(func(c *pb.Command) bool { return c.GetNotes().GetKeeper() > 1 })
		}},
		{"a fee too low", "was charged a fee", func(p patient) { p.honest().Payout.Fee-- }},
		{"a reward off by one", "was paid", func(p patient) { p.honest().Payout.Reward++ }},
	})
	expectOf(t, newLoggedPatient, "fairness", []ailment{
		{"a lost place", "lost its claim", func(p patient) { p.honest().Claim.Verdict = nil }},
		{"lost pay", "was paid for", func(p patient) { p.honest().Payout.SlotsOwed++ }},
	})
}

func TestWholeCallsAreJudged(t *testing.T) {
	testmode.Full(t)
	readEpoch := func(p patient, phase pb.Phase) {
		p.call(new(pb.GetEpochRequest), &pb.GetEpochResponse{Epoch: &pb.Epoch{Number: p.Number, Phase: phase}})
	}
	expectOf(t, newLoggedPatient, "P4", []ailment{
		{"a fact at another cursor", "streamed fact", func(p patient) { p.call(&pb.StreamFactsRequest{Cursor: 1 << 20}, p.Log().Facts[0]) }},
		{"a fact that changes", "has changed or gone", func(p patient) { p.Log().Facts[0].Stamp++ }},
		{"a fact that no claim has", "not in its claim's record", func(p patient) { p.Log().Facts[0].Stamp++ }},
		{"a stale phase", "went back to", func(p patient) { readEpoch(p, pb.Phase_PHASE_SEALED); readEpoch(p, pb.Phase_PHASE_WORK) }},
	})
	expectOf(t, newLoggedPatient, "P6", []ailment{{"a committee in the work phase", "had committees", func(p patient) {
		p.call(&pb.GetCommitteeRequest{Epoch: p.Number}, new(pb.GetCommitteeResponse))
		readEpoch(p, pb.Phase_PHASE_WORK)
	}}})
	expectOf(t, newLoggedPatient, "P7", []ailment{
		{"an answer without a quorum", "without a quorum", func(p patient) {
			at := p.call(new(pb.PostClaimRequest), new(pb.PostClaimResponse)).GetAtUs()
			p.Faults = append(p.Faults, &history.Event{AtUs: at - 1, TookUs: 5, Kind: &history.Event_Fault{Fault: &history.Fault{NoQuorum: true}}})
		}},
		{"another log", "different logs", func(p patient) {
			other := proto.CloneOf(last(p.Readbacks))
			other.GetReadback().LogDigests[0][0]++
			p.Readbacks = append(p.Readbacks, other)
		}},
		{"what the rig saw", "two logs", func(p patient) { p.Breaches = []*history.Event{history.NewBreach(0, "P7", "two logs")} }},
	})
	expectOf(t, newLoggedPatient, "progress", []ailment{
		{"a promise with no checker", "a stall", func(p patient) { p.Breaches = []*history.Event{history.NewBreach(0, "progress", "a stall")} }},
	})
	expectOf(t, newLoggedPatient, "P8", []ailment{
		{"scattered outputs", "revealed 3 outputs", func(p patient) {
			right := (*vote.Outputs)(p.rightOutputs())
			p.call(new(pb.GetBriefsRequest), &pb.GetBriefsResponse{Briefs: slices.Concat(right.At(90), right.At(7), right.At(41))})
		}},
		{"a finding on a true claim", "was served", func(p patient) {
			finding := &pb.Finding{Claim: p.honest().GetClaim().GetIndex()}
			p.call(&pb.GetBriefsRequest{Epoch: p.Number}, &pb.GetBriefsResponse{Findings: []*pb.Finding{finding}})
		}},
		{"an early export", "exported while it was open", func(p patient) {
			p.call(&pb.ExportRequest{Epoch: p.Number}, new(pb.ExportResponse))
			readEpoch(p, pb.Phase_PHASE_ESCALATION)
		}},
	})
}

package promise_test

import (
	"cmp"
	"testing"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/history/historytest"
	"kestrelgrid.example/assay/internal/lab/promise"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const faulty = 3

// withFaultyKeeper is a sound history in which the last keeper forged a batch, both others name it, and a host was paid.
func withFaultyKeeper(t *testing.T) patient {
	p := newPatient(t)
	p.Faults = append(p.Faults, &history.Event{Kind: &history.Event_Fault{Fault: &history.Fault{FaultyKeeper: faulty, LeavesEvidence: true}}})
	for keeper := range uint64(historytest.Keepers - 1) {
		p.Calls = append(p.Calls, history.Exchange{
			Event: &history.Event{Keeper: keeper + 1}, Request: new(pb.GetStatusRequest), Response: &pb.GetStatusResponse{SignedUnsoundBatch: []uint64{faulty}},
		})
	}
	for _, role := range p.Roles {
		role.Behaviour = cmp.Or(role.GetBehaviour(), "slow") // each has missed some votes
	}
	p.Payments = []*history.Paid{{Order: "week", Host: historytest.Key(2), Amount: 7}}
	p.Debits = []*history.Paid{{Order: "week", Host: historytest.Key(2), Amount: 7}}
	return p
}

func (p patient) status(keeper int) *pb.GetStatusResponse {
	return p.Calls[keeper-1].Response.(*pb.GetStatusResponse)
}

func TestP11CatchesHarmByOneKeeper(t *testing.T) {
	testmode.Full(t)
	expectOf(t, withFaultyKeeper, "P11", []ailment{
		{"an honest bond burns", "burnt", func(p patient) { p.hosts[2].Payout.Burnt = 1 }},
		{"a fake passes", "the fake claim", func(p patient) { p.Roles[2].Behaviour = "fake" }},
		{"a claim is left out", "lost its claim", func(p patient) { p.claim(2).Acceptance, p.claim(2).Verdict = nil, nil }},
		{"a vote is left out", "of its", func(p patient) { p.Roles[2].Behaviour = "" }},
		{"the bank pays too much", "the bank paid 8", func(p patient) { p.Payments[0].Amount++ }},
		{"the bank pays another", "the record debited 0", func(p patient) { p.Payments[0].Host = historytest.Key(4) }},
		{"the bank pays twice", "the bank paid 14", func(p patient) { p.Payments = append(p.Payments, p.Payments[0]) }},
		{"a debit is not paid", "the bank paid 0", func(p patient) { p.Payments = nil }},
		{"a sound keeper halts", "has halted", func(p patient) { p.Calls[0].Response = nil }},
		{"a sound keeper is accused", "accuses a sound keeper", func(p patient) { p.status(1).SignedTwoHistories = []uint64{2} }},
		{"the forger is not named", "only 1 keepers name", func(p patient) { p.status(2).SignedUnsoundBatch = nil }},
		{"a keeper is not asked", "too little was observed", func(p patient) { p.Calls = p.Calls[:1] }},
	})
}

func TestOnlyTheFaultyKeepersWordIsLeftOut(t *testing.T) {
	for liar, isBreach := range map[uint64]bool{faulty: false, 1: true} {
		for name, doctor := range map[string]func(patient){
			"a receipt": func(p patient) {
				b := p.resend()
				b.Receipt.Keeper, b.Receipt.Index = liar, b.Receipt.GetIndex()+1000
			},
			"an acknowledgement": func(p patient) {
				lost := history.NewBreach(0, "P5", "a claim is lost")
				lost.GetBreach().OnWordOf = []uint64{liar, 2}
				p.Breaches = append(p.Breaches, lost)
			},
			"a settled epoch": func(p patient) {
				p.Readbacks = append(p.Readbacks, &history.Event{Keeper: liar, Kind: &history.Event_Readback{Readback: &history.Readback{Summary: &pb.Epoch{Number: 1}}}})
			},
		} {
			p := withFaultyKeeper(t)
			doctor(p)
			var details []string
			for _, result := range promise.Check(p.History) {
				details = append(details, result.Details...)
			}
			if len(details) > 0 != isBreach {
				t.Errorf("%s that keeper %d made up gives %q", name, liar, details)
			}
		}
	}
}

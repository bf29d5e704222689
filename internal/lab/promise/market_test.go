package promise_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/history/historytest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// give has a keeper confirm an order as new.
func (p patient) give(o *pb.Order) { p.call(&pb.PostOrderRequest{Order: o}, new(pb.PostOrderResponse)) }

// carryOut also lists it on the record, and moves no funds.
func (p patient) carryOut(o *pb.Order) {
	p.give(o)
	after := p.Log().After
	after.Orders = append(after.Orders, &pb.PastOrder{Id: o.GetId(), Epoch: p.Number})
}

func (p patient) readTills(source, counter uint64) {
	p.call(&pb.GetAccountsRequest{Hosts: []string{history.Source, history.Counter}},
		&pb.GetAccountsResponse{Accounts: []*pb.Account{{Balance: source}, {Balance: counter}}})
}

func TestOrdersAndFundsAreJudged(t *testing.T) {
	testmode.Full(t)
	step := &pb.Order{Id: history.Till + "1"}
	expectOf(t, newLoggedPatient, "orders", []ailment{
		{"confirmed and lost", "listed 0 times", func(p patient) { p.give(step) }},
		{"new twice", "new 2 times", func(p patient) { p.carryOut(step); p.give(step) }},
		{"an overdraft", "should happen 0 times", func(p patient) {
			p.carryOut(&pb.Order{Id: "x", Transfers: []*pb.Transfer{{Debit: history.TillFunds + 1}}})
		}},
		{"a stale balance", "showed 0 orders", func(p patient) { p.carryOut(step); p.readTills(history.TillFunds, 0) }},
		{"half an order", "part of an order", func(p patient) { p.carryOut(step); p.readTills(history.TillFunds, 1) }},
	})
	expectOf(t, newLoggedPatient, "payouts", []ailment{
		{"a short row is not named", "to leave out rows []", func(p patient) {
			p.carryOut(&pb.Order{Id: "x", SkipShort: true, Transfers: []*pb.Transfer{{Debit: history.TillFunds + 1}}})
		}},
		{"a market with none", "did not test it", func(p patient) { p.Terms.Market = true }},
	})
	expectOf(t, newLoggedPatient, "funds", []ailment{
		{"a credit that does not arrive", "host-0, with any machines that it owns, holds -5", func(p patient) {
			p.carryOut(&pb.Order{Id: "x", Transfers: []*pb.Transfer{{Host: p.honest().GetKey(), Credit: 5}}})
		}},
		{"wrong totals", "the totals come to", func(p patient) { p.Log().After.Totals.Fees++ }},
		{"a market with no statements", "come to 0", func(p patient) { p.Terms.Market = true }},
	})
}

func TestKeysOwnersAndModulesAreJudged(t *testing.T) {
	testmode.Full(t)
	replace := &pb.PostOrderRequest{OwnerOrder: &pb.OwnerOrder{Nonce: 1, Machine: historytest.Key(1), NewSigner: historytest.Key(2)}}
	expectOf(t, newLoggedPatient, "keys", []ailment{
		{"a thief's order", "should happen 0 times", func(p patient) { p.carryOut(&pb.Order{Id: history.Stolen + "1"}) }},
		{"a replaced key's new order", "was replaced", func(p patient) {
			p.call(&pb.Succession{Key: historytest.Key(2)}, new(pb.Succession))
			p.carryOut(&pb.Order{Id: "x"})
		}},
		{"a replaced key's new order, called a repeat", "was replaced", func(p patient) {
			p.call(&pb.Succession{Key: historytest.Key(2)}, new(pb.Succession))
			p.call(&pb.PostOrderRequest{Order: &pb.Order{Id: "x"}}, &pb.PostOrderResponse{Repeated: true})
		}},
		{"a replaced key's claim", "was replaced", func(p patient) {
			p.call(replace, new(pb.PostOrderResponse))
			p.call(&pb.PostClaimRequest{Claim: &pb.Claim{Host: historytest.Key(1)}}, new(pb.PostClaimResponse))
		}},
	})
	expectOf(t, newLoggedPatient, "owners", []ailment{
		{"new twice", "new 2 times", func(p patient) {
			p.Terms.Market = true
			p.call(replace, new(pb.PostOrderResponse))
			p.call(replace, new(pb.PostOrderResponse))
		}},
		{"no sweep", "was not swept", func(p patient) { p.Terms.Market, p.Log().After.Accounts[0].Owner = true, historytest.Key(1) }},
	})
	expectOf(t, newLoggedPatient, "modules", []ailment{
		{"forgotten", "does not end with", func(p patient) { p.carryOut(&pb.Order{Id: "x", Params: p.summary.GetParams(), Module: []byte{1}}) }},
		{"forgotten for a while", "other settings than were last ordered", func(p patient) {
			p.carryOut(&pb.Order{Id: "x", Params: p.summary.GetParams()})
			p.call(new(pb.GetSettingsRequest), new(pb.GetSettingsResponse))
		}},
		{"not run", "did not run on", func(p patient) { p.Log().Before.Module = []byte{1} }},
		{"a failed sample passes", "has a failed sample", func(p patient) {
			p.Log().Before.Module = []byte{1}
			clear(p.rightOutputs())
		}},
	})
}

func TestP4CatchesStaleAnswers(t *testing.T) {
	lines := []*pb.Line{{Epoch: 1}, {Epoch: 1, Index: 1}, {Epoch: 1, Index: 2}}
	read := func(p patient, whole bool, lines ...*pb.Line) {
		kind := &history.Event_StatementRead{StatementRead: &history.StatementRead{Host: historytest.Key(2), Lines: lines, Whole: whole}}
		p.StatementReads = append(p.StatementReads, &history.Event{AtUs: int64(len(p.StatementReads) + 1), Kind: kind})
	}
	expect(t, "P4", []ailment{
		{"a page that lacks a line that was seen", "left a line out", func(p patient) { read(p, false, lines[1]); read(p, false, lines[0]) }},
		{"a page that skips a line", "left a line out", func(p patient) { read(p, false, lines[2], lines[0]); read(p, true, lines...) }},
		{"no verdict, after a later one was seen", "withheld fact 1", func(p patient) {
			p.Streamed = p.Streamed[2:]
			last(p.VerdictReads).GetVerdictRead().Verdict = nil
		}},
	})
}

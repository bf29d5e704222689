package ledger_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

// settleScores plays an epoch in which each host claims its score, unless that is 0, and all vote.
func settleScores(t *testing.T, n *ledgertest.Net, scores ...uint64) ledger.Record {
	t.Helper()
	var claimants []*ledgertest.Host
	for i, score := range scores {
		if score > 0 {
			claimants = append(claimants, n.Hosts[i])
			accept(t, n.Hosts[i].Claim(score, score))
		}
	}
	n.Seal()
	for _, h := range claimants {
		accept(t, h.Open())
	}
	n.RuleOn(vote.Spot())
	n.Vote(n.Hosts, first, n.Honest)
	return n.Settle()
}

func orderChange(t *testing.T, n *ledgertest.Net, id string, edit func(*pb.Params)) {
	t.Helper()
	params := proto.CloneOf(n.Open().Summary().GetParams())
	edit(params)
	accept(t, n.Order(&pb.Order{Id: id, Params: params, AtOnce: true}))
	n.Sign()
}

func TestAPoolsRateFallsByItselfAndRisesOnlyByAnOrder(t *testing.T) {
	const pool = 30_000
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000, 1000}, Tune: func(p *pb.Params) { p.RewardPool = pool }})
	for _, step := range []struct {
		name          string
		order         func(*pb.Params)
		other, earned uint64
	}{
		{name: "under the pool", other: 1000, earned: 10_000},
		{name: "a faster rival", other: 6000, earned: 4285},
		{name: "the rival is kept out", earned: 4285},
		{name: "another setting", order: func(p *pb.Params) { p.Fee++ }, other: 1000, earned: 4285},
		{name: "a larger pool", order: func(p *pb.Params) { p.RewardPool *= 2 }, other: 1000, earned: 8571},
		{name: "a reset", order: func(p *pb.Params) { p.RewardPool, p.PoolResets = pool, 1 }, other: 3000, earned: 7500},
		{name: "after the reset", other: 1000, earned: 7500},
		{name: "other units", order: func(p *pb.Params) { p.Cost = 2 }, other: 1000, earned: 10_000},
		{name: "no pool", order: func(p *pb.Params) { p.RewardPool = 0 }, other: 9000, earned: 10_000},
	} {
		if step.order != nil {
			orderChange(t, n, step.name, step.order)
		}
		e := settleScores(t, n, 1000, step.other)
		equal(t, step.name, n.Hosts[0].In(e).GetPayout().GetEarned(), step.earned)
		paid := e.After().GetTotals().GetRewarded() - e.Before().GetTotals().GetRewarded()
		if limit := e.Summary().GetParams().GetRewardPool(); limit > 0 && paid > limit {
			t.Fatalf("%s: paid %d from a pool of %d", step.name, paid, limit)
		}
	}
}

func TestFalseAndUnopenedClaimsDoNotLowerAPoolsRate(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000, 0, 0}, Tune: func(p *pb.Params) { p.RewardPool = 10_000 }})
	accept(t, n.Hosts[0].Claim(1000, 1000))
	accept(t, n.Hosts[1].Claim(50_000, 0))
	accept(t, n.Hosts[2].Claim(50_000, 50_000))
	n.Seal()
	accept(t, n.Hosts[0].Open())
	accept(t, n.Hosts[1].Open())
	equal(t, "earned", n.Hosts[0].In(n.Settle()).GetPayout().GetEarned(), 10_000)
}

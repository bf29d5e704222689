package ledger_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

// full is the reward of one epoch's score.
const full = score * 10

// market plays whole epochs, in which hosts do their work or stay away.
type market struct {
	*ledgertest.Net
	t *testing.T
}

// newMarket returns a network in epoch 1, with hosts of equal weight and then one newcomer.
func newMarket(t *testing.T, hosts int, weight uint64) *market {
	t.Helper()
	return &market{ledgertest.New(t, ledgertest.Config{Weights: append(slices.Repeat([]uint64{weight}, hosts), 0)}), t}
}

// steadyMarket returns a network in epoch 2, whose weights are its hosts' scores.
func steadyMarket(t *testing.T, hosts int) *market {
	t.Helper()
	m := newMarket(t, hosts, 1)
	m.play(m.founders())
	return m
}

func (m *market) founders() []*ledgertest.Host { return m.Hosts[:len(m.Hosts)-1] }

func (m *market) newcomer() *ledgertest.Host { return m.Hosts[len(m.Hosts)-1] }

// play settles an epoch in which the claimants claim, open and vote, and the others only vote.
func (m *market) play(claimants []*ledgertest.Host, others ...*ledgertest.Host) ledger.Record {
	m.t.Helper()
	playHonestly(m.t, m.Net, claimants)
	m.Vote(slices.Concat(claimants, others), first, m.Honest)
	return m.Settle()
}

// change orders new settings for the next epoch.
func (m *market) change(id string, atOnce bool, tune func(*pb.Params)) {
	m.t.Helper()
	params := ledgertest.Params()
	tune(params)
	accept(m.t, m.Order(&pb.Order{Id: id, Params: params, AtOnce: atOnce}))
}

// share returns some hosts' part of the open epoch's table.
func (m *market) share(hosts ...*ledgertest.Host) float64 {
	var weight uint64
	for _, h := range hosts {
		weight += m.Open().Account(h.Name).GetWeight()
	}
	return float64(weight) / float64(m.Open().Table().Total())
}

func wantTable(t *testing.T, e ledger.Record, rule pb.TableRule) {
	t.Helper()
	equal(t, "table rule", e.Summary().GetTableRule(), rule)
}

// playScores settles an epoch in which some hosts claim the given scores and open, and all vote.
func (m *market) playScores(scores map[*ledgertest.Host]uint64) ledger.Record {
	m.t.Helper()
	for h, claimed := range scores {
		accept(m.t, h.Claim(claimed, claimed))
	}
	m.Seal()
	for h := range scores {
		accept(m.t, h.Open())
	}
	m.RuleOn(vote.Spot())
	m.Vote(m.Hosts, first, m.Honest)
	return m.Settle()
}

func (m *market) weight(h *ledgertest.Host) uint64 { return m.Open().Account(h.Name).GetWeight() }

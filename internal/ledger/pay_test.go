package ledger_test

import (
	"math"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

func TestAFifthOfThePayFollowsTheSlotsDone(t *testing.T) {
	m := steadyMarket(t, 3)
	diligent, half, idle := m.Hosts[0], m.Hosts[1], m.Hosts[2]
	before := m.Open().Account(diligent.Name)
	playHonestly(t, m.Net, m.founders())
	m.Vote(m.Hosts[:1], first, m.Honest)
	m.Vote(m.Hosts[1:2], first, func(b vote.Brief) (*vote.Outputs, bool) {
		if b.Claim == 0 {
			return guessed, true
		}
		return m.Honest(b)
	})
	e := m.Settle()

	after, params := m.Open().Account(diligent.Name), ledgertest.Params()
	equal(t, "gain", after.GetBalance()-before.GetBalance(), full-params.GetFee())
	equal(t, "bond", after.GetBond(), protocol.Bond(params, score))
	equal(t, "an abstainer's reward", idle.In(e).GetPayout().GetReward(), 4*full/5)
	p := half.In(e).GetPayout()
	if p.GetSlotsDone() == 0 || p.GetSlotsDone() >= p.GetSlotsOwed() || p.GetReward() != (4*full+full*p.GetSlotsDone()/p.GetSlotsOwed())/5 {
		t.Errorf("with part of its votes invalid: %v", p)
	}
	equal(t, "next total weight", m.Open().Table().Total(), 3*score)
}

func TestANewKeysPayAndWeightRiseByAFifthOfWhatIsLeft(t *testing.T) {
	m := steadyMarket(t, 2)
	for _, want := range [][2]uint64{{2048, 51}, {2150, 92}, {2232, 124}} {
		e := m.play(m.Hosts)
		p := m.newcomer().In(e).GetPayout()
		equal(t, "the newcomer's reward and next weight", [2]uint64{p.GetReward(), p.GetNextWeight()}, want)
		equal(t, "its bond", p.GetBond(), protocol.Bond(ledgertest.Params(), p.GetNextWeight()))
		equal(t, "a steady host's reward", m.Hosts[0].In(e).GetPayout().GetReward(), full)
	}
}

func TestAKeyThatOnlyVotesIsNotPaid(t *testing.T) {
	m := steadyMarket(t, 2)
	p := m.Hosts[1].In(m.play(m.Hosts[:1], m.Hosts[1])).GetPayout()
	if p.GetSlotsDone() == 0 || p.GetReward() != 0 || p.GetFee() != 0 || p.GetBurnt() != 0 {
		t.Errorf("its payout is {%v}", p)
	}
}

func TestAnUnopenedClaimLosesOnlyItsFeeOrATenthOfItsPay(t *testing.T) {
	usual := ledgertest.Params().GetFee()
	for claimed, fee := range map[uint64]uint64{score: max(usual, full/10), 100 * score: 10 * full} {
		tr := newTrial(t, ledgertest.Config{})
		accept(t, tr.claimant.Claim(claimed, 0))
		tr.Settle()
		tr.wantOffence(noOffence, tr.claimant)
		equal(t, "balance", tr.Open().Account(tr.claimant.Name).GetBalance(), ledgertest.Funds-fee)
	}
	tr := newTrial(t, ledgertest.Config{Tune: func(p *pb.Params) { p.Fee = full }}).seal(score)
	equal(t, "a usual fee that is higher", tr.claimant.In(tr.Settle()).GetPayout().GetFee(), full)
}

func TestAnOpenedClaimPaysTheUsualFeeWhateverItsScore(t *testing.T) {
	m := steadyMarket(t, 1)
	e := m.playScores(map[*ledgertest.Host]uint64{m.Hosts[0]: 100 * score})
	equal(t, "fee", m.Hosts[0].In(e).GetPayout().GetFee(), ledgertest.Params().GetFee())
}

func TestWhatEachOffenceBurns(t *testing.T) {
	m := steadyMarket(t, 3)
	cheat, colluder, honest := m.Hosts[0], m.Hosts[1], m.Hosts[2]
	params, held := ledgertest.Params(), m.Open().Account(cheat.Name)
	accept(t, cheat.Claim(2*score, 0))
	accept(t, m.newcomer().Claim(score, 0))
	accept(t, colluder.Claim(3*score, 3*score))
	accept(t, colluder.Leave()) // a goodbye escapes no punishment
	playHonestly(t, m.Net, m.Hosts[2:3])
	for _, h := range []*ledgertest.Host{cheat, colluder, m.newcomer()} {
		accept(t, h.Open())
	}
	m.Rule()
	m.Vote(m.Hosts[1:2], first, m.Colluding)
	m.Vote(m.Hosts[2:3], first, m.Honest)
	e := m.Settle()

	for h, want := range map[*ledgertest.Host]*pb.Payout{
		cheat: {Offence: pb.Offence_OFFENCE_BAD_CLAIM, Burnt: protocol.Bond(params, 2*score)},
		colluder: {
			Offence: pb.Offence_OFFENCE_BACKED_FALSE_CLAIM, OffenceClaim: cheat.In(e).GetClaim().GetIndex(),
			Burnt: protocol.Bond(params, 3*score) + protocol.Bond(params, score),
		},
	} {
		p := h.In(e).GetPayout()
		if p.GetOffence() != want.GetOffence() || p.GetOffenceClaim() != want.GetOffenceClaim() || p.GetBurnt() != want.GetBurnt() ||
			p.GetReward()|p.GetNextWeight()|p.GetBond() != 0 || p.GetBalance() != held.GetBalance()+held.GetBond()-p.GetBurnt()-params.GetFee() {
			t.Errorf("%s has payout {%v}", h.Name, p)
		}
	}
	equal(t, "the honest host's reward", honest.In(e).GetPayout().GetReward(), full)
	equal(t, "staying weight", e.Summary().GetStayingWeight(), score)
}

func TestTheCapIsOnWhatIsHeld(t *testing.T) {
	m := steadyMarket(t, 2)
	rich := m.newcomer().Public()
	var held uint64
	for _, h := range m.Hosts {
		held += m.Open().Account(h.Name).GetBalance() + m.Open().Account(h.Name).GetBond()
	}
	room := math.MaxInt64 - held
	wantRefusal(t, m.Order(&pb.Order{Id: "over", Transfers: []*pb.Transfer{{Host: rich, Credit: room + 1}}}), pb.Reason_REASON_LIMIT)
	inAndOut := &pb.Transfer{Host: rich, Credit: room, Debit: room}
	accept(t, m.Order(&pb.Order{Id: "thrice", Transfers: []*pb.Transfer{inAndOut, inAndOut, inAndOut}}))
	equal(t, "reward", m.Hosts[0].In(m.play(m.founders())).GetPayout().GetReward(), full)

	fee := ledgertest.Params().GetFee()
	accept(t, m.Order(&pb.Order{Id: "fill", Transfers: []*pb.Transfer{{Host: rich, Credit: room - 2*(full-fee)}}}))
	equal(t, "reward with no room but its fee", m.Hosts[0].In(m.play(m.founders())).GetPayout().GetReward(), fee)
}

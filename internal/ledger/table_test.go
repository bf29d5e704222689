package ledger_test

import (
	"math"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	byScores = pb.TableRule_TABLE_RULE_SCORES
	byBlend  = pb.TableRule_TABLE_RULE_BLEND
	byShares = pb.TableRule_TABLE_RULE_BLEND_SHARES
)

func TestShuttingOutAllButOnePercentBurnsNothingAndWinsUnderTwo(t *testing.T) {
	const hosts = 100
	starts := map[string]func(*testing.T) *market{
		"a steady epoch":        func(t *testing.T) *market { return steadyMarket(t, hosts) },
		"epoch 1, tiny weights": func(t *testing.T) *market { return newMarket(t, hosts, 1) },
		"epoch 1, huge weights": func(t *testing.T) *market { return newMarket(t, hosts, math.MaxInt64/hosts) },
		"a change of cost": func(t *testing.T) *market {
			m := steadyMarket(t, hosts)
			m.change("cost", false, func(p *pb.Params) { p.Cost = 2 })
			m.play(m.founders())
			return m
		},
	}
	for name, start := range starts {
		for from, mayClaim := range map[string]bool{"claiming": false, "opening": true} {
			t.Run(name+", from "+from, func(t *testing.T) {
				m := start(t)
				if name == "epoch 1, huge weights" { // their bonds took all their funds
					for _, h := range m.founders() {
						accept(t, m.Order(&pb.Order{Id: h.Name, Transfers: []*pb.Transfer{{Host: h.Public(), Credit: 1 << 20}}}))
					}
				}
				through, shutOut := []*ledgertest.Host{m.Hosts[0], m.newcomer()}, m.founders()[1:]
				for _, h := range shutOut {
					if mayClaim {
						accept(t, h.Claim(score, score))
					}
				}
				e := m.play(through)
				equal(t, "burnt", e.After().GetTotals().GetBurnt(), 0)
				equal(t, "carried epochs, which raise the alert", m.Open().Summary().GetCarriedEpochs(), 1)
				if share := m.share(through...); share >= 0.02 {
					t.Errorf("those who got through hold %.4f of the next table", share)
				}
				wantTable(t, m.play(m.founders()), byScores)
				equal(t, "carried epochs once all are back", m.Open().Summary().GetCarriedEpochs(), 0)
			})
		}
	}
}

func TestScoresBecomeWeightsFromNineTenthsBacked(t *testing.T) {
	for lastScore, want := range map[uint64]pb.TableRule{2 * score: byScores, 2*score - 1: byBlend} {
		m := newMarket(t, 10, 1)
		claimAll := func(hosts []*ledgertest.Host, last uint64) {
			for _, h := range hosts[1:] {
				accept(t, h.Claim(2*score, 2*score))
			}
			accept(t, hosts[0].Claim(last, last))
			m.Seal()
			for _, h := range hosts {
				accept(t, h.Open())
			}
		}
		claimAll(m.founders(), 2*score)
		m.Settle()
		claimAll(m.founders()[:9], lastScore)
		wantTable(t, m.Settle(), want)
	}
}

func TestABlendMovesEveryKeyAFifthAndKeepsItsBond(t *testing.T) {
	m := steadyMarket(t, 2)
	stays, absent, newcomer := m.Hosts[0], m.Hosts[1], m.newcomer()
	wantTable(t, m.play([]*ledgertest.Host{stays, newcomer}), byBlend)
	for h, weight := range map[*ledgertest.Host]uint64{stays: score, absent: 4 * score / 5, newcomer: score / 5} {
		account := m.Account(h.Name)
		equal(t, h.Name+"'s weight", account.GetWeight(), weight)
		equal(t, h.Name+"'s bond", account.GetBond(), protocol.Bond(ledgertest.Params(), score))
	}
}

func TestThoseWhoLoseABondAreLeftOutOfTheTestForAbsence(t *testing.T) {
	m := steadyMarket(t, 4)
	honest, cheat := m.Hosts[:3], m.Hosts[3]
	accept(t, cheat.Claim(score, 0))
	playHonestly(t, m.Net, honest)
	accept(t, cheat.Open())
	wantTable(t, m.Settle(), byScores)
	equal(t, "the cheat's weight", m.Account(cheat.Name).GetWeight(), 0)
}

func TestWeightsInOtherUnitsStaySoUntilScoresReplaceThem(t *testing.T) {
	m := newMarket(t, 100, 1)
	through := m.Hosts[:1]
	wantTable(t, m.play(through), byShares)
	// A huge score in the second epoch must not be blended with weights that were never scores.
	accept(t, through[0].Claim(1000*score, 1000*score))
	m.Seal()
	accept(t, through[0].Open())
	wantTable(t, m.Settle(), byShares)
	if share := m.share(through...); share >= 0.02 {
		t.Errorf("after two epochs it holds %.4f", share)
	}
}

func TestBlendedSharesAreNotTakenForScoresWhenTheOldSettingsComeBack(t *testing.T) {
	m := steadyMarket(t, 2)
	m.change("cost", false, func(p *pb.Params) { p.Cost = 2 })
	m.play(m.founders())
	m.change("back", false, func(*pb.Params) {})
	wantTable(t, m.play(m.Hosts[:1]), byShares)
	wantTable(t, m.play(m.founders()), byScores)
}

func TestNewcomersTakeOverATableWhoseHostsNeverCome(t *testing.T) {
	m := newMarket(t, 1, 1)
	for epochs := 1; m.play(m.Hosts[1:]).Summary().GetTableRule() != byScores; epochs++ {
		if epochs == 50 {
			t.Fatalf("after %d epochs the newcomer holds %.3f", epochs, m.share(m.newcomer()))
		}
	}
	equal(t, "the newcomer's share", m.share(m.newcomer()), 1)
}

func TestALengthenedWorkPhaseIsPaidInFullAndAddsNoWeight(t *testing.T) {
	m := steadyMarket(t, 2)
	m.RunTo(m.Open().Summary().GetSealAt() - 1000)
	m.Now += 6000
	const longer = score*4/3 + 1
	for _, h := range m.founders() {
		accept(t, h.Claim(longer, longer))
	}
	m.Seal()
	for _, h := range m.founders() {
		accept(t, h.Open())
	}
	m.Vote(m.founders(), first, valid)
	p := m.Hosts[0].In(m.Settle()).GetPayout()
	equal(t, "next weight after 80 s of work in place of 60", p.GetNextWeight(), score)
	equal(t, "reward and unpaid", p.GetReward()+p.GetUnpaid(), longer*10)
	wantTable(t, m.play(m.founders()), byScores)
}

func TestAGoodbyeFreesTheBondsAndIsNoAbsence(t *testing.T) {
	m := steadyMarket(t, 2)
	leaver := m.Hosts[1]
	equal(t, "a goodbye changes something", leaver.Leave().Changes, true)
	equal(t, "a second one does", leaver.Leave().Changes, false)
	equal(t, "a stranger's does", m.NewHost("stranger").Leave().Changes, false)
	equal(t, "leaving", m.Standing(leaver.Public()).GetLeaving(), true)
	old := &pb.Command{Kind: &pb.Command_Goodbye{Goodbye: m.Hosts[0].Goodbye(&pb.Goodbye{Epoch: 1})}}
	wantRefusal(t, m.Post(old), pb.Reason_REASON_TOO_LATE)
	forged := &pb.Goodbye{Epoch: 2, Host: m.Hosts[0].Public(), Signature: old.GetGoodbye().GetSignature()}
	wantRefusal(t, m.Post(&pb.Command{Kind: &pb.Command_Goodbye{Goodbye: forged}}), pb.Reason_REASON_BAD_SIGNATURE)

	e := m.play(m.founders())
	wantTable(t, e, byScores)
	p := leaver.In(e).GetPayout()
	if !p.GetLeft() || p.GetNextWeight() != 0 || p.GetBond() != 0 || p.GetBurnt() != 0 || p.GetReward() != full {
		t.Errorf("the leaver's payout is {%v}", p)
	}
}

func TestAGoodbyeEscapesNoPunishment(t *testing.T) {
	tr := openTrial(t, score)
	accuser := tr.validators[0]
	accept(t, accuser.Leave())
	tr.Vote(tr.validators[:1], first, invalid)
	tr.Settle()
	tr.wantOffence(pb.Offence_OFFENCE_FALSE_ACCUSATION, accuser)
}

func TestTheTableSurvivesEveryValidatorLeaving(t *testing.T) {
	m := steadyMarket(t, 2)
	for _, h := range m.founders() {
		accept(t, h.Leave())
	}
	wantTable(t, m.play(m.founders()), pb.TableRule_TABLE_RULE_STANDS)
	equal(t, "validators", m.Open().Table().Len(), 2)
	equal(t, "bond", m.Account(m.Hosts[0].Name).GetBond(), 0)
}

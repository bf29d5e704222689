package ledger_test

import (
	"math"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

const (
	byBlend  = pb.TableRule_TABLE_RULE_BLEND
	byShares = pb.TableRule_TABLE_RULE_BLEND_SHARES
	stands   = pb.TableRule_TABLE_RULE_STANDS
)

// changed returns a network in the first epoch under new settings, whose weights are scores under the old.
func changed(t *testing.T, hosts int, tune func(*pb.Params)) *market {
	t.Helper()
	m := newMarket(t, hosts, 1)
	m.change("change", false, tune)
	m.play(m.founders())
	return m
}

func otherPuzzle(p *pb.Params) { p.Puzzle = puzzle.KindArgon2id }

func TestShuttingOutAllButOnePercentBurnsNothingAndWinsUnderTwo(t *testing.T) {
	testmode.Full(t)
	const hosts = 100
	starts := map[string]func(*testing.T) *market{
		"a steady epoch":        func(t *testing.T) *market { return steadyMarket(t, hosts) },
		"epoch 1, tiny weights": func(t *testing.T) *market { return newMarket(t, hosts, 1) },
		"epoch 1, huge weights": func(t *testing.T) *market { return newMarket(t, hosts, math.MaxInt64/hosts) },
		"a change of puzzle":    func(t *testing.T) *market { return changed(t, hosts, otherPuzzle) },
		"a change of cost": func(t *testing.T) *market {
			return changed(t, hosts, func(p *pb.Params) { p.Cost = 2 })
		},
		"a change of cost and work phase": func(t *testing.T) *market {
			return changed(t, hosts, func(p *pb.Params) { p.Cost, p.WorkMs = 2, 2*window })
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
						accept(t, h.Claim(score, 0))
					}
				}
				e := m.play(through)
				equal(t, "burnt", e.After().GetTotals().GetBurnt(), 0)
				if s := e.Summary(); 10*s.GetBackedWeight() > s.GetStayingWeight() {
					t.Errorf("the figures that raise the alert hide the flood: {%v}", s)
				}
				if share := m.share(through...); share >= 0.02 {
					t.Errorf("those who got through hold %.4f of the next table", share)
				}
			})
		}
	}
}

func TestEveryKeyMovesAFifthAndItsBondCoversItsWeight(t *testing.T) {
	m := steadyMarket(t, 4)
	steady, absent, raiser, lowerer := m.Hosts[0], m.Hosts[1], m.Hosts[2], m.Hosts[3]
	e := m.playScores(map[*ledgertest.Host]uint64{steady: score, raiser: 6 * score, lowerer: 6 * score, m.newcomer(): score})
	wantTable(t, e, byBlend)
	s := e.Summary()
	equal(t, "staying, backed and pace", [3]uint64{s.GetStayingWeight(), s.GetBackedWeight(), s.GetTotalPace()}, [3]uint64{4 * score, 3 * score, 14 * score})
	wantWeights := func(weights map[*ledgertest.Host]uint64) {
		for h, weight := range weights {
			equal(t, h.Name+"'s weight", m.weight(h), weight)
			equal(t, h.Name+"'s bond", m.Open().Account(h.Name).GetBond(), protocol.Bond(ledgertest.Params(), weight))
		}
	}
	wantWeights(map[*ledgertest.Host]uint64{steady: score, absent: 4 * score / 5, raiser: 2 * score, m.newcomer(): score / 5})
	m.playScores(map[*ledgertest.Host]uint64{lowerer: score})
	wantWeights(map[*ledgertest.Host]uint64{lowerer: 9 * score / 5})
}

func TestAnAbsentKeyFadesToTheFloorAndGetsItsWholeBondBack(t *testing.T) {
	m := steadyMarket(t, 2)
	absent := m.Hosts[1]
	before, last := m.Open().Account(absent.Name), uint64(score)
	for epochs := 1; m.weight(absent) > 0; epochs++ {
		last = m.weight(absent)
		equal(t, "known", m.Open().Known(absent.Public()), epochs <= 4)
		m.play(m.Hosts[:1])
	}
	if floor := uint64(score / 16); last < floor || 4*last/5 >= floor {
		t.Errorf("its last weight was %d", last)
	}
	equal(t, "balance", m.Open().Account(absent.Name).GetBalance(), before.GetBalance()+before.GetBond())
}

func TestAChangeOfCostOrWorkPhaseRescalesWeights(t *testing.T) {
	for want, tune := range map[uint64]func(*pb.Params){
		score / 4:     func(p *pb.Params) { p.Cost = 4 },
		score * 3:     func(p *pb.Params) { p.WorkMs *= 3 },
		score * 3 / 2: func(p *pb.Params) { p.Cost, p.WorkMs = 2, 3*window },
		score:         func(p *pb.Params) { p.RewardPerUnit++ },
	} {
		m := changed(t, 2, tune)
		e := m.play(m.Hosts[:1])
		wantTable(t, e, byBlend)
		equal(t, "weight in the new units", m.Hosts[1].In(e).GetPayout().GetWeight(), want)
		equal(t, "next weight", m.weight(m.Hosts[0]), (4*want+score)/5)
		equal(t, "weight, which is converted once", m.Hosts[1].In(m.play(m.Hosts[:1])).GetPayout().GetWeight(), 4*want/5)
	}
}

func TestWeightsInUnknownUnitsStandUntilAScoreAndAreScaledOnce(t *testing.T) {
	for name, m := range map[string]*market{"genesis": newMarket(t, 2, 7), "another puzzle": changed(t, 2, otherPuzzle)} {
		before := m.weight(m.Hosts[0])
		wantTable(t, m.Settle(), stands)
		equal(t, name+": weight that stands", m.weight(m.Hosts[0]), before)
		wantTable(t, m.playScores(map[*ledgertest.Host]uint64{m.Hosts[0]: 5 * score}), byShares)
		equal(t, name+": weights", [2]uint64{m.weight(m.Hosts[0]), m.weight(m.Hosts[1])}, [2]uint64{5 * score, 4 * score})
		wantTable(t, m.playScores(map[*ledgertest.Host]uint64{m.Hosts[0]: 10 * score}), byBlend)
		equal(t, name+": weight after that", m.weight(m.Hosts[0]), 6*score)
	}
}

func TestNewcomersTakeOverATableWhoseHostsNeverCome(t *testing.T) {
	m := newMarket(t, 1, 1)
	for epochs := 1; m.share(m.newcomer()) < 1; epochs++ {
		if epochs == 50 {
			t.Fatalf("after %d epochs the newcomer holds %.3f", epochs, m.share(m.newcomer()))
		}
		m.play(m.Hosts[1:])
	}
}

func TestALengthenedWorkPhaseAddsNoWeightAndNoPay(t *testing.T) {
	m := steadyMarket(t, 1)
	m.RunTo(m.Open().Summary().GetSealAt() - 1000)
	m.Outage(10_500)
	m.RunTo(m.Open().Summary().GetSealAt() - 2000)
	m.Now = m.Open().Summary().GetSealAt() - 2
	p := m.Hosts[0].In(m.playScores(map[*ledgertest.Host]uint64{m.Hosts[0]: score*4/3 + 1})).GetPayout()
	equal(t, "next weight and reward after 80 s of work in place of 60", [2]uint64{p.GetNextWeight(), p.GetReward()}, [2]uint64{score, full})
}

func TestAnOutageCostsAClaimThatWasInByTheUsualTimeNothing(t *testing.T) {
	m := steadyMarket(t, 2)
	early, late := m.Hosts[0], m.Hosts[1]
	accept(t, early.Claim(score, score))
	m.RunTo(m.Open().Summary().GetSealAt() - 2000)
	m.Outage(7999)
	accept(t, late.Claim(11*score/10+1, 11*score/10+1))
	m.Seal()
	for _, h := range m.founders() {
		accept(t, h.Open())
	}
	m.RuleOn(vote.Spot())
	m.Vote(m.Hosts, first, m.Honest)
	e := m.Settle()
	for _, h := range m.founders() {
		p := h.In(e).GetPayout()
		equal(t, h.Name+"'s next weight and reward", [2]uint64{p.GetNextWeight(), p.GetReward()}, [2]uint64{score, full})
	}
}

func TestARaiseThatAnOutageHoldsUpLowersNoPace(t *testing.T) {
	m := steadyMarket(t, 2)
	capped, steady := m.Hosts[0], m.Hosts[1]
	accept(t, capped.Claim(score, score))
	accept(t, steady.Claim(score, score))
	s := m.Open().Summary()
	usualMs := s.GetParams().GetWorkMs()
	m.RunTo(s.GetSealAt() - 2000)
	m.Outage(1999 + usualMs/10)
	wantRefusal(t, capped.Claim(score+score/20, score+score/20), pb.Reason_REASON_LIMIT)
	noisy := uint64(score + score/10 - score/200)
	accept(t, steady.Claim(noisy, noisy))
	m.Seal()
	e := m.Open()
	equal(t, "the capped host's sealed score", capped.In(e).GetClaim().GetScore(), score)
	equal(t, "the steady host's sealed score", steady.In(e).GetClaim().GetScore(), noisy)
}

func TestANewcomerInEpoch1InflatesNoWeight(t *testing.T) {
	m := newMarket(t, 3, score)
	for _, newcomers := range []uint64{1, score / 5} {
		s := m.play(m.Hosts).Summary()
		equal(t, "weight that is not backed", s.GetStayingWeight()-s.GetBackedWeight(), 0)
		equal(t, "a founder's weight", m.weight(m.Hosts[0]), score)
		if got := m.weight(m.newcomer()); got != newcomers && got != newcomers+1 {
			t.Errorf("the newcomer's weight is %d, not %d", got, newcomers)
		}
	}
}

func TestAHostThatJoinedLatelyInflatesNoWeightAtAChangeOfPuzzle(t *testing.T) {
	m := steadyMarket(t, 3)
	m.change("change", false, func(p *pb.Params) { p.Puzzle, p.MinScore = puzzle.KindArgon2id, score/4 })
	m.play(m.Hosts)
	s := m.play(m.Hosts).Summary()
	equal(t, "the rule", s.GetTableRule(), byShares)
	equal(t, "weight that is not backed", s.GetStayingWeight()-s.GetBackedWeight(), 0)
	equal(t, "a founder's weight", m.weight(m.Hosts[0]), score)
}

func TestNewcomersCountAtOnceIfTheFoundersLeaveInEpoch1(t *testing.T) {
	m := newMarket(t, 3, score)
	for _, h := range m.Hosts[:2] {
		accept(t, h.Leave())
	}
	m.play(m.Hosts)
	equal(t, "the newcomer's weight", m.weight(m.newcomer()), score/5)
}

// The flood lets through only the host that is slow for its weight, which lowers the scale.
func TestAFloodGainsLittleFromFirstWeightsThatAreOutOfProportion(t *testing.T) {
	m := &market{ledgertest.New(t, ledgertest.Config{Weights: []uint64{499, 400, 101}}), t}
	cartel, slow := m.Hosts[0], m.Hosts[1]
	m.playScores(map[*ledgertest.Host]uint64{cartel: 20 * score, slow: score})
	if share := m.share(cartel); share > 0.56 {
		t.Errorf("49.9%% of the weight became %.3f", share)
	}
}

func TestAGoodbyeFreesTheBondsAndIsNoAbsence(t *testing.T) {
	m := steadyMarket(t, 2)
	leaver := m.Hosts[1]
	equal(t, "a goodbye changes something", leaver.Leave().Changes, true)
	equal(t, "a second one does", leaver.Leave().Changes, false)
	equal(t, "a stranger's does", m.NewHost("stranger").Leave().Changes, false)
	equal(t, "leaving", m.Open().Standing(leaver.Public()).GetLeaving(), true)
	old := &pb.Command{Kind: &pb.Command_Goodbye{Goodbye: m.Hosts[0].Goodbye(&pb.Goodbye{Epoch: 1})}}
	wantRefusal(t, m.Post(old), pb.Reason_REASON_TOO_LATE)
	forged := &pb.Goodbye{Epoch: 2, Host: m.Hosts[0].Public(), Signature: old.GetGoodbye().GetSignature()}
	wantRefusal(t, m.Post(&pb.Command{Kind: &pb.Command_Goodbye{Goodbye: forged}}), pb.Reason_REASON_BAD_SIGNATURE)

	e := m.play(m.founders())
	equal(t, "weight that stays unbacked", e.Summary().GetStayingWeight()-e.Summary().GetBackedWeight(), 0)
	p := leaver.In(e).GetPayout()
	if !p.GetLeft() || p.GetNextWeight() != 0 || p.GetBond() != 0 || p.GetBurnt() != 0 || p.GetReward() != full {
		t.Errorf("the leaver's payout is {%v}", p)
	}
}

func TestATableThatEveryValidatorLeavesStandsAndThenCountsAsZero(t *testing.T) {
	m := steadyMarket(t, 2)
	for _, h := range m.founders() {
		accept(t, h.Leave())
	}
	wantTable(t, m.play(m.founders()), stands)
	wantTable(t, m.Settle(), stands)
	equal(t, "total weight", m.Open().Table().Total(), 2*score)
	equal(t, "carried epochs", m.Open().Summary().GetCarriedEpochs(), 2)
	equal(t, "bond", m.Open().Account(m.Hosts[0].Name).GetBond(), 0)

	wantTable(t, m.play(m.Hosts[1:]), byBlend)
	equal(t, "weights", [3]uint64{m.weight(m.Hosts[0]), m.weight(m.Hosts[1]), m.weight(m.newcomer())}, [3]uint64{0, score / 5, score / 5})
	equal(t, "carried epochs", m.Open().Summary().GetCarriedEpochs(), 0)
}

// Absence is much like a flood, so the bound is what the same absence and flood give in ordinary epochs.
func TestACartelsLowClaimsInEpoch1DoNotMakeTheNextFloodWorse(t *testing.T) {
	testmode.Full(t)
	const least = 4
	// shareAfter plays an epoch with low claims and then a flood. One small honest host is as slow as can be.
	shareAfter := func(ordinary bool, absent, claimed uint64) float64 {
		weights := []uint64{4980, 5000 - 10*absent, 40, max(10*absent, least)}
		m := &market{ledgertest.New(t, ledgertest.Config{Weights: weights, Tune: func(p *pb.Params) { p.MinScore = least }}), t}
		cartel, honest, slow := m.Hosts[0], m.Hosts[1], m.Hosts[2]
		if ordinary {
			m.playScores(map[*ledgertest.Host]uint64{cartel: weights[0], honest: weights[1], slow: weights[2], m.Hosts[3]: weights[3]})
		}
		m.playScores(map[*ledgertest.Host]uint64{cartel: max(claimed*weights[0]/100, least), honest: weights[1], slow: least})
		m.playScores(map[*ledgertest.Host]uint64{cartel: weights[0]})
		return m.share(cartel)
	}
	for _, absent := range []uint64{0, 100, 300, 400} {
		bound := shareAfter(true, absent, 100) + 0.01
		for _, claimed := range []uint64{0, 25, 50, 70, 85, 100} {
			if share := shareAfter(false, absent, claimed); share > bound {
				t.Errorf("with %d in 1,000 absent, claims of %d%% give %.3f, and the bound is %.3f", absent, claimed, share, bound)
			}
		}
	}
}

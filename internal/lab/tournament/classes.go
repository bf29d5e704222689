package tournament

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// In a game of classes, a unit of the other class takes twice as long as one of the main class and pays twice as much.
// So a machine's time is worth the same in both, and any gain would come from the rules. All keys start with no weight.

// OtherClass is the class beside the main one.
const OtherClass = "other"

const (
	classMachines     = 8
	classMachineScore = 1 << 23
	otherClassCost    = 2
)

// ClassStrategy is how a cartel spreads its machines over two classes.
type ClassStrategy struct {
	Name string
	// Turns are repeated, one an epoch. Each lists the classes among which a machine divides its time.
	Turns [][]string
	// OneKey has a machine take its key along, by a goodbye. Otherwise it has a key for each class.
	OneKey bool
	// Splits divides each claim among enough keys to give the other class committees.
	Splits bool
	// PadPercent overstates each claim. The cartel backs its own, and opens only those that keepers would not catch.
	PadPercent uint64
	// Alone keeps honest hosts out of the other class.
	Alone bool
}

// ClassResult is what a game of classes comes to.
type ClassResult struct {
	CartelNet int64
	// Of the cartel's Claims, PaddedPassed were overstated and accepted.
	Claims, PaddedPassed int
}

type classGame struct {
	*ledgertest.Net
	ClassResult
	strategy       ClassStrategy
	honest, cartel []*player
}

// PlayClasses returns what a strategy comes to in some epochs.
func PlayClasses(tb testing.TB, strategy ClassStrategy, epochs int) ClassResult {
	keys := classMachines
	if strategy.Splits {
		keys = protocol.AdvisedSmallBelow
	}
	tune := Setting{Hosts: productionHosts}.tune
	g := &classGame{strategy: strategy}
	g.Net = ledgertest.New(tb, ledgertest.Config{Name: strategy.Name, Weights: make([]uint64, 2*classMachines+2*keys), Tune: func(p *pb.Params) {
		tune(p)
		p.SmallBelow = 1
	}})
	added := g.SetClass(OtherClass, nil, func(p *pb.Params) {
		tune(p)
		p.Cost, p.RewardPerUnit, p.BondPerUnit = otherClassCost, otherClassCost*p.GetRewardPerUnit(), otherClassCost*p.GetBondPerUnit()
		p.Fee, p.SmallBelow = protocol.DefaultFee(p), protocol.AdvisedSmallBelow
	})
	if added.Err != nil {
		tb.Fatal(added.Err)
	}
	g.Settle()
	g.Unsigned = true
	var players []*player
	for _, h := range g.Hosts {
		players = append(players, &player{Host: h})
	}
	g.honest, g.cartel = players[:2*classMachines], players[2*classMachines:]
	for epoch := range epochs {
		g.assignWork(epoch)
		g.playEpoch(players, epoch)
	}
	return g.ClassResult
}

func (s ClassStrategy) turn(epoch int) []string { return s.Turns[epoch%len(s.Turns)] }

func scoreIn(class string, machines, keys int) uint64 {
	score := uint64(classMachineScore * machines / keys)
	if class == OtherClass {
		return score / otherClassCost
	}
	return score
}

func (g *classGame) assignWork(epoch int) {
	for i, p := range g.honest {
		if i >= classMachines && !g.strategy.Alone {
			p.Class = OtherClass
		}
		p.turn = turn{score: scoreIn(p.Class, 1, 1), done: scoreIn(p.Class, 1, 1)}
	}
	for _, p := range g.cartel {
		p.turn = turn{}
	}
	classes := g.strategy.turn(epoch)
	for _, class := range classes {
		keys := g.cartel[:len(g.cartel)/2]
		if class == OtherClass && !g.strategy.OneKey {
			keys = g.cartel[len(keys):]
		}
		done := scoreIn(class, classMachines, len(keys)*len(classes))
		for _, p := range keys {
			p.Class, p.turn = class, turn{score: done + done*g.padPercent()/100, done: done}
		}
	}
}

// padPercent is 0 until a cartel that splits has the committees that it works for.
func (g *classGame) padPercent() uint64 {
	if g.strategy.Splits && protocol.PartOf(g.Settled.Summary().GetSeal(), OtherClass).Small || g.strategy.Splits && g.Claims == 0 {
		return 0
	}
	return g.strategy.PadPercent
}

func (g *classGame) playEpoch(players []*player, epoch int) {
	working := slices.DeleteFunc(slices.Clone(players), func(p *player) bool { return p.score == 0 })
	for _, p := range working {
		g.Log(p.claim(g.Open().Summary()))
	}
	g.Seal()
	e := g.Open().Summary()
	for _, p := range working {
		checked := vote.All()
		if !protocol.PartOf(e.GetSeal(), p.Class).Small && g.strategy.Alone {
			checked = vote.Spot()
		}
		if p.wrongSamples(e).Within(checked).Empty() {
			g.Log(p.opening(e, *g.Right(g.Open().Standing(p.Public()).GetClaimIndex())))
		}
	}
	g.RuleOn(vote.Spot())
	g.castAll(g.honest, g.Honest)
	g.castAll(g.cartel, g.Colluding)
	for _, p := range g.cartel {
		if next := g.strategy.turn(epoch + 1)[0]; g.strategy.OneKey && p.Class != next {
			p.Move(next)
		}
	}
	g.count(g.Settle())
}

func (g *classGame) castAll(players []*player, voter ledgertest.Voter) {
	for _, p := range players {
		for votes := range slices.Chunk(p.Votes(protocol.FirstRound, voter), protocol.MaxVotes) {
			g.Log(p.ballot(protocol.FirstRound, votes))
		}
	}
}

func (g *classGame) count(settled ledger.Record) {
	for _, p := range g.cartel {
		record := p.In(settled)
		payout := record.GetPayout()
		g.CartelNet += int64(payout.GetReward()) - int64(payout.GetFee()+payout.GetBurnt())
		if record.GetClaim() != nil {
			g.Claims++
		}
		if protocol.ClaimAccepted(record.GetClaim()) && p.done < p.score {
			g.PaddedPassed++
		}
	}
}

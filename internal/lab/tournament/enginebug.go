package tournament

import (
	"testing"

	"kestrelgrid.example/assay/odds"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

// EngineBug says whose fastest engine gives the cartel's made-up outputs. It is the worst kind:
// the outputs cost nothing, and only the cartel's own units show it, so no trial does.
type EngineBug int

// The bugs. They need a module. Each honest validator drops its engine once it has backed a sample that keepers found wrong.
const (
	NoBug EngineBug = iota
	// ValidatorsBug is in honest validators' runners.
	ValidatorsBug
	// EveryonesBug is in the keepers' engine too, so only a sample that they run in two engines finds it.
	EveryonesBug
)

// twoEngines is how many samples in one engine take as long as one in two.
const twoEngines = 9

func engineBugs() []Strategy {
	module := Events{OnModule: true}
	return []Strategy{
		{Name: "padding 1%, by a bug in every engine", Events: module, Bug: EveryonesBug, PadPercent: 1, OpensOnlyLucky: true, Split: Dust},
		{Name: "padding 10%, by a bug in every engine", Events: module, Bug: EveryonesBug, PadPercent: 10, OpensOnlyLucky: true, Split: InThree},
		{Name: "padding 100%, by a bug in every engine", Events: module, Bug: EveryonesBug, PadPercent: 100, OpensOnlyLucky: true},
		{
			Name: "bait for a bug in validators' runners", Events: module, Bug: ValidatorsBug, OpensOnlyLucky: true,
			Fakes: Fakes{Score: smallFakes.Score, RightPercent: 90},
		},
		{Name: "padding 5% on a module, backed", Events: module, PadPercent: 5, Colludes: true},
		{Name: "on a module, voting invalid to slow the keepers", Events: calledOnAModule, OnOthers: guess},
		{Name: "on a module, fakes in every place to bait second committees", Events: calledOnAModule, Fakes: manyFakes, Colludes: true},
	}
}

// misled returns what a checker with the bug makes of a claim, if it runs some samples in two engines.
func (m *match) misled(claim uint32, confirmed vote.Samples) *vote.Outputs {
	seen, host := *m.Right(claim), m.byKey[m.Open().Brief(claim, protocol.FirstRound).Host]
	for sample := range host.wrongSamples(m.Open().Summary()).Without(confirmed).Each() {
		seen.Set(sample, madeUp)
	}
	return &seen
}

// honestVote is the vote of a host outside the cartel, by its own engines.
func (m *match) honestVote(p *player, b vote.Brief) (*vote.Outputs, bool) {
	if m.strategy.Bug == NoBug || p.foundBug || m.Open().Finding(b.Claim) != nil {
		return m.Honest(b)
	}
	return m.misled(b.Claim, m.confirmedByValidators()), true
}

// confirmedByValidators returns the samples that hosts outside the cartel run in two engines.
func (m *match) confirmedByValidators() vote.Samples {
	if m.strategy.OthersSkipSecondEngine {
		return vote.Samples{}
	}
	return vote.Bonded(m.Open().Summary())
}

// exposed returns the samples that the cartel knows will be run in an engine without the bug.
func (m *match) exposed() vote.Samples {
	e := m.Open().Summary()
	switch {
	case m.strategy.Bug == NoBug:
		return vote.All()
	case m.keepers.foundBug:
		return m.confirmedByValidators().Union(vote.SpotOf(e))
	}
	return m.confirmedByValidators().Union(vote.SpotOf(e).Within(vote.Bonded(e)))
}

// chanceOf returns the chance that a claim is accepted, given the share of real work behind it. Under a bug that is the most.
func (m *match) chanceOf(work float64) float64 {
	if m.strategy.Bug == EveryonesBug {
		return work * work
	}
	return odds.Accepted(work, 0)
}

// triedModule returns a cheap module that has passed its trial, so that the match's own samples run in one engine.
func triedModule(tb testing.TB, cost uint32) []byte {
	module := wasmtest.Mix()
	p, err := load.Puzzle(tb.Context(), &pb.Params{Puzzle: puzzle.ModuleKind(module), Cost: cost}, load.From(module))
	if err == nil {
		err = trust.Try(tb.Context(), p)
	}
	if err != nil {
		tb.Fatal(err)
	}
	return module
}

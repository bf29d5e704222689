package tournament

import (
	"testing"

	"kestrelgrid.example/assay/odds"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

// EngineBug says whose fastest engine gives the cartel's made-up outputs, on samples that carry no bond.
// It is the worst kind: the outputs cost nothing, and only the cartel's own units show it, so no trial does.
type EngineBug int

// The bugs. They need a module.
const (
	NoBug EngineBug = iota
	// ValidatorsBug is in honest validators' runners. Each drops its own once it has backed a sample that keepers found wrong.
	ValidatorsBug
	// EveryonesBug is in the keepers' engine too, so it is never found.
	EveryonesBug
)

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
	}
}

// misled returns what an engine with the bug makes of a claim.
func (m *match) misled(b vote.Brief) *vote.Outputs {
	seen := *m.Right(b.Claim)
	for sample := range m.byKey[b.Host].wrongSamples(m.Open().Summary()).Without(vote.Spot()).Each() {
		seen.Set(sample, madeUp)
	}
	return &seen
}

// honestVote is the vote of an honest host, by its own engines.
func (m *match) honestVote(p *player, b vote.Brief) (*vote.Outputs, bool) {
	if m.strategy.Bug == ValidatorsBug && !p.foundBug && m.Open().Finding(b.Claim) == nil {
		return m.misled(b), true
	}
	return m.Honest(b)
}

// chanceOf returns the chance that a claim is accepted, given the share of real work behind it.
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

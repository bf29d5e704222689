// Package behaviour makes hosts misbehave as a scenario says. All but fakes
// run the real host, with the misbehaviour plugged into its seams.
package behaviour

import (
	"context"
	"crypto/ed25519"
	"sync"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// Line is one host's way to the keepers.
type Line interface {
	host.API
	// PostFlawed posts a ballot that the host knows to be wrong.
	PostFlawed(context.Context, *pb.Ballot, history.Flaw) (*pb.PostBallotResponse, error)
}

// Player is a scenario's host with its key and its line.
type Player struct {
	scenario.Host
	Signer protocol.Signer
	Line   Line
}

// Script is what a host with weight is run with.
type Script struct {
	API  host.API
	Plan func(epoch uint64) host.Plan
	// Beside, if set, must run beside the host until ctx ends.
	Beside func(ctx context.Context)
}

// Director writes the scripts for a population's hosts.
type Director struct {
	// cheats holds each identity that a colluder might back.
	cheats func() map[protocol.Key]scenario.Host
}

// NewDirector returns a director for p.
func NewDirector(p *scenario.Population) *Director {
	return &Director{cheats: sync.OnceValue(func() map[protocol.Key]scenario.Host {
		cheats := map[protocol.Key]scenario.Host{}
		for i := range p.Len() {
			h := p.Host(i)
			if b := group(h); h.Funded && (b == scenario.Collude || b == scenario.Inflate || b == scenario.Fake) {
				cheats[protocol.Key(h.Key().Public().(ed25519.PublicKey))] = h
			}
		}
		return cheats
	})}
}

// group returns how a host behaves in the epochs in which it is not honest.
func group(h scenario.Host) scenario.Behaviour {
	if h.Group == nil {
		return scenario.Honest
	}
	return h.Group.Behaviour
}

// Script returns the script of any host but a fake.
func (d *Director) Script(p Player) Script {
	script := Script{API: p.Line}
	var misvote voteFunc
	switch group(p.Host) {
	case scenario.Silent, scenario.Offline:
		script.API = unseated{p.Line, p}
	case scenario.Slow:
		misvote = slowly(p.Group.CheckDelay.Duration)
	case scenario.Lazy:
		misvote = guess
	case scenario.Collude:
		misvote = colluder{network: p.Signer.Network, line: p.Line, group: p.Group, friends: d.cheats()}.vote
	case scenario.Rogue:
		r := newRogue(p)
		script.API, script.Beside, misvote = r, r.run, r.withhold
	case scenario.Drift:
		script.API = &drifter{Line: p.Line, group: p.Group}
	case scenario.CannotClaim, scenario.CannotOpen:
		script.API = shutOut{p.Line, p.Group}
	case scenario.Leave:
		script.API = leaver{unseated{p.Line, p}, p}
	}
	script.Plan = func(epoch uint64) host.Plan {
		h := p.In(epoch)
		plan := host.Plan{Target: h.Score}
		switch p.Behaviour(epoch) {
		case scenario.Offline:
			plan.Target = 0
		case scenario.Inflate:
			plan.Target = h.InflatedScore()
			plan.Work = func(honest puzzle.Puzzle) puzzle.Puzzle { return inflated(h, honest) }
		case scenario.Slow, scenario.Lazy, scenario.Collude, scenario.Rogue:
			plan.Vote = misvote
		}
		plan.Rate = h.SteadyRate(plan.Target)
		if plan.Rate > 0 {
			plan.Target = puzzle.MaxScore
		}
		return plan
	}
	return script
}

// Package behaviour makes hosts misbehave as a scenario says. All but fakes
// run the real host, with the misbehaviour plugged into its seams.
package behaviour

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"math/bits"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/testnet/history"
	"kestrelgrid.example/assay/internal/testnet/scenario"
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

type voteFunc = func(ctx context.Context, brief *protocol.Brief, check func() (uint64, error)) (uint64, error)

// Director writes the scripts for a population's hosts.
type Director struct {
	// cheats holds the group of each identity that a colluder might back.
	cheats func() map[protocol.Key]*scenario.Group
}

// NewDirector returns a director for p.
func NewDirector(p *scenario.Population) *Director {
	return &Director{cheats: sync.OnceValue(func() map[protocol.Key]*scenario.Group {
		cheats := map[protocol.Key]*scenario.Group{}
		for i := range p.Len() {
			h := p.Host(i)
			if b := group(h); h.Funded && (b == scenario.Collude || b == scenario.Inflate || b == scenario.Fake) {
				cheats[protocol.Key(h.Key().Public().(ed25519.PublicKey))] = h.Group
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
	var vote func(epoch uint64) voteFunc
	switch group(p.Host) {
	case scenario.Slow:
		vote = func(uint64) voteFunc { return slowly(p.Group.CheckDelay.Duration) }
	case scenario.Lazy:
		vote = func(uint64) voteFunc { return unchecked }
	case scenario.Collude:
		cheats := d.cheats()
		vote = func(epoch uint64) voteFunc { return colluding(p.Group, epoch, cheats) }
	case scenario.Rogue:
		r := newRogue(p)
		script.API, script.Beside, vote = r, r.run, r.withholding
	case scenario.Drift:
		script.API = &drifter{Line: p.Line, group: p.Group}
	case scenario.CannotClaim, scenario.CannotOpen:
		script.API = shutOut{p.Line, p.Group}
	case scenario.Leave:
		script.API = leaver{p.Line, p}
	}
	script.Plan = func(epoch uint64) host.Plan {
		h := p.In(epoch)
		plan := host.Plan{Target: h.Score}
		switch p.Behaviour(epoch) {
		case scenario.Offline:
			plan = host.Plan{SkipDuties: true}
		case scenario.Silent:
			plan.SkipDuties = true
		case scenario.Inflate:
			plan.Target = h.InflatedScore()
			plan.Work = func(honest puzzle.Puzzle) puzzle.Puzzle { return padded{honest, h.Score, h.InflatedScore()} }
		case scenario.Slow, scenario.Lazy, scenario.Collude, scenario.Rogue:
			plan.Vote = vote(epoch)
		}
		return plan
	}
	return script
}

// slowly checks one claim at a time, each for longer.
func slowly(delay time.Duration) voteFunc {
	turn := semaphore.NewWeighted(1)
	return func(ctx context.Context, _ *protocol.Brief, check func() (uint64, error)) (uint64, error) {
		if err := turn.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		defer turn.Release(1)
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-time.After(delay):
			return check()
		}
	}
}

func unchecked(context.Context, *protocol.Brief, func() (uint64, error)) (uint64, error) {
	return protocol.ChoiceValid, nil
}

func colluding(own *scenario.Group, epoch uint64, cheats map[protocol.Key]*scenario.Group) voteFunc {
	return func(_ context.Context, brief *protocol.Brief, check func() (uint64, error)) (uint64, error) {
		g := cheats[protocol.Key(brief.Host())]
		switch {
		case g == own || g != nil && g.Behaviour != scenario.Collude && g.Active(epoch):
			return protocol.ChoiceValid, nil
		case own.OnHonest == scenario.OnHonestAbstain:
			return 0, host.ErrAbstain
		case own.OnHonest == scenario.OnHonestInvalid:
			// No sample is wrong, so any will do.
			return protocol.Accuse(int(brief.Claim()) % puzzle.Samples), nil
		}
		return check()
	}
}

// padded works out done of every claimed units and makes up the rest. The two
// kinds are mixed evenly, so any prefix is overstated by the same factor.
type padded struct {
	honest        puzzle.Puzzle
	done, claimed uint64
}

func (p padded) Unit(job puzzle.Job, i uint64) (out puzzle.Output) {
	high, low := bits.Mul64(i, p.done)
	if bits.Rem64(high, low, p.claimed) < p.done {
		return p.honest.Unit(job, i)
	}
	binary.LittleEndian.PutUint64(out[:], i)
	return out
}

package scenario

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
)

// Behaviour is what a host does in one epoch.
type Behaviour string

// The behaviours. No group is Honest: it is what a host does outside one.
const (
	Honest  Behaviour = "honest"
	Silent  Behaviour = "silent"
	Offline Behaviour = "offline"
	Slow    Behaviour = "slow"
	Lazy    Behaviour = "lazy"
	Collude Behaviour = "collude"
	Inflate Behaviour = "inflate"
	Fake    Behaviour = "fake"
	Rogue   Behaviour = "rogue"
	Drift   Behaviour = "drift"
	// CannotClaim and CannotOpen are honest, but from that step of the epoch on none of their posts arrives.
	CannotClaim Behaviour = "cannot_claim"
	CannotOpen  Behaviour = "cannot_open"
	// Leave is honest, says goodbye in one epoch, and is Offline afterwards.
	Leave Behaviour = "leave"
	// Runner is honest, and leaves its own work to an external program, which may be wrong.
	Runner Behaviour = "runner"
	// Move is honest, and is told to work in another class than that of its weight.
	Move Behaviour = "move"
)

var behaviours = []Behaviour{
	Silent, Offline, Slow, Lazy, Collude, Inflate, Fake, Rogue, Drift, CannotClaim, CannotOpen, Leave, Runner, Move,
}

// What colluders do on claims that they do not back.
const (
	OnHonestHonest  = "honest"
	OnHonestAbstain = "abstain"
	OnHonestInvalid = "invalid"
)

const (
	pickRandom   = "random"
	pickHeaviest = "heaviest"
	pickLightest = "lightest"

	maxFactor = 1000
)

// Group is a set of hosts with one behaviour.
type Group struct {
	Behaviour   Behaviour `toml:"behaviour"`
	Class       string    `toml:"class,omitempty"`
	Count       int       `toml:"count,omitempty"`
	WeightShare float64   `toml:"weight_share,omitempty"`
	Pick        string    `toml:"pick,omitempty"`
	Epochs      []uint64  `toml:"epochs,omitempty"`
	Leased      bool      `toml:"leased,omitempty"`
	CheckDelay  Duration  `toml:"check_delay,omitempty"` // Slow
	OnHonest    string    `toml:"on_honest,omitempty"`   // Collude; never empty there
	Factor      float64   `toml:"factor,omitempty"`      // Inflate
	Vanish      bool      `toml:"vanish,omitempty"`      // Fake
	Score       uint64    `toml:"score,omitempty"`       // Fake; read Host.Score instead
	Funded      *bool     `toml:"funded,omitempty"`      // Fake; read Host.Funded instead
	Zeros       bool      `toml:"zeros,omitempty"`       // Fake
	Serves      string    `toml:"serves,omitempty"`      // Runner
	To          string    `toml:"to,omitempty"`          // Move
}

// Active reports whether the group shows its behaviour in an epoch.
func (g *Group) Active(epoch uint64) bool {
	return g.Epochs == nil || slices.Contains(g.Epochs, epoch)
}

// LastEpoch returns the epoch in which a Leave group says goodbye.
func (g *Group) LastEpoch() uint64 {
	if len(g.Epochs) == 0 {
		return 1
	}
	return g.Epochs[0]
}

func (g *Group) check(s *Scenario) error {
	b := g.Behaviour
	err := cmp.Or(
		oneOf("behaviour", b, behaviours...),
		g.checkClasses(s),
		onlyIf(b == Slow, "check_delay", g.CheckDelay.Duration != 0, b),
		onlyIf(b == Collude, "on_honest", g.OnHonest != "", b),
		onlyIf(b == Inflate, "factor", g.Factor != 0, b),
		onlyIf(b == Fake, "vanish", g.Vanish, b),
		onlyIf(b == Fake, "score", g.Score != 0, b),
		onlyIf(b == Fake, "funded", g.Funded != nil, b),
		onlyIf(b == Fake, "zeros", g.Zeros, b),
		onlyIf(b == Runner, "serves", g.Serves != "", b),
		onlyIf(b != Runner, "epochs", g.Epochs != nil, b),
		onlyIf(b != Fake, "weight_share", g.WeightShare != 0, b),
		onlyIf(b != Fake, "leased", g.Leased, b),
		onlyIf(b != Fake, "pick", g.Pick != "", b),
		oneOf("pick", cmp.Or(g.Pick, pickRandom), pickRandom, pickHeaviest, pickLightest),
		within("count", g.Count, 0, protocol.MaxClaims),
		within("weight_share", g.WeightShare, 0, 1),
	)
	switch {
	case err != nil:
		return err
	case (g.Count == 0) == (g.WeightShare == 0):
		return errors.New("give either count or weight_share, above 0")
	case g.Epochs != nil && len(g.Epochs) == 0:
		return errors.New("epochs is empty; leave it out to mean every epoch")
	}
	for _, epoch := range g.Epochs {
		if err := within("each of epochs", epoch, 1, s.Epochs); err != nil {
			return err
		}
	}
	return g.checkOwnKeys(s)
}

func (g *Group) checkOwnKeys(s *Scenario) error {
	switch g.Behaviour {
	case Slow:
		return within("check_delay", g.CheckDelay.Duration, time.Microsecond, time.Hour)
	case Runner:
		if !load.IsFile(g.Serves) {
			return errors.New("a runner group needs serves, the .wasm file that its program computes")
		}
	case Leave:
		return within("the length of epochs", len(g.Epochs), 0, 1)
	case Collude:
		g.OnHonest = cmp.Or(g.OnHonest, OnHonestHonest)
		return oneOf("on_honest", g.OnHonest, OnHonestHonest, OnHonestAbstain, OnHonestInvalid)
	case Inflate:
		if g.Factor <= 1 {
			return errors.New("an inflate group needs a factor above 1")
		}
		return within("factor", g.Factor, 1, maxFactor)
	case Fake:
		least := s.ClassParams(g.Class).GetMinScore()
		return within("score", cmp.Or(g.Score, least), least, puzzle.MaxScore)
	}
	return nil
}

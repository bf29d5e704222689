package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// Class is a class of machine beside the main one, with its hosts. A setting that it leaves out is the main class's first.
type Class struct {
	Name string `toml:"name"`
	// Kind is as in Puzzle.
	Kind          string  `toml:"kind,omitempty"`
	Cost          uint32  `toml:"cost,omitempty"`
	MinScore      uint64  `toml:"min_score,omitempty"`
	RewardPerUnit uint64  `toml:"reward_per_unit,omitempty"`
	RewardPool    uint64  `toml:"reward_pool,omitempty"`
	SmallBelow    *uint32 `toml:"small_below,omitempty"`
	Trial         bool    `toml:"trial,omitempty"`
	// From and Until are its first and last epoch. In a class that is added later or is a trial, hosts start with no weight.
	From  uint64 `toml:"from,omitempty"`
	Until uint64 `toml:"until,omitempty"`

	Count     int          `toml:"count,omitempty"`
	Weights   Distribution `toml:"weights,omitempty"`
	MeanScore uint64       `toml:"mean_score,omitempty"`
}

// Exists reports whether an epoch has the class.
func (c *Class) Exists(epoch uint64) bool {
	return c.From <= epoch && (c.Until == 0 || epoch <= c.Until)
}

// class returns nil for the main class, and for one that the scenario lacks.
func (s *Scenario) class(name string) *Class {
	if i := slices.IndexFunc(s.Classes, func(c Class) bool { return c.Name == name }); i >= 0 {
		return &s.Classes[i]
	}
	return nil
}

// ClassParams returns a class's first parameters.
func (s *Scenario) ClassParams(name string) *pb.Params {
	p, c := s.Params(), s.class(name)
	if c == nil {
		return p
	}
	p.Puzzle, p.Cost, p.MinScore = cmp.Or(s.kindOf(c.Kind), p.GetPuzzle()), cmp.Or(c.Cost, p.GetCost()), s.minScoreOf(name)
	if c.RewardPerUnit != 0 {
		p.BondPerUnit = p.GetBondPerUnit() * c.RewardPerUnit / max(p.GetRewardPerUnit(), 1)
		p.RewardPerUnit = c.RewardPerUnit
	}
	p.Fee, p.RewardPool, p.Trial = protocol.DefaultFee(p), c.RewardPool, c.Trial
	p.SmallBelow = *cmp.Or(c.SmallBelow, new(uint32(protocol.DefaultSmallBelow)))
	return p
}

func (s *Scenario) minScoreOf(class string) uint64 {
	return cmp.Or(cmp.Or(s.class(class), &Class{}).MinScore, s.Rules.MinScore)
}

// ClassesIn returns an epoch's classes in order of name, with their modules.
func (s *Scenario) ClassesIn(epoch uint64) (classes []*pb.Class) {
	for _, c := range s.Classes {
		if c.Exists(epoch) {
			classes = append(classes, &pb.Class{Name: c.Name, Params: s.ClassParams(c.Name), Module: s.modules[cmp.Or(c.Kind, s.Puzzle.Kind)].content})
		}
	}
	slices.SortFunc(classes, func(a, b *pb.Class) int { return strings.Compare(a.GetName(), b.GetName()) })
	return classes
}

// OrdersClasses reports whether a class begins or ends during the run.
func (s *Scenario) OrdersClasses() bool {
	return slices.ContainsFunc(s.Classes, func(c Class) bool { return !c.Exists(1) || !c.Exists(s.Epochs) })
}

func (s *Scenario) checkClasses() error {
	for i := range s.Classes {
		if err := s.Classes[i].check(s); err != nil {
			return fmt.Errorf("class %d: %w", i+1, err)
		}
	}
	return cmp.Or(
		within("the number of classes", len(s.Classes), 0, protocol.MaxClasses),
		within("params.max_claims times the number of classes", (len(s.Classes)+1)*int(s.Rules.MaxClaims), 1, protocol.MaxClaims),
	)
}

func (c *Class) check(s *Scenario) error {
	if s.class(c.Name) != c {
		return fmt.Errorf("the name %q is used twice", c.Name)
	}
	p := s.ClassParams(c.Name)
	c.MeanScore = cmp.Or(c.MeanScore, max(defaultMeanScore, p.GetMinScore()))
	c.Weights = cmp.Or(c.Weights, Distribution{shape: "equal"})
	return cmp.Or(
		protocol.CheckClassName(c.Name),
		protocol.CheckParams(p),
		within("from", c.From, 0, s.Epochs),
		within("until", cmp.Or(c.Until, s.Epochs), c.From, s.Epochs),
		within("count", c.Count, 0, protocol.MaxClaims),
		within("mean_score", c.MeanScore, p.GetMinScore(), puzzle.MaxScore),
	)
}

func (g *Group) checkClasses(s *Scenario) error {
	if (g.Behaviour == Move) != (g.To != "") {
		return errors.New("a move group, and no other, needs the key to")
	}
	if g.Class != protocol.MainClass && s.class(g.Class) == nil {
		return fmt.Errorf("there is no class %q", g.Class)
	}
	if g.To != "" && g.To != protocol.MainClassName && (s.class(g.To) == nil || !s.class(g.To).Exists(1) || s.class(g.To).Trial) {
		return fmt.Errorf("to must name a class of epoch 1 that is no trial, not %q", g.To)
	}
	return nil
}

// addClasses puts the classes' hosts after the main one's.
func (p *Population) addClasses() {
	s := p.scenario
	p.inMain = len(p.weights)
	for i, c := range s.Classes {
		if c.Count > 0 {
			p.weights = append(p.weights, c.Weights.weights(s.Random("weights", i+1), c.Count, c.MeanScore, s.minScoreOf(c.Name))...)
		}
	}
}

// classOf returns the first class of a host that is no fake.
func (p *Population) classOf(host int) string {
	name, end := protocol.MainClass, p.inMain
	for i := 0; host >= end; i++ {
		name, end = p.scenario.Classes[i].Name, end+p.scenario.Classes[i].Count
	}
	return name
}

func (p *Population) weightOf(class string) (total uint64) {
	for i, weight := range p.weights {
		if p.classOf(i) == class {
			total += weight
		}
	}
	return total
}

// WantedClass returns the class that the host is told to work in.
func (h Host) WantedClass() string {
	if h.Group == nil || h.Group.Behaviour != Move {
		return h.Class
	}
	class, _ := protocol.ParseClass(h.Group.To) // the scenario has been checked
	return class
}

// EpochsWithoutClass returns those in which the host cannot claim, as its class does not exist.
func (h Host) EpochsWithoutClass() (epochs []uint64) {
	for epoch, c := uint64(1), h.scenario.class(h.WantedClass()); c != nil && epoch <= h.scenario.Epochs; epoch++ {
		if !c.Exists(epoch) {
			epochs = append(epochs, epoch)
		}
	}
	return epochs
}

// account returns the host's account in the genesis.
func (h Host) account(key []byte) *pb.Account {
	a := &pb.Account{Key: key, Name: h.Name, Balance: h.Funds()}
	if c := h.scenario.class(h.Class); h.Weight > 0 && (c == nil || c.Exists(1) && !c.Trial) {
		a.Weight, a.Class = h.Weight, h.Class
	}
	return a
}

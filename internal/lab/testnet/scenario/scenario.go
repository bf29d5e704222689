// Package scenario reads scenario files and derives from each the hosts that
// play it. Every process of a run derives the same hosts from the same file.
// docs/scenarios.md describes the format.
package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/support/textfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Limits on a scenario.
const (
	MaxFileSize  = 1 << 20
	MaxEpochs    = 1 << 20
	MaxProcesses = 10_000
	MaxRelays    = 1000
	MaxFaults    = 1000
	MaxChanges   = 100
)

const (
	defaultKeepers   = 5
	defaultMinScore  = 256
	defaultMeanScore = 4096
)

// Scenario describes a network, its hosts and what goes wrong.
type Scenario struct {
	Seed    int64    `toml:"seed"`
	Epochs  uint64   `toml:"epochs"`
	Keepers int      `toml:"keepers"`
	Swarms  int      `toml:"swarms"`
	Timing  Timing   `toml:"timing"`
	Puzzle  Puzzle   `toml:"puzzle"`
	Rules   Rules    `toml:"params"`
	Network Network  `toml:"network,omitempty"`
	Hosts   Hosts    `toml:"hosts"`
	Classes []Class  `toml:"class,omitempty"`
	Groups  []Group  `toml:"group,omitempty"`
	Faults  []Fault  `toml:"fault,omitempty"`
	Changes []Change `toml:"change,omitempty"`
	// OwnConnections gives each host connections of its own, as real hosts have.
	// Without it, the hosts of a swarm share one to each keeper.
	OwnConnections bool `toml:"own_connections"`
	// KeeperRunner is a program and its arguments, with which keepers run a module's samples.
	KeeperRunner []string `toml:"keeper_runner,omitempty"`
	// Relays is the number of relay processes. If there are any, hosts reach the keepers only through them.
	Relays int `toml:"relays,omitempty"`
	// Checkers is the number of checker processes that each keeper has.
	Checkers int `toml:"checkers,omitempty"`
	// Sites is the number of stated sites. Keepers are dealt to them in turn, and so are relays.
	Sites int `toml:"sites,omitempty"`
	// Bucket puts the keepers' old epochs and their backup in an object store, which faults can strike.
	Bucket bool `toml:"bucket,omitempty"`
	// Customers adds depositors and an owner who sign addresses, withdraw and enrol machines, and their payouts.
	Customers bool `toml:"customers,omitempty"`
	// Grants adds a single and a joint key, which try more than their changing grants allow.
	Grants bool `toml:"grants,omitempty"`
	// SteadyWork has hosts work at an even rate until the seal. Without it they reach their scores at once.
	SteadyWork bool `toml:"steady_work,omitempty"`
	// ColdStart begins epoch 1 while steady hosts still connect.
	ColdStart bool `toml:"-"`
	// UnitTime is what a unit of the module takes one core in virtual time. Each steady host is then a machine with the cores for its score.
	UnitTime time.Duration `toml:"-"`
	// UpgradeFrom is the program of the release before this one. The network starts on it, and is upgraded as it runs.
	UpgradeFrom string `toml:"upgrade_from,omitempty"`

	rows    []csvfile.Row         // the content of Hosts.WeightsFile
	modules map[string]moduleFile // by the names that the scenario gives their files
}

// Timing holds the lengths of an epoch and of its phases.
type Timing struct {
	Work       Duration `toml:"work"`
	Validation Duration `toml:"validation"`
	Escalation Duration `toml:"escalation"`
	// Period is the time from one epoch's beginning to the next one's. 0 is the sum of the phases.
	Period Duration `toml:"period,omitempty"`
	// Surprise has each epoch begin at a moment that the keepers draw.
	Surprise bool `toml:"surprise,omitempty"`
}

// Puzzle selects the work that hosts do.
type Puzzle struct {
	// Kind is a built-in puzzle, or the file of a module.
	Kind string `toml:"kind"`
	Cost uint32 `toml:"cost"`
}

// Rules holds the rest of the network's parameters.
type Rules struct {
	MinScore        uint64  `toml:"min_score"`
	MaxClaims       uint32  `toml:"max_claims"`
	EscalationSlots uint32  `toml:"escalation_slots"`
	Fee             *uint64 `toml:"fee"` // nil only until the scenario is checked
	BondFixed       uint64  `toml:"bond_fixed"`
	BondPerUnit     uint64  `toml:"bond_per_unit"`
	SmallBelow      uint32  `toml:"small_below,omitempty"`
	RewardPerUnit   uint64  `toml:"reward_per_unit"`
	RewardPool      uint64  `toml:"reward_pool,omitempty"`
}

// Network holds the conditions that last for a whole run. Delays are one way.
type Network struct {
	KeeperDelay Duration `toml:"keeper_delay,omitempty"`
	HostDelay   Duration `toml:"host_delay,omitempty"`
	Loss        float64  `toml:"loss,omitempty"`
	// InSwarms has each host process impose the hosts' conditions on its own connections, so that they hold for any
	// number of hosts and on separate machines. It is off because a swarm that is short of cores then delays
	// by more than was asked. Turn it on when `assay run` cannot hold all connections. See journal/target.md.
	InSwarms bool `toml:"in_swarms,omitempty"`
	// NearestHost, if set, gives each host a delay of its own, between this and HostDelay.
	NearestHost Duration `toml:"nearest_host,omitempty"`
}

// OnLinks returns the lasting conditions of the links outside the hosts' processes, or else of those between keepers.
func (n Network) OnLinks(hosts bool) (delay time.Duration, loss float64) {
	switch {
	case !hosts:
		return n.KeeperDelay.Duration, n.Loss
	case n.InSwarms:
		return 0, 0
	}
	return n.HostDelay.Duration, n.Loss
}

// Hosts describes the hosts that hold weight at the start.
type Hosts struct {
	Count       int          `toml:"count,omitempty"`
	Weights     Distribution `toml:"weights,omitempty"`
	MeanScore   uint64       `toml:"mean_score,omitempty"`
	WeightsFile string       `toml:"weights_file,omitempty"`
	// Runner is a program and its arguments, with which all hosts work that are in no runner group.
	Runner []string `toml:"runner,omitempty"`
}

// Duration is a time.Duration that a file gives as text, such as "300ms".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	if err != nil || d.Abs() > maxDuration {
		return fmt.Errorf("%q is not a duration such as \"300ms\", of at most a year", text)
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

const maxDuration = 365 * 24 * time.Hour

func millis(ms int64) Duration { return Duration{time.Duration(ms) * time.Millisecond} }

// defaults returns the scenario that an empty file would describe.
func defaults() *Scenario {
	p := protocol.DefaultParams()
	return &Scenario{
		Epochs:         1,
		Keepers:        defaultKeepers,
		OwnConnections: true,
		Timing: Timing{
			Work: millis(p.GetWorkMs()), Validation: millis(p.GetValidationMs()),
			Escalation: millis(p.GetEscalationMs()),
		},
		Puzzle: Puzzle{Kind: p.GetPuzzle(), Cost: p.GetCost()},
		Rules: Rules{
			MinScore: defaultMinScore, MaxClaims: p.GetMaxClaims(), EscalationSlots: p.GetEscalationSlots(),
			BondFixed: p.GetBondFixed(), BondPerUnit: p.GetBondPerUnit(), RewardPerUnit: p.GetRewardPerUnit(),
		},
	}
}

// Load reads and checks a scenario file. Its errors name the file.
func Load(path string) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(textfile.Decode(file), MaxFileSize+1))
	if err != nil {
		return nil, err
	}
	s, err := Parse(text, filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads and checks a scenario's text. The files that it names are looked for in dir.
func Parse(text []byte, dir string) (*Scenario, error) {
	if len(text) > MaxFileSize {
		return nil, fmt.Errorf("a scenario is at most %d bytes", MaxFileSize)
	}
	s := defaults()
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(s); err != nil {
		return nil, locate(err)
	}
	if err := s.check(dir); err != nil {
		return nil, err
	}
	return s, nil
}

// locate adds the line and the key to a decoding error.
func locate(err error) error {
	if strict, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		unknown := make([]error, len(strict.Errors))
		for i, e := range strict.Errors {
			line, _ := e.Position()
			unknown[i] = fmt.Errorf("line %d: unknown key %q", line, strings.Join(e.Key(), "."))
		}
		return errors.Join(unknown...)
	}
	if e, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := e.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

// Format returns the text of the scenario, with every default written out.
func (s *Scenario) Format() ([]byte, error) { return toml.Marshal(s) }

// Params returns the network's first parameters.
func (s *Scenario) Params() *pb.Params {
	r := s.Rules
	p := &pb.Params{
		Puzzle: s.kindOf(s.Puzzle.Kind), Cost: s.Puzzle.Cost,
		WorkMs:       s.Timing.Work.Milliseconds(),
		ValidationMs: s.Timing.Validation.Milliseconds(),
		EscalationMs: s.Timing.Escalation.Milliseconds(),
		PeriodMs:     s.Timing.Period.Milliseconds(),
		MinScore:     r.MinScore, MaxClaims: r.MaxClaims, SmallBelow: r.SmallBelow, EscalationSlots: r.EscalationSlots,
		BondFixed: r.BondFixed, BondPerUnit: r.BondPerUnit, RewardPerUnit: r.RewardPerUnit,
		RewardPool: r.RewardPool, Surprise: s.Timing.Surprise,
	}
	p.Fee = *cmp.Or(r.Fee, new(protocol.DefaultFee(p)))
	return p
}

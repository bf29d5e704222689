package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/load"
)

// milliseconds is a window of record time, as a flag.
type milliseconds int64

func (m *milliseconds) Type() string { return "duration" }

func (m *milliseconds) String() string {
	if *m == 0 {
		return "0"
	}
	return (time.Duration(*m) * time.Millisecond).String()
}

func (m *milliseconds) Set(text string) error {
	d, err := time.ParseDuration(text)
	if d%time.Millisecond != 0 {
		return errors.New("it is finer than a millisecond")
	}
	*m = milliseconds(d.Milliseconds())
	return err
}

// paramsAsFlags returns flags that read and write the fields of p.
func paramsAsFlags(p *pb.Params) *pflag.FlagSet {
	flags := pflag.NewFlagSet("params", pflag.ContinueOnError)
	flags.SortFlags = false
	flags.StringVar(&p.Puzzle, "puzzle", p.Puzzle, "sha256-chain, argon2id, or your own benchmark as FILE.wasm")
	flags.Uint32Var(&p.Cost, "cost", p.Cost, "hashes a unit, KiB a unit for argon2id, or what a module is given as its cost")
	flags.Uint64Var(&p.MinScore, "min-score", p.MinScore, "the least score that may be claimed")
	flags.Uint32Var(&p.MaxClaims, "max-claims", p.MaxClaims, "the most claims in an epoch")
	flags.Var((*milliseconds)(&p.WorkMs), "work", "the work phase")
	flags.Var((*milliseconds)(&p.ValidationMs), "validation", "the window for first committees")
	flags.Var((*milliseconds)(&p.EscalationMs), "escalation", "the window for second committees")
	flags.Var((*milliseconds)(&p.PeriodMs), "period",
		"the time from one epoch's start to the next; 0 is the sum of the windows")
	flags.BoolVar(&p.Surprise, "surprise", p.Surprise, "begin each epoch at a moment that nobody knows ahead, on average once a period")
	flags.Uint32Var(&p.EscalationSlots, "escalation-slots", p.EscalationSlots,
		"0 for no second committees; any other value gives them 512 slots")
	flags.Uint64Var(&p.Fee, "fee", p.Fee, "what a claim costs")
	flags.Uint64Var(&p.BondFixed, "bond-fixed", p.BondFixed, "the fixed part of a bond")
	flags.Uint64Var(&p.BondPerUnit, "bond-per-unit", p.BondPerUnit, "the part of a bond for each unit of score")
	flags.Uint64Var(&p.RewardPerUnit, "reward-per-unit", p.RewardPerUnit, "the reward for each unit of score")
	flags.Uint64Var(&p.RewardPool, "reward-pool", p.RewardPool, "the most that an epoch pays, or 0 for no limit; the rate falls to fit, and stays there")
	flags.Uint32Var(&p.SmallBelow, "small-below", p.SmallBelow, "with fewer established hosts than this, keepers run every sample in place of committees")
	return flags
}

// paramChanges are the settings that a command line gives.
type paramChanges struct {
	flags  *pflag.FlagSet
	stderr func() io.Writer
	// asFlags returns the flags that read and write some settings.
	asFlags func(*pb.Params) *pflag.FlagSet
}

func paramFlags(cmd *cobra.Command, shown *pb.Params) *paramChanges {
	return settingFlags(cmd, shown, paramsAsFlags)
}

func settingFlags(cmd *cobra.Command, shown *pb.Params, asFlags func(*pb.Params) *pflag.FlagSet) *paramChanges {
	c := &paramChanges{asFlags(shown), cmd.ErrOrStderr, asFlags}
	cmd.Flags().AddFlagSet(c.flags)
	return c
}

func (c *paramChanges) given() (flags []*pflag.Flag) {
	c.flags.VisitAll(func(f *pflag.Flag) { flags = append(flags, f) })
	return slices.DeleteFunc(flags, func(f *pflag.Flag) bool { return !f.Changed })
}

// named returns the fields of the settings that are given. Each has the name of its flag, and a window's has its unit too.
func (c *paramChanges) named() (named []protoreflect.FieldDescriptor) {
	fields := new(pb.Params).ProtoReflect().Descriptor().Fields()
	for _, f := range c.given() {
		name := protoreflect.Name(strings.ReplaceAll(f.Name, "-", "_"))
		named = append(named, cmp.Or(fields.ByName(name), fields.ByName(name+"_ms")))
	}
	return named
}

// apply changes p, and checks the result. If that changes the puzzle or the cost, it returns the module, if there is one.
// The source has the module that p names beforehand.
func (c *paramChanges) apply(ctx context.Context, p *pb.Params, source load.Source) (module []byte, err error) {
	was, fields := proto.CloneOf(p), c.asFlags(p)
	for _, f := range c.given() {
		if err := fields.Set(f.Name, f.Value.String()); err != nil {
			return nil, err
		}
	}
	// A change that leaves the work as it is goes through even if the module has turned out broken.
	if p.GetPuzzle() == was.GetPuzzle() && p.GetCost() == was.GetCost() {
		return nil, protocol.CheckParams(p)
	}
	given := p.GetPuzzle()
	if module, err = chooseModule(ctx, p, source); err != nil {
		return nil, fmt.Errorf("--puzzle: %w", err)
	}
	if err := protocol.CheckParams(p); err != nil {
		return nil, err
	}
	if p.GetPuzzle() != was.GetPuzzle() && (!fields.Changed("cost") || !fields.Changed("min-score")) {
		return nil, errors.New("another puzzle has units of another size: give --cost and --min-score too (for a module, `assay puzzle check` advises both)")
	}
	if err := tryModule(ctx, c.stderr(), p, module, p.GetPuzzle() != was.GetPuzzle()); err != nil {
		return nil, fmt.Errorf("--puzzle %s: %w; `assay puzzle check` says more", given, err)
	}
	return module, nil
}

package main

import (
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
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
	flags.StringVar(&p.Puzzle, "puzzle", p.Puzzle, "sha256-chain or argon2id")
	flags.Uint32Var(&p.Cost, "cost", p.Cost, "hashes a unit, or KiB a unit for argon2id")
	flags.Uint64Var(&p.MinScore, "min-score", p.MinScore, "the least score that may be claimed")
	flags.Uint32Var(&p.MaxClaims, "max-claims", p.MaxClaims, "the most claims in an epoch")
	flags.Var((*milliseconds)(&p.WorkMs), "work", "the work phase")
	flags.Var((*milliseconds)(&p.ValidationMs), "validation", "the window for first committees")
	flags.Var((*milliseconds)(&p.EscalationMs), "escalation", "the window for second committees")
	flags.Var((*milliseconds)(&p.PeriodMs), "period",
		"the time from one epoch's start to the next; 0 is the sum of the windows")
	flags.Uint32Var(&p.EscalationSlots, "escalation-slots", p.EscalationSlots,
		"0 for no second committees; any other value gives them 512 slots")
	flags.Uint64Var(&p.Fee, "fee", p.Fee, "what a claim costs")
	flags.Uint64Var(&p.BondFixed, "bond-fixed", p.BondFixed, "the fixed part of a bond")
	flags.Uint64Var(&p.BondPerUnit, "bond-per-unit", p.BondPerUnit, "the part of a bond for each unit of score")
	flags.Uint64Var(&p.RewardPerUnit, "reward-per-unit", p.RewardPerUnit, "the reward for each unit of score")
	return flags
}

// paramChanges are the settings that a command line gives.
type paramChanges struct{ flags *pflag.FlagSet }

func paramFlags(cmd *cobra.Command, shown *pb.Params) *paramChanges {
	c := &paramChanges{paramsAsFlags(shown)}
	cmd.Flags().AddFlagSet(c.flags)
	return c
}

func (c *paramChanges) given() (flags []*pflag.Flag) {
	c.flags.VisitAll(func(f *pflag.Flag) { flags = append(flags, f) })
	return slices.DeleteFunc(flags, func(f *pflag.Flag) bool { return !f.Changed })
}

// apply changes p, and checks the result.
func (c *paramChanges) apply(p *pb.Params) error {
	puzzle, fields := p.GetPuzzle(), paramsAsFlags(p)
	for _, f := range c.given() {
		if err := fields.Set(f.Name, f.Value.String()); err != nil {
			return err
		}
	}
	if err := protocol.CheckParams(p); err != nil {
		return err
	}
	if p.GetPuzzle() != puzzle && (!fields.Changed("cost") || !fields.Changed("min-score")) {
		return errors.New("another puzzle has units of another size: give --cost and --min-score too")
	}
	return nil
}

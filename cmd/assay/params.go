package main

import (
	"errors"
	"fmt"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/operator"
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
	flags.Uint32Var(&p.EscalationSlots, "escalation-slots", p.EscalationSlots, "slots of a second committee; with 0, keepers re-run undecided claims")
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

func init() { root.AddCommand(paramsCommand()) }

func paramsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "params",
		Short:   "Show the puzzle, bonds and windows, or change them from the next epoch",
		Example: "  assay params\n  assay params --cost 131072 --validation 5m",
		Args:    cobra.NoArgs,
	}
	f, changes, asJSON := operatorFlags(cmd), paramFlags(cmd, new(pb.Params)), jsonFlag(cmd)
	show := func(settings *pb.GetSettingsResponse, err error) error {
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, settings)
		}
		return printParams(cmd, settings)
	}
	change := f.run(func(cmd *cobra.Command, o operator.Operator, _ []string) error {
		return show(o.ChangeParams(cmd.Context(), changes.apply))
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(changes.given()) > 0 {
			return change(cmd, args)
		}
		c, err := f.network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		return show(c.GetSettings(cmd.Context(), new(pb.GetSettingsRequest)))
	}
	return cmd
}

func printParams(cmd *cobra.Command, settings *pb.GetSettingsResponse) error {
	table, open := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0), settings.GetEpoch()
	now, next := new(pb.Params), new(pb.Params)
	proto.Merge(now, open.GetParams())
	proto.Merge(next, settings.GetNextParams())
	fmt.Fprintf(table, "SETTING\tEPOCH %d\tFROM EPOCH %d\n", open.GetNumber(), open.GetNumber()+1)
	later := paramsAsFlags(next)
	paramsAsFlags(now).VisitAll(func(f *pflag.Flag) { fmt.Fprintf(table, "%s\t%s\t%s\n", f.Name, f.Value, later.Lookup(f.Name).Value) })
	return table.Flush()
}

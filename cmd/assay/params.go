package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/operator"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// shownLockouts is how many of the hosts that a change locks out are listed.
const shownLockouts = 10

type paramsFlags struct {
	*operating
	changes               *paramChanges
	asJSON                *bool
	force, atOnce, dryRun bool
	class                 string
	resetPool             bool
}

func init() { root.AddCommand(paramsCommand()) }

func paramsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "params",
		Short: "Show the puzzle, bonds and windows, or change them from the next epoch",
		Long: `Show the puzzle, bonds and windows, or change them from the next epoch.

A change lists the hosts that it would lock out. Without --force it is refused if they
hold over a tenth of the weight, if a host would pay more than it earns, or if a value
looks like a typo.

--at-once corrects a mistake that is already in force. An epoch that is not sealed starts
again under the new settings, and a sealed one has its windows shortened to them.
If the open epoch already has those settings, nothing changes, so it is safe to repeat.`,
		Example: `  assay params
  assay params --cost 131072 --validation 5m
  assay params --puzzle matmul.wasm --cost 64 --min-score 65536
  assay params --validation 10m --at-once`,
		Args: cobra.NoArgs,
	}
	f := &paramsFlags{operating: operatorFlags(cmd), changes: paramFlags(cmd, new(pb.Params)), asJSON: jsonFlag(cmd)}
	f.addReviewFlags(cmd)
	cmd.Flags().BoolVar(&f.atOnce, "at-once", false, "apply the settings to the open epoch too")
	cmd.RunE = f.showOrChange
	return cmd
}

func (f *paramsFlags) addReviewFlags(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.force, "force", false, "make a change that locks out much weight, does not pay, or looks like a typo")
	cmd.Flags().BoolVar(&f.resetPool, "reset-pool", false, "let a rate that the reward pool has lowered rise as far as today's work allows")
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "show what the change would do, and order nothing")
}

func (f *paramsFlags) showOrChange(cmd *cobra.Command, args []string) error {
	if (len(f.changes.given()) > 0 || f.atOnce || f.resetPool) && !f.dryRun {
		return f.run(f.change)(cmd, args)
	}
	return f.show(cmd)
}

// show prints the settings, with any changes applied to those of the next epoch. It needs no key.
func (f *paramsFlags) show(cmd *cobra.Command) error {
	c, err := f.network.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	reader := f.reviewing(cmd, operator.Operator{Client: c})
	settings, err := reader.ClassSettings(cmd.Context())
	if err != nil {
		return err
	}
	if f.dryRun {
		module, err := f.edit(cmd, reader, settings.GetNextParams())
		if err != nil {
			return err
		}
		if err := reader.CheckParams(cmd.Context(), settings.GetNextParams(), module); err != nil {
			return err
		}
		cmd.PrintErrln("This is a dry run: nothing was ordered.")
	}
	return f.print(cmd, settings)
}

func (f *paramsFlags) change(cmd *cobra.Command, o operator.Operator, _ []string) error {
	o = f.reviewing(cmd, o)
	order := o.ChangeParams
	if f.atOnce {
		order = o.ChangeParamsAtOnce
	}
	settings, err := order(cmd.Context(), func(p *pb.Params) ([]byte, error) { return f.edit(cmd, o, p) }, f.changes.named()...)
	if err != nil {
		return err
	}
	return f.print(cmd, settings)
}

// edit applies the changes to p. It returns any module that the order must bring.
func (f *paramsFlags) edit(cmd *cobra.Command, o operator.Operator, p *pb.Params) ([]byte, error) {
	module, err := f.changes.apply(cmd.Context(), p, o.Client.Module)
	if err != nil {
		return nil, err
	}
	if p.GetRewardPool() == 0 {
		p.PoolResets = 0 // hosts of version 4 cannot follow settings that count any
	}
	if f.resetPool && p.GetRewardPool() == 0 {
		return nil, errors.New("--reset-pool: there is no reward pool")
	}
	if f.resetPool {
		if err := o.ResetPool(cmd.Context(), p, f.atOnce); err != nil {
			return nil, err
		}
	}
	return module, nil
}

// reviewing returns the operator that says what a change would do, and refuses a harmful one.
func (f *paramsFlags) reviewing(cmd *cobra.Command, o operator.Operator) operator.Operator {
	o.Class, o.Cautious = f.class, !f.force
	o.ShowReview = func(review *operator.Review) error { return printReview(cmd, review) }
	return o
}

func printReview(cmd *cobra.Command, review *operator.Review) error {
	if review.Guessed > 0 {
		cmd.PrintErrf("%d of %d hosts have no recent score, so their weights stand in for one.\n", review.Guessed, review.Hosts)
	}
	if review.PayAfter != review.PayBefore {
		cmd.PrintErrf("An epoch would pay about %.0f, where it now pays %.0f.\n", review.PayAfter, review.PayBefore)
	}
	return printLockouts(cmd.ErrOrStderr(), review)
}

func printLockouts(w io.Writer, review *operator.Review) error {
	if len(review.Lockouts) == 0 {
		return nil
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "This change locks out %d of %d hosts, with %.1f%% of the weight:\n",
		len(review.Lockouts), review.Hosts, 100*review.LockedShare)
	for _, l := range review.Lockouts[:min(len(review.Lockouts), shownLockouts)] {
		name := cmp.Or(l.Account.GetName(), fmt.Sprintf("%x", l.Account.GetKey()))
		fmt.Fprintf(table, "  %s\tweight %d\t%s\n", name, l.Account.GetWeight(), l.Cause)
	}
	if more := len(review.Lockouts) - shownLockouts; more > 0 {
		fmt.Fprintf(table, "  and %d smaller ones\n", more)
	}
	return table.Flush()
}

func (f *paramsFlags) print(cmd *cobra.Command, settings *pb.GetSettingsResponse) error {
	if *f.asJSON {
		return printJSON(cmd, settings)
	}
	table, open := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0), settings.GetEpoch()
	now, next := new(pb.Params), new(pb.Params)
	proto.Merge(now, open.GetParams())
	proto.Merge(next, settings.GetNextParams())
	if protocol.InShadow(settings.GetShadow()) {
		fmt.Fprintln(table, "The network is in shadow, so the fee, bonds, reward and pool below hold only once it goes live.")
	}
	fmt.Fprintf(table, "SETTING\tEPOCH %d\tFROM EPOCH %d\n", open.GetNumber(), open.GetNumber()+1)
	later := f.changes.asFlags(next)
	f.changes.asFlags(now).VisitAll(func(setting *pflag.Flag) {
		fmt.Fprintf(table, "%s\t%s\t%s\n", setting.Name, setting.Value, later.Lookup(setting.Name).Value)
	})
	return table.Flush()
}

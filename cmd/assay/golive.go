package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
)

type goLiveFlags struct {
	*operating
	hosts                 string
	totals                csvfile.Totals
	dryRun, force, cancel bool
}

func init() { root.AddCommand(goLiveCommand()) }

func goLiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "go-live (--hosts FILE.csv | --cancel)",
		Short: "End a network's shadow: load real balances, and turn pay on",
		Long: `The file has the columns name or key, weight or score in any unit, and balance. Nothing of it
counts until all is loaded. The open epoch's settlement then credits the balances and
locks the bonds, and the next epoch is paid at the prices that "assay params" shows.

A host with no accepted claim in the last epoch of the shadow has its weight kept for 1,440
epochs. It is paid in full from its first claim, and only then begins to vote.

The same rows again change nothing, so repeat the command whenever you are unsure. Other
rows are refused. Until the settlement, --cancel drops what is loaded.`,
		Args: cobra.NoArgs,
	}
	f := goLiveFlags{operating: operatorFlags(cmd), totals: csvfile.Totals{}}
	flags := cmd.Flags()
	flags.StringVar(&f.hosts, "hosts", "", "the old system's last weights and balances, as a CSV `file`")
	flags.BoolVar(&f.dryRun, "dry-run", false, "say what would happen, and order nothing")
	flags.BoolVar(&f.force, "force", false, "go live though no host has joined, over a tenth of the work lacks funds or of the hosts a row, or the reward looks like a typo")
	flags.BoolVar(&f.cancel, "cancel", false, "drop the rows that are loaded, and stay in shadow")
	totalFlag(cmd, f.totals, csvfile.TotalFlag, "weights")
	totalFlag(cmd, f.totals, csvfile.BalanceFlag, "balances")
	cmd.MarkFlagsOneRequired("hosts", "cancel")
	cmd.MarkFlagsMutuallyExclusive("hosts", "cancel")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "cancel")
	cmd.RunE = f.operating.run(f.run)
	return cmd
}

func (f *goLiveFlags) run(cmd *cobra.Command, o operator.Operator, _ []string) error {
	out := cmd.OutOrStdout()
	if f.cancel {
		if err := o.CancelSwitch(cmd.Context()); err != nil {
			return err
		}
		fmt.Fprintln(out, "No rows are loaded now, and the network stays in shadow.")
		return nil
	}
	rows, ignored, err := csvfile.ReadMarketFile(f.hosts, true, f.totals)
	if err != nil {
		return err
	}
	printIgnored(cmd, f.hosts, ignored)
	plan, err := o.PlanSwitch(cmd.Context(), rows)
	if err != nil {
		return err
	}
	if plan.LiveEpoch > 0 {
		fmt.Fprintf(out, "These rows were loaded before, for epoch %d.\n", plan.LiveEpoch)
	} else {
		if err := csvfile.CheckOwners(rows, plan.Owners, f.totals); err != nil {
			return fmt.Errorf("%s: %w", f.hosts, err)
		}
		printSwitch(out, plan)
	}
	o.Cautious = !f.force
	if f.dryRun {
		if err := o.CheckSwitch(cmd.Context(), plan); err != nil {
			return err
		}
		fmt.Fprintln(out, "Nothing is ordered.")
		return nil
	}
	o.Courier = f.waitingCourier(cmd) // only this command can tell which epoch is paid first
	liveEpoch, err := o.GoLive(cmd.Context(), plan)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "All %d rows are loaded. The first paid epoch is %d.\n", len(rows), liveEpoch)
	return nil
}

func printSwitch(w io.Writer, plan *operator.Switch) {
	printTurnout(w, plan.Compared)
	fmt.Fprintf(w, "The balances add up to %d. An epoch of the hosts with a score would cost about %.0f.\n", plan.Balances, plan.EpochCost)
	if plan.Small {
		fmt.Fprintln(w, "Keepers run every sample, and will go on so until `assay params --small-below` turns committees on.")
	}
	if len(plan.Missing) > 0 {
		fmt.Fprintf(w, "The file lacks %d hosts that are admitted and have not joined. They get no funds or weight, and their accounts close:\n", len(plan.Missing))
	}
	for _, a := range plan.Missing[:min(len(plan.Missing), mostListed)] {
		fmt.Fprintf(w, "  %s\n", accountLabel(a))
	}
	if len(plan.Lockouts) > 0 {
		fmt.Fprintf(w, "%d of those could not claim in full, which would lose %.1f%% of the work:\n", len(plan.Lockouts), 100*plan.LockedShare)
	}
	for _, l := range plan.Lockouts[:min(len(plan.Lockouts), mostListed)] {
		fmt.Fprintf(w, "  %s %s\n", accountLabel(l.Account), l.Cause)
	}
}

package main

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/odds"
)

func init() { root.AddCommand(oddsCommand()) }

func oddsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "odds",
		Short: "Print the chances that a committee is captured or undecided",
		Long: `Print the binomial odds for the first committee and for the second, which an
undecided claim gets. Shares are of the whole weight, from 0 to 1.`,
		Example: "  assay odds --attacker 0.49 --silent 0.3 --claims 10000\n  assay odds --attacker 0.33 --slots 64",
		Args:    cobra.NoArgs,
	}
	setting := odds.DefaultSetting()
	cmd.Flags().Float64Var(&setting.Attacker, "attacker", setting.Attacker, "the attacker's `share` of the weight")
	cmd.Flags().Float64Var(&setting.Silent, "silent", setting.Silent, "the `share` of the weight that does not vote")
	cmd.Flags().Float64Var(&setting.WorkDone, "work-done", setting.WorkDone, "the `share` of a padded claim's work that is real")
	cmd.Flags().IntVar(&setting.Claims, "claims", setting.Claims, "claims that the attacker tries")
	cmd.Flags().IntVar(&setting.Slots, "slots", setting.Slots, "size of the first committee")
	cmd.Flags().IntVar(&setting.SecondSlots, "second-slots", setting.SecondSlots, "size of the second committee")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		report, err := odds.Compute(setting)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, report)
		}
		return printOdds(cmd.OutOrStdout(), report)
	}
	return cmd
}

func printOdds(out io.Writer, r odds.Report) error {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	line := func(event string, first, second float64) {
		fmt.Fprintf(w, "%s\t%s\t%s\n", event, odds.Format(first), odds.Format(second))
	}
	fmt.Fprintf(w, "The attacker holds %.6g%% of the weight, and %.6g%% is silent.\n\n", 100*r.Attacker, 100*r.Silent)
	fmt.Fprintln(w, "\tFIRST COMMITTEE\tSECOND COMMITTEE")
	fmt.Fprintf(w, "quorum\t%d of %d\t%d of %d\n", r.Quorum, r.Slots, r.Second.Quorum, r.SecondSlots)
	line("attacker captures one committee", r.Capture, r.Second.Capture)
	line(fmt.Sprintf("attacker captures any of %d", r.Claims), r.CaptureAny, r.Second.CaptureAny)
	line("undecided from silence alone", r.Undecided, r.Second.Undecided)
	line("undecided if the attacker abstains too", r.Blocked, r.Second.Blocked)
	line("backed fake undecided when all vote", r.FakeUndecided, r.Second.FakeUndecided)
	fmt.Fprintf(w, "\nA captured committee still faces the keepers' spot check. A claim with %.6g%% of its\n", 100*r.WorkDone)
	fmt.Fprintf(w, "work done is accepted with a chance of at most %s.\n", odds.Format(r.PaddedAccepted))
	return w.Flush()
}

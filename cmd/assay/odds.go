package main

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/odds"
)

func init() { root.AddCommand(oddsCommand()) }

// oddsReport adds the one figure that takes sampling, and so some time.
type oddsReport struct {
	odds.Report
	Sampled *odds.Estimate `json:"padded_accepted_sampled,omitempty"`
}

func oddsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "odds",
		Short: "Print the chances that a padded claim is accepted or a verdict is undecided",
		Long: `Print the chance that a padded claim is accepted, the samples that silence leaves
to the keepers, and the odds of a quorum. Shares are of the whole weight, from 0
to 1. The attacker's and the silent share together cannot be more than 1.`,
		Example: "  assay odds --attacker 0.49 --silent 0.3 --claims 10000\n  assay odds --attacker 0.33 --slots 64",
		Args:    cobra.NoArgs,
	}
	setting := odds.DefaultSetting()
	cmd.Flags().Float64Var(&setting.Attacker, "attacker", setting.Attacker, "the attacker's `share` of the weight")
	cmd.Flags().Float64Var(&setting.Silent, "silent", setting.Silent, "the `share` of the weight that is not the attacker's and does not vote")
	cmd.Flags().Float64Var(&setting.WorkDone, "work-done", setting.WorkDone, "the `share` of a padded claim's work that is real")
	cmd.Flags().IntVar(&setting.Claims, "claims", setting.Claims, "claims that the attacker tries")
	cmd.Flags().IntVar(&setting.Keepers, "keepers", setting.Keepers, "size of the roster, for the odds with one lying keeper")
	cmd.Flags().IntVar(&setting.Slots, "slots", setting.Slots, "size of the first committee, for the odds of a quorum")
	cmd.Flags().IntVar(&setting.SecondSlots, "second-slots", setting.SecondSlots, "size of the second committee, for the odds of a quorum")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("silent") {
			setting.Silent = min(setting.Silent, 1-setting.Attacker)
		}
		computed, err := odds.Compute(setting)
		if err != nil {
			return err
		}
		report := oddsReport{computed, odds.EstimateWithSecond(setting.WorkDone, setting.Attacker)}
		if *asJSON {
			return printJSON(cmd, report)
		}
		return printOdds(cmd.OutOrStdout(), report)
	}
	return cmd
}

func printOdds(out io.Writer, r oddsReport) error {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	line := func(event string, first, second float64) {
		fmt.Fprintf(w, "%s\t%s\t%s\n", event, odds.Format(first), odds.Format(second))
	}
	fmt.Fprintf(w, "The attacker holds %.6g%% of the weight, and %.6g%% is silent.\n\n", 100*r.Attacker, 100*r.Silent)
	printCover(w, r)
	fmt.Fprintln(w, "\nA quorum words the verdict, but only cover accepts a claim.")
	fmt.Fprintln(w, "\tFIRST COMMITTEE\tSECOND, UNDER RULES 1 AND 2")
	fmt.Fprintf(w, "quorum\t%d of %d\t%d of %d\n", r.Quorum, r.Slots, r.Second.Quorum, r.SecondSlots)
	line("attacker captures one committee", r.Capture, r.Second.Capture)
	line(fmt.Sprintf("attacker captures any of %d", r.Claims), r.CaptureAny, r.Second.CaptureAny)
	line("undecided from silence alone", r.Undecided, r.Second.Undecided)
	line("undecided if the attacker abstains too", r.Blocked, r.Second.Blocked)
	line("backed fake undecided when all vote", r.FakeUndecided, r.Second.FakeUndecided)
	return w.Flush()
}

func printCover(w io.Writer, r oddsReport) {
	withSecond := "at most " + odds.Format(r.PaddedAccepted)
	if r.Sampled != nil {
		withSecond = fmt.Sprintf("%s by sampling, %s", odds.Format(r.Sampled.Chance), withSecond)
	}
	fmt.Fprintln(w, "\tONE COMMITTEE\tWITH A SECOND")
	fmt.Fprintf(w, "claim with %.6g%% of its work done is accepted\t%s\t%s\n", 100*r.WorkDone, odds.Format(r.PaddedAcceptedFirst), withSecond)
	if r.Keepers > 0 {
		fmt.Fprintf(w, "the same if one of %d keepers lies for it\t%s\tat most %s\n", r.Keepers, odds.Format(r.PaddedWithLiarFirst), odds.Format(r.PaddedWithLiar))
	}
	fmt.Fprintf(w, "samples that keepers run for an honest claim\t%.1f\t%.1f\n", r.KeeperSamples, r.KeeperSamplesSecond)
}

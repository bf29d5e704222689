package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
)

const (
	// mostListed is how many hosts each list of a summary names.
	mostListed = 10
	// leastChange is the smallest change of a share, in percent, that counts as a gain or a loss.
	leastChange = 0.5
)

func init() { root.AddCommand(compareCommand()) }

func compareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "compare FILE.csv",
		Short: "Set the network's scores beside those of a market's old system",
		Long: `Say how much of the old weight has joined, and who would gain and lose. The file has the
columns name or key, and weight or score, in any unit.

A host has joined if it had a claim accepted in the last four epochs. Its newest score counts,
and shares are of all the hosts that have one. Among classes, a score counts by its pay.

--csv and --json list every host. Its state is joined, absent, unknown (it has no account)
or unlisted (it is not in the file). Shares and their change are percentages.`,
		Args: cobra.ExactArgs(1),
	}
	network, format, totals := networkFlag(cmd), listFlags(cmd), csvfile.Totals{}
	totalFlag(cmd, totals, csvfile.TotalFlag, "weights")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		rows, ignored, err := csvfile.ReadMarketFile(args[0], false, totals)
		if err != nil {
			return err
		}
		printIgnored(cmd, args[0], ignored)
		c, err := network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		all, err := operator.Operator{Client: c}.Compare(cmd.Context(), rows)
		if err != nil {
			return err
		}
		if *format.asJSON || *format.asCSV {
			return listing[operator.Compared, operator.Compared]{flatten: operator.Compared.Rounded}.printAll(cmd, format, all)
		}
		printTurnout(cmd.OutOrStdout(), all)
		return printChanges(cmd.OutOrStdout(), all)
	}
	return cmd
}

func printTurnout(w io.Writer, all []operator.Compared) {
	for _, line := range []struct{ state, title string }{
		{operator.Joined, "Joined"}, {operator.Absent, "Absent"}, {operator.Unknown, "With no account"},
	} {
		if hosts, share := operator.Turnout(all, line.state); hosts > 0 || line.state == operator.Joined {
			fmt.Fprintf(w, "%s: %d %s, with %.1f%% of the file's weight.\n", line.title, hosts, english.PluralWord(hosts, "host", ""), share)
		}
	}
	if hosts, _ := operator.Turnout(all, operator.Unlisted); hosts > 0 {
		fmt.Fprintf(w, "With a score, and not in the file: %d %s.\n", hosts, english.PluralWord(hosts, "host", ""))
	}
}

// printChanges names the hosts whose shares move most, and the heaviest that have no score.
func printChanges(w io.Writer, all []operator.Compared) error {
	var gain, lose, missing []operator.Compared
	var moved float64
	for _, c := range all {
		moved += max(c.NewShare-c.OldShare, 0)
		switch {
		case c.Score == 0 && c.Old > 0:
			missing = append(missing, c)
		case c.Change <= -leastChange:
			lose = append(lose, c)
		case c.Change >= leastChange || c.OldShare == 0 && c.NewShare > 0:
			gain = append(gain, c)
		}
	}
	fmt.Fprintf(w, "Among the hosts with a score, %.1f%% of all pay would change hands.\n", moved)
	shift := func(c operator.Compared) float64 { return math.Abs(c.NewShare - c.OldShare) }
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	printLargest(table, "would gain", gain, shift)
	printLargest(table, "would lose", lose, shift)
	printLargest(table, "with no score yet", missing, func(c operator.Compared) float64 { return c.Old })
	return table.Flush()
}

func printLargest(table io.Writer, title string, hosts []operator.Compared, size func(operator.Compared) float64) {
	if len(hosts) == 0 {
		return
	}
	slices.SortStableFunc(hosts, func(a, b operator.Compared) int { return cmp.Compare(size(b), size(a)) })
	fmt.Fprintf(table, "\n%d %s:\nOLD\tSCORE\tOLD SHARE\tNEW SHARE\tCHANGE\tHOST\n", len(hosts), title)
	for _, c := range hosts[:min(len(hosts), mostListed)] {
		change := fmt.Sprintf("%+.1f%%", c.Change)
		if c.OldShare == 0 {
			change = "new"
		}
		scored := fmt.Sprintf("%d\t%.3f%%\t%.3f%%\t%s", c.Score, c.OldShare, c.NewShare, change)
		if c.Score == 0 {
			scored = "-\t-\t-\t" + c.State
		}
		fmt.Fprintf(table, "%.10g\t%s\t%s\n", c.Old, scored, cmp.Or(c.Name, c.Key))
	}
	if len(hosts) > mostListed {
		fmt.Fprintf(table, "and %d more, which --csv lists\n", len(hosts)-mostListed)
	}
}

package main

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/operator/csvfile"
)

func init() { root.AddCommand(committeeCommand()) }

func committeeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "committee --weights FILE.csv --seed HEX --participant NAME",
		Short: "Draw one participant's committee from a weights file, offline",
		Long: `Draw one participant's committee as if every row of the file had claimed.

The file is CSV with the header name,weight. Row order does not matter. The draw
is the one that a network runs, but a network orders hosts by key and seals more
than the table, so its committees differ from these.`,
		Example: "  assay committee --weights hosts.csv --seed 5eed --participant alice",
		Args:    cobra.NoArgs,
	}
	path := cmd.Flags().String("weights", "", "CSV `file` with the header name,weight")
	seedHex := cmd.Flags().String("seed", "", "the seed, in `hex`, of any length")
	participant := cmd.Flags().String("participant", "", "the `name` of the row whose committee to draw")
	totals := csvfile.Totals{}
	totalFlag(cmd, totals, csvfile.TotalFlag, "weights")
	asJSON := jsonFlag(cmd)
	for _, name := range []string{"weights", "seed", "participant"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		seed, err := hex.DecodeString(strings.TrimPrefix(*seedHex, "0x"))
		if err != nil || len(seed) == 0 {
			return fmt.Errorf("--seed %q is not hex: give pairs of the digits 0-9 and a-f", *seedHex)
		}
		table, err := tableByName(*path, totals)
		if err != nil {
			return err
		}
		claim, found := table.Find([]byte(csvfile.Name(*participant)))
		if !found {
			return fmt.Errorf("--participant %q is not a name in %s", *participant, *path)
		}
		members := committee.Offline(table, seed).Committee(table, claim)
		if !*asJSON {
			return printMembers(cmd.OutOrStdout(), table, members)
		}
		names := make([]string, len(members))
		for slot, row := range members {
			names[slot] = string(table.Row(int(row)).ID)
		}
		return printJSON(cmd, map[string][]string{"slots": names})
	}
	return cmd
}

func tableByName(path string, totals csvfile.Totals) (*committee.Table, error) {
	hosts, err := csvfile.ReadFile(path, totals)
	if err != nil {
		return nil, err
	}
	rows := make([]committee.Row, len(hosts))
	for i, host := range hosts {
		rows[i] = committee.Row{ID: []byte(host.Name), Weight: host.Weight}
	}
	return committee.NewTable(rows)
}

// printMembers lists a committee's validators, those with the most slots first.
func printMembers(out io.Writer, table *committee.Table, members []uint32) error {
	held := map[int]int{}
	for _, row := range members {
		held[int(row)]++
	}
	rows := slices.SortedFunc(maps.Keys(held), func(a, b int) int { return cmp.Or(held[b]-held[a], a-b) })
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "VALIDATOR\tSLOTS\tSHARE OF WEIGHT")
	for _, i := range rows {
		row := table.Row(i)
		fmt.Fprintf(w, "%s\t%d\t%.3g%%\n", row.ID, held[i], 100*float64(row.Weight)/float64(table.Total()))
	}
	fmt.Fprintf(w, "\n%d of %d hosts hold the %d slots. It takes %d slots to pass or fail the claim.\n",
		len(rows), table.Len(), len(members), committee.Quorum(len(members)))
	return w.Flush()
}

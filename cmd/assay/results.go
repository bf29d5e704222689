package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/results"
	"kestrelgrid.example/assay/internal/support/headroom"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(resultsCommand()) }

func resultsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "results (--epoch N | --host NAME)",
		Short: "List outcomes, weights and payouts: an epoch's, or one host's from the newest back",
		Args:  cobra.NoArgs,
	}
	network, asJSON := networkFlag(cmd), jsonFlag(cmd)
	epoch := cmd.Flags().Uint64("epoch", 0, "the epoch's `number`")
	host := hostFlag(cmd)
	asCSV := cmd.Flags().Bool("csv", false, "print the result as CSV")
	cmd.MarkFlagsOneRequired("epoch", "host")
	cmd.MarkFlagsMutuallyExclusive("epoch", "host")
	cmd.MarkFlagsMutuallyExclusive("json", "csv")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := network.connectToShow(client.Options{})
		if err != nil {
			return err
		}
		defer c.Close()
		headroom.Reserve(streamGarbage)
		hosts, write := c.Hosts(cmd.Context(), *epoch), printResults
		if cmd.Flags().Changed("host") {
			hosts = c.History(cmd.Context(), *host)
		}
		hosts = results.WithEarned(hosts, func(number uint64) (*pb.Epoch, error) {
			summary, err := c.GetEpoch(cmd.Context(), &pb.GetEpochRequest{Epoch: number})
			return summary.GetEpoch(), err
		})
		if *asJSON {
			write = results.WriteLines
		} else if *asCSV {
			write = csvWriter(cmd.Context(), c, *epoch)
		}
		out := bufio.NewWriter(cmd.OutOrStdout())
		return errors.Join(write(out, hosts), out.Flush())
	}
	return cmd
}

// csvWriter returns the writer that has a column for the class if an epoch has classes.
// Epoch 0 stands for one host's history, which has it too if the host was in a class that is now retired.
func csvWriter(ctx context.Context, c *client.Client, epoch uint64) func(io.Writer, results.Hosts) error {
	return func(w io.Writer, hosts results.Hosts) error {
		found, err := c.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: epoch})
		switch {
		case err != nil:
			return err
		case len(found.GetEpoch().GetClasses()) > 0:
			return results.WriteClassCSV(w, hosts)
		case epoch == 0:
			for host, err := range hosts {
				if err != nil {
					return err
				} else if host.GetClass() != protocol.MainClass {
					return results.WriteClassCSV(w, hosts)
				}
			}
		}
		return results.WriteCSV(w, hosts)
	}
}

func printResults(w io.Writer, hosts results.Hosts) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "EPOCH\tHOST\tSCORE\tVERDICT\tRESOLUTION\t"+
		"REWARD\tBURNT\tNEXT WEIGHT\tOFFENCE\tEARNED\tFEE\tNOTES")
	rows := 0
	err := results.Each(hosts, func(r results.Row) error {
		rows++
		if r.Name == "" {
			r.Name = r.Host
		}
		payout := "\t\t\t\t\t\t(not settled)"
		if r.Settled {
			payout = fmt.Sprintf("%d\t%d\t%d\t%s\t%d\t%d\t%s",
				r.Reward, r.Burnt, r.NextWeight, r.Offence, r.Earned, r.Fee, notesOn(r))
		}
		if r.Verdict == "" && r.Accepted {
			r.Verdict = "(accepted)"
		}
		_, err := fmt.Fprintf(table, "%d\t%s\t%d\t%s\t%s\t%s\n", r.Epoch, r.Name, r.Score, r.Verdict, r.Resolution, payout)
		return err
	})
	if err != nil {
		return err
	}
	if rows == 0 {
		return errors.New("that host has no part in any sealed epoch")
	}
	return table.Flush()
}

// notesOn gives the parts of a row that few rows have.
func notesOn(r results.Row) string {
	var notes []string
	if r.Class != "" {
		notes = append(notes, "class "+r.Class)
	}
	if r.Unpaid > 0 {
		notes = append(notes, fmt.Sprint(r.Unpaid, " unpaid"))
	}
	if r.BackPay > 0 {
		notes = append(notes, fmt.Sprint(r.BackPay, " back pay"))
	}
	if r.Left {
		notes = append(notes, "left")
	}
	return strings.Join(notes, ", ")
}

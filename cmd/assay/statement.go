package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/internal/inspect/results"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func init() { root.AddCommand(statementCommand()) }

func statementCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "statement HOST",
		Short: "List every change to a host's funds, or prove some of them",
		Long: `List every credit, debit, fee, reward and burn of a host, by name or key, oldest first and through
the open epoch. Each line's total is all that the host then holds: free, bonded and staked.`,
		Example: "  assay statement alice --month 2027-01 --csv > alice.csv\n  assay statement alice --order payout-17 --proof > proof.json",
		Args:    cobra.ExactArgs(1),
	}
	network, asJSON, flags := networkFlag(cmd), jsonFlag(cmd), cmd.Flags()
	asCSV := flags.Bool("csv", false, "print the result as CSV")
	asProof := flags.Bool("proof", false, "print a proof of the lines, which must be of one epoch, for assay verify")
	span := spanFlags(cmd)
	epoch := flags.Uint64("epoch", 0, "list only this `epoch`")
	order := flags.String("order", "", "list only the lines of the order with this `ID`")
	skip := flags.Uint("skip", 0, fmt.Sprintf("leave out the first `N` lines; with it, a proof has the next %d", proof.MaxLines))
	cmd.MarkFlagsMutuallyExclusive("json", "csv", "proof")
	cmd.MarkFlagsMutuallyExclusive("epoch", "from")
	cmd.MarkFlagsMutuallyExclusive("epoch", "to")
	cmd.MarkFlagsMutuallyExclusive("epoch", "month")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := network.connectToShow(client.Options{})
		if err != nil {
			return err
		}
		defer c.Close()
		if err := span.resolve(cmd, c); err != nil {
			return err
		}
		lines := c.Statement(cmd.Context(), args[0], cmp.Or(*epoch, span.first), cmp.Or(*epoch, span.last))
		lines = keepLines(lines, func(l *pb.Line) bool { return *order == "" || operator.IsPartOf(l.GetOrder(), *order) })
		if flags.Changed("skip") {
			var seen uint
			lines = keepLines(lines, func(*pb.Line) bool {
				seen++
				return seen > *skip && (!*asProof || seen-*skip <= proof.MaxLines)
			})
		}
		write := printStatement
		switch {
		case *asProof:
			return printProofOfLines(cmd, c, lines)
		case *asJSON:
			write = results.WriteStatementLines
		case *asCSV:
			write = results.WriteStatementCSV
		}
		out := bufio.NewWriter(cmd.OutOrStdout())
		return errors.Join(write(out, lines), out.Flush())
	}
	return cmd
}

func keepLines(lines results.Statement, keeps func(*pb.Line) bool) results.Statement {
	return func(yield func(*pb.Line, error) bool) {
		for line, err := range lines {
			if (err != nil || keeps(line)) && !yield(line, err) {
				return
			}
		}
	}
}

func printStatement(w io.Writer, lines results.Statement) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "EPOCH\tTIME\tKIND\tAMOUNT\tTOTAL\tORDER\tOTHER ACCOUNT")
	empty := true
	for line, err := range lines {
		if err != nil {
			return err
		}
		empty = false
		c := results.NewChange(line)
		fmt.Fprintf(table, "%d\t%s\t%s\t%+d\t%d\t%s\t%s\n", c.Epoch, c.Time, explain.LineKind(line), c.Amount, c.Total, c.Order, c.Other)
	}
	if empty {
		_, err := fmt.Fprintln(w, "The statement has no such line.")
		return err
	}
	return table.Flush()
}

func printProofOfLines(cmd *cobra.Command, c *client.Client, lines results.Statement) error {
	signed, err := proveLines(cmd.Context(), c, lines)
	if err != nil {
		return err
	}
	if signed == nil {
		return exitError{exitBadAnswer, errors.New("the statement has no such line to prove")}
	}
	return printJSON(cmd, &pb.Proof{Version: proof.Version, Statement: signed})
}

// proveLines returns one host's lines of one epoch under the keepers' signature, or nil if there are none.
func proveLines(ctx context.Context, c *client.Client, lines results.Statement) (*pb.SignedLines, error) {
	request := new(pb.ProveLinesRequest)
	for line, err := range lines {
		switch {
		case err != nil:
			return nil, err
		case request.GetEpoch() != 0 && request.GetEpoch() != line.GetEpoch():
			return nil, fmt.Errorf("a proof holds lines of one epoch, and these are of %d and %d: prove each epoch in turn, with --epoch",
				request.GetEpoch(), line.GetEpoch())
		case len(request.GetLines()) == proof.MaxLines:
			return nil, fmt.Errorf("a proof holds up to %d lines of one epoch: give --epoch, with --skip 0, --skip %[1]d and so on", proof.MaxLines)
		}
		request.Epoch, request.Host, request.Lines = line.GetEpoch(), line.GetHost(), append(request.Lines, line.GetIndex())
	}
	if len(request.GetLines()) == 0 {
		return nil, nil
	}
	answer, err := c.ProveLines(ctx, request)
	return answer.GetStatement(), err
}

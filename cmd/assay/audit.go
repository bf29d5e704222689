package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/audit"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(auditCommand()) }

// auditFlags are the files that an auditor brings.
type auditFlags struct {
	network          string
	receipts, proofs []string
	withoutOpenings  bool
	runner           runnerFlags
}

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit PATH",
		Short: "Recompute exported epochs offline",
		Long: `Recompute an export, or a folder of them: the challenge and seed, every committee,
signature, opening proof, vote, ruling, verdict, resolution and payout, and the link
to the epoch before. Each epoch is replayed under the rules that it ran under.

The exit code is 1 if there is a discrepancy. The first is named.`,
		Example: `  assay audit exports --network network.json
  assay audit epoch-12 --network network.json --receipt assay-host/receipts/NETWORK/epoch-12.jsonl`,
		Args: cobra.ExactArgs(1),
	}
	var flags auditFlags
	cmd.Flags().StringVar(&flags.network, "network", os.Getenv("ASSAY_NETWORK"), "the network `file` that the exports must match (environment: ASSAY_NETWORK)")
	cmd.Flags().StringArrayVar(&flags.receipts, "receipt", nil, "a `file` of vote receipts that the exports must bear out (repeatable)")
	cmd.Flags().StringArrayVar(&flags.proofs, "proof", nil, "a `file` from 'assay verdict --json', 'assay statement --proof' or 'assay weights --proof' that the exports must bear out (repeatable)")
	cmd.Flags().BoolVar(&flags.withoutOpenings, "without-openings", false, "recount exports whose openings are pruned; their proofs cannot be checked, nor rulings of rules 1 and 2")
	flags.runner.addClassFlag(cmd.Flags())
	flags.runner.addFlags(cmd.Flags(), "take this `program`'s word for a module's samples on which no bond rests")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		options, gaps, err := flags.read()
		if err != nil {
			return err
		}
		report, err := audit.Run(cmd.Context(), args[0], options)
		if errors.Is(err, audit.ErrPruned) {
			return fmt.Errorf("%w; --without-openings checks the rest", err)
		} else if err != nil {
			return err
		}
		report.Unchecked = append(report.Unchecked, gaps...)
		if *asJSON {
			err = printJSON(cmd, report)
		} else {
			printAudit(cmd.OutOrStdout(), report)
		}
		if report.Discrepancy != nil {
			return exitError{exitBadAnswer, fmt.Errorf("%s fails the audit", report.Discrepancy.File)}
		}
		return err
	}
	return cmd
}

// read also returns a sentence on each file of which a part cannot be checked.
func (f auditFlags) read() (options audit.Options, gaps []string, err error) {
	options.WithoutOpenings = f.withoutOpenings
	options.RunnerClass = f.runner.class.or(protocol.MainClass)
	if options.Runner, err = f.runner.config(); err != nil {
		return options, nil, err
	}
	if f.network != "" {
		if options.Network, err = client.ReadNetwork(f.network); err != nil {
			return options, nil, err
		}
	}
	for _, path := range f.receipts {
		receipts, torn, err := audit.ReadReceipts(path)
		if err != nil {
			return options, nil, err
		}
		if torn > 0 {
			gaps = append(gaps, fmt.Sprintf("%d torn or damaged receipts in %s.", torn, path))
		}
		options.Receipts = append(options.Receipts, receipts...)
	}
	for _, path := range f.proofs {
		p := new(pb.Proof)
		if err := readMessage(path, p); err != nil {
			return options, nil, err
		}
		options.Proofs = append(options.Proofs, p)
	}
	return options, gaps, nil
}

func printAudit(w io.Writer, r *audit.Report) {
	fmt.Fprintf(w, "Network %s\n", r.Network)
	for _, e := range r.Epochs {
		n, done := e.Counts, "recomputed"
		if e.Pruned {
			done = "recounted without its opening proofs"
		}
		found := "no discrepancy"
		if e.Stray != "" {
			found = "its results follow from its log, but see " + e.Stray
		}
		fmt.Fprintf(w, "\nEpoch %d, %s: %s.\n", e.Number, done, found)
		if e.Upgraded {
			fmt.Fprintf(w, "  It was upgraded to rules %d while it was open.\n", e.Rules)
		} else {
			fmt.Fprintf(w, "  It ran under rules %d.\n", e.Rules)
		}
		fmt.Fprintf(w, "  %d claims: %d passed, %d failed, %d undecided (%d upheld, %d rejected, %d abandoned)\n",
			n.GetClaims(), n.GetPassed(), n.GetFailed(), n.GetUndecided(), n.GetUpheld(), n.GetRejected(), n.GetAbandoned())
		fmt.Fprintf(w, "  %d entries, %d signatures, %d opening proofs, %d rulings, %d facts, %d payouts\n",
			e.Entries, e.Signatures, e.Openings, e.Rulings, e.Facts, e.Payouts)
		if e.Receipts+e.Proven > 0 {
			fmt.Fprintf(w, "  It bears out %d receipts and %d proven facts.\n", e.Receipts, e.Proven)
		}
		if e.Weights > 0 {
			fmt.Fprintf(w, "  Its %d rows of weights make the next snapshot's table, and it bears out %d proofs of them.\n", e.Weights, e.ProvenWeights)
		}
		if e.ProvenLines > 0 {
			fmt.Fprintf(w, "  It bears out %d proven lines of statements.\n", e.ProvenLines)
		}
	}
	if r.Discrepancy != nil {
		fmt.Fprintf(w, "\nDiscrepancy in %v\n", r.Discrepancy)
		return
	}
	if len(r.Unchecked) > 0 {
		fmt.Fprintln(w, "\nNot checked:")
	}
	for _, gap := range r.Unchecked {
		fmt.Fprintf(w, "  %s\n", gap)
	}
}

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/audit"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func init() { root.AddCommand(auditCommand()) }

// auditFlags are the files that an auditor brings.
type auditFlags struct {
	network          string
	receipts, proofs []string
	withoutOpenings  bool
}

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit PATH",
		Short: "Recompute exported epochs offline",
		Long: `Recompute an export, or a folder of them: the challenge and seed, every committee,
signature, opening proof, tally, ruling, verdict, resolution and payout, and the link
to the epoch before.

The exit code is 1 if there is a discrepancy. The first is named.`,
		Example: "  assay audit exports --network network.json\n  assay audit epoch-12 --network network.json --receipt data/receipts/epoch-12.jsonl",
		Args:    cobra.ExactArgs(1),
	}
	var flags auditFlags
	cmd.Flags().StringVar(&flags.network, "network", os.Getenv("ASSAY_NETWORK"), "the network `file` that the exports must match (environment: ASSAY_NETWORK)")
	cmd.Flags().StringArrayVar(&flags.receipts, "receipt", nil, "a `file` of vote receipts that the exports must bear out (repeatable)")
	cmd.Flags().StringArrayVar(&flags.proofs, "proof", nil, "a `file` from 'assay verdict --json' that the exports must bear out (repeatable)")
	cmd.Flags().BoolVar(&flags.withoutOpenings, "without-openings", false, "recount exports whose openings are pruned; their rulings and opening proofs cannot be checked")
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		options, err := flags.read()
		if err != nil {
			return err
		}
		report, err := audit.Run(cmd.Context(), args[0], options)
		if errors.Is(err, audit.ErrPruned) {
			return fmt.Errorf("%w; --without-openings checks the rest", err)
		} else if err != nil {
			return err
		}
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

func (f auditFlags) read() (options audit.Options, err error) {
	options.WithoutOpenings = f.withoutOpenings
	if f.network != "" {
		if options.Network, err = client.ReadNetwork(f.network); err != nil {
			return options, err
		}
	}
	for _, path := range f.receipts {
		receipts, err := readReceipts(path)
		if err != nil {
			return options, err
		}
		options.Receipts = append(options.Receipts, receipts...)
	}
	for _, path := range f.proofs {
		p := new(pb.Proof)
		if err := readMessage(path, p); err != nil {
			return options, err
		}
		options.Proofs = append(options.Proofs, p)
	}
	return options, nil
}

// readReceipts reads one or more receipts, as JSON objects in a row.
func readReceipts(path string) (receipts []*pb.Receipt, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var text json.RawMessage
		receipt := new(pb.Receipt)
		if err = decoder.Decode(&text); errors.Is(err, io.EOF) && len(receipts) > 0 {
			return receipts, nil
		} else if err == nil {
			err = protojson.Unmarshal(text, receipt)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: cannot read receipt %d: %w", path, len(receipts)+1, err)
		}
		receipts = append(receipts, receipt)
	}
}

func printAudit(w io.Writer, r *audit.Report) {
	fmt.Fprintf(w, "Network %s\n", r.Network)
	for _, e := range r.Epochs {
		n, done := e.Counts, "recomputed"
		if e.Pruned {
			done = "recounted without its openings"
		}
		fmt.Fprintf(w, "\nEpoch %d, %s: no discrepancy.\n", e.Number, done)
		fmt.Fprintf(w, "  %d claims: %d passed, %d failed, %d undecided (%d upheld, %d rejected, %d abandoned)\n",
			n.GetClaims(), n.GetPassed(), n.GetFailed(), n.GetUndecided(), n.GetUpheld(), n.GetRejected(), n.GetAbandoned())
		fmt.Fprintf(w, "  %d entries, %d signatures, %d opening proofs, %d rulings, %d facts, %d payouts\n",
			e.Entries, e.Signatures, e.Openings, e.Rulings, e.Facts, e.Payouts)
		if e.Receipts+e.Proven > 0 {
			fmt.Fprintf(w, "  It bears out %d receipts and %d proven facts.\n", e.Receipts, e.Proven)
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

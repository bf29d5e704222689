package main

import (
	"bytes"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(verifyCommand()) }

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a proof of an outcome, a payment or a weight, with the network file alone",
		Long: `Check a proof that "assay verdict --json", "assay statement --proof" or "assay weights --proof" printed,
and say what it proves. It asks no keeper. Its exit code is 1 if the proof is not valid.`,
		Example: "  assay statement alice --order payout-17 --proof > proof.json\n  assay verify proof.json",
		Args:    cobra.ExactArgs(1),
	}
	network, asJSON := networkFlag(cmd), jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		trusted, err := network.read()
		if err != nil {
			return err
		}
		p := new(pb.Proof)
		if err := readMessage(args[0], p); err != nil {
			return fmt.Errorf("%w\n`assay statement --proof`, `assay weights --proof` and `assay verdict --json` make proofs, and `assay audit` checks an export", err)
		}
		return showProof(cmd, trusted, p, *asJSON)
	}
	return cmd
}

// showProof verifies a proof, and prints it or what it proves.
func showProof(cmd *cobra.Command, trusted *pb.Network, p *pb.Proof, asJSON bool) error {
	head, err := proof.Verify(trusted, p)
	if err != nil {
		return exitError{exitBadAnswer, fmt.Errorf("the proof is not valid: %w", err)}
	}
	if asJSON {
		return printJSON(cmd, p)
	}
	var text bytes.Buffer
	if facts := proof.Facts(p); len(facts) > 0 {
		printFacts(&text, facts)
		fmt.Fprintf(&text, "Verified: %s signed a tree of %d facts that holds the above.\n", head.Signers(), head.N)
	}
	if lines := p.GetStatement().GetLines(); len(lines) > 0 {
		for _, line := range lines {
			fmt.Fprintln(&text, explain.Line(line))
		}
		fmt.Fprintln(&text, "Verified: a majority of keepers signed these amounts.")
	}
	printWeights(&text, p)
	_, err = text.WriteTo(cmd.OutOrStdout())
	return err
}

func printFacts(w io.Writer, facts []*pb.Fact) {
	var last *pb.Fact
	for _, f := range facts {
		if f.GetOutcome() == pb.Outcome_OUTCOME_SETTLED {
			fmt.Fprintf(w, "Epoch %d is settled.\n", f.GetEpoch())
			continue
		}
		if last == nil || f.GetEpoch() != last.GetEpoch() || !bytes.Equal(f.GetHost(), last.GetHost()) {
			fmt.Fprintf(w, "Epoch %d, host %x, score %d", f.GetEpoch(), f.GetHost(), f.GetScore())
			if f.GetClass() != protocol.MainClass {
				fmt.Fprintf(w, " in class %s", f.GetClass())
			}
			fmt.Fprintln(w)
		}
		last = f
		kind := explain.Kind(f)
		fmt.Fprintf(w, "%s: %s\n", strings.ToUpper(kind[:1])+kind[1:], explain.Fact(f))
	}
}

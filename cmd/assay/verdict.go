package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/record/explain"
	"kestrelgrid.example/assay/internal/support/textfile"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func init() { root.AddCommand(verdictCommand()) }

func verdictCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verdict {--epoch N --host NAME | --verify FILE}",
		Short: "Show a claim's outcome with a proof, or verify such a proof offline",
		Long: `Show a claim's acceptance, verdict and resolution, as far as it has them, and its epoch's
settlement, as proven by a majority of keepers. --json prints the proof, which --verify
checks with the network file alone. Its exit code is 1 if the proof is not valid.`,
		Example: "  assay verdict --epoch 12 --host alice --json > proof.json\n  assay verdict --verify proof.json",
		Args:    cobra.NoArgs,
	}
	network, asJSON := networkFlag(cmd), jsonFlag(cmd)
	epoch, host := lookupFlags(cmd)
	file := cmd.Flags().String("verify", "", "check the proof in this `file`, and ask no keeper")
	cmd.MarkFlagsOneRequired("host", "verify")
	cmd.MarkFlagsMutuallyExclusive("host", "verify")
	cmd.MarkFlagsMutuallyExclusive("epoch", "verify")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		trusted, err := network.read()
		if err != nil {
			return err
		}
		p := new(pb.Proof)
		if *file != "" {
			err = readMessage(*file, p)
		} else {
			p, err = proveOutcome(cmd.Context(), network, *epoch, *host)
		}
		if err != nil {
			return err
		}
		head, err := proof.Verify(trusted, p)
		if err != nil {
			return exitError{exitBadAnswer, fmt.Errorf("the proof is not valid: %w", err)}
		}
		if *asJSON {
			return printJSON(cmd, p)
		}
		return printProven(cmd.OutOrStdout(), proof.Facts(p), head)
	}
	return cmd
}

// readMessage reads a file that holds one message as JSON.
func readMessage(path string, into proto.Message) error {
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	if err := protojson.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%s is not a %s: %w", path, into.ProtoReflect().Descriptor().Name(), err)
	}
	return nil
}

func proveOutcome(ctx context.Context, network *networkFile, epoch uint64, host string) (*pb.Proof, error) {
	c, err := network.connect()
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return c.ProveOutcome(ctx, epoch, host)
}

func printProven(w io.Writer, facts []*pb.Fact, head proof.Head) error {
	var last *pb.Fact
	for _, f := range facts {
		if f.GetOutcome() == pb.Outcome_OUTCOME_SETTLED {
			fmt.Fprintf(w, "Epoch %d is settled.\n", f.GetEpoch())
			continue
		}
		if last == nil || f.GetEpoch() != last.GetEpoch() || !bytes.Equal(f.GetHost(), last.GetHost()) {
			fmt.Fprintf(w, "Epoch %d, host %x, score %d\n", f.GetEpoch(), f.GetHost(), f.GetScore())
		}
		last = f
		kind := explain.Kind(f)
		fmt.Fprintf(w, "%s: %s\n", strings.ToUpper(kind[:1])+kind[1:], explain.Fact(f))
	}
	_, err := fmt.Fprintf(w, "Verified: %s signed a tree of %d facts that holds the above.\n", head.Signers(), head.N)
	return err
}

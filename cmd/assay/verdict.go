package main

import (
	"context"
	"encoding/hex"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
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
settlement with what it paid, as proven by a majority of keepers. --json prints the proof,
which --verify checks with the network file alone.
Its exit code is 1 if the proof is not valid.`,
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
		return showProof(cmd, trusted, p, *asJSON)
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
	c, err := network.connectToShow(client.Options{})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	p, err := c.ProveOutcome(ctx, epoch, host)
	if err != nil {
		return nil, err
	}
	facts := proof.Facts(p)
	if facts[len(facts)-1].GetOutcome() != pb.Outcome_OUTCOME_SETTLED {
		return p, nil
	}
	lines := c.Statement(ctx, hex.EncodeToString(facts[0].GetHost()), facts[0].GetEpoch(), facts[0].GetEpoch())
	p.Statement, err = proveLines(ctx, c, keepLines(lines, (*pb.Line).GetAtSettlement))
	return p, err
}

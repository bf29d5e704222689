package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/explain"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const sentenceBreak = "\n  "

func init() { root.AddCommand(explainCommand()) }

func explainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "explain --epoch N [--host NAME]",
		Short:   "Say what an epoch waited for and who lost pay, or what happened to one host, and why",
		Example: "  assay explain --epoch 12\n  assay explain --epoch 12 --host alice",
		Args:    cobra.NoArgs,
	}
	network, asJSON := networkFlag(cmd), jsonFlag(cmd)
	epoch, host := lookupFlags(cmd)
	cmd.MarkFlagsOneRequired("epoch", "host")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := network.connectToShow(client.Options{})
		if err != nil {
			return err
		}
		defer c.Close()
		if !cmd.Flags().Changed("host") {
			return explainEpoch(cmd, c, *epoch, *asJSON)
		}
		x, err := explain.Host(cmd.Context(), c, *epoch, *host)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, x)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "As claimant\n  %s\n\nAs validator\n  %s\n\nAt settlement\n  %s\n",
			strings.Join(x.Claim, sentenceBreak), strings.Join(x.Duties, sentenceBreak), strings.Join(x.Settlement, sentenceBreak))
		return err
	}
	return cmd
}

func explainEpoch(cmd *cobra.Command, c *client.Client, number uint64, asJSON bool) error {
	found, err := c.GetEpoch(cmd.Context(), &pb.GetEpochRequest{Epoch: number})
	if err != nil {
		return err
	}
	x, err := explain.Epoch(found.GetEpoch(), c.Hosts(cmd.Context(), found.GetEpoch().GetNumber()))
	if err != nil {
		return err
	}
	if asJSON {
		return printJSON(cmd, x)
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "What epoch %d waited for\n  %s\n\nWho lost pay\n  %s\n",
		x.Epoch, strings.Join(x.Waits, sentenceBreak), strings.Join(x.Losses, sentenceBreak))
	return err
}

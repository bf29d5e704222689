package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/owner"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func hostConsentCommand(f *hostFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "consent OWNER",
		Short: "Print this host's consent to be adopted, for 'assay owner add'",
		Long: `Print this host's consent to be adopted by OWNER, a name or a public key.

Adoption is for good. The owner then has the host's funds and earnings, and can replace its key.
If the host has an account, the market's operator must first approve the consent.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			m, err := f.open()
			if err != nil {
				return err
			}
			defer m.client.Close()
			if m.signer.For != nil {
				return errors.New("this key stands in for a host that has an owner already")
			}
			adopter, err := owner.Find(cmd.Context(), m.client, args[0])
			if err != nil {
				return err
			}
			open, err := m.client.GetEpoch(cmd.Context(), new(pb.GetEpochRequest))
			if err != nil {
				return err
			}
			text, err := owner.FormatConsent(m.signer.Consent(&pb.Consent{Epoch: open.GetEpoch().GetNumber(), Owner: adopter.GetKey()}))
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), text)
			cmd.PrintErrf("For %d epochs, the line above lets key %x adopt this host for good. Give it to `assay owner add`.\n"+
				"If the host has an account, have the market's operator run `assay approve` on it first.\n",
				protocol.OrderEpochs, adopter.GetKey())
			return nil
		},
	}
}

package main

import (
	"bytes"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/owner"
	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(approveCommand()) }

func approveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "approve HOST OWNER CONSENT",
		Short: "Let an owner adopt a host that has an account, and so take over its funds",
		Long: `CONSENT is what "assay host consent" prints. A thief with the host's key can make one too,
so first ask the host's holder, in a way that does not rest on that key, who OWNER is.
An owner whose key does not end in 000 needs this for its first machine too. That key may be a
host's, in a thief's hands, so ask the holder of OWNER's account as well.
This prints the consent with your approval, for "assay owner add". It changes no record.`,
		Args: cobra.ExactArgs(3),
	}
	cmd.RunE = operatorFlags(cmd).run(func(cmd *cobra.Command, o operator.Operator, args []string) error {
		consent, err := owner.ParseConsent(args[2])
		if err != nil {
			return err
		}
		if err := protocol.CheckSignature(consent.GetHost(), protocol.ConsentHash(o.Signer.Network, consent), consent.GetSignature()); err != nil {
			return fmt.Errorf("the consent: %w", err)
		}
		for i, signed := range [][]byte{consent.GetHost(), consent.GetOwner()} {
			key, err := owner.KeyOf(cmd.Context(), o.Client, args[i])
			if err != nil {
				return err
			}
			if !bytes.Equal(key, signed) {
				return fmt.Errorf("the consent is that of host %x to owner %x, and %q is %x", consent.GetHost(), consent.GetOwner(), args[i], key)
			}
		}
		if err := o.Approve(cmd.Context(), consent); err != nil {
			return err
		}
		text, err := owner.FormatConsent(consent)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), text)
		}
		return err
	})
	return cmd
}

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(applicantCommand()) }

func applicantCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "applicant NAME APPLICATION",
		Short: "Print the key of an application, if its holder has applied under that name",
		Long: `APPLICATION is what "assay host join --name" or "assay owner init --name" prints. It proves
that its maker holds the key. If it does not, this exits with 1. It needs no connection.`,
		Args: cobra.ExactArgs(2),
	}
	file := networkFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		network, err := file.read()
		if err != nil {
			return err
		}
		key, err := protocol.Applicant(protocol.NetworkID(network), args[0], args[1])
		if err != nil {
			return exitError{exitBadAnswer, err}
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%x\n", key)
		return err
	}
	return cmd
}

// printApplication prints what the market needs to open an account for a key.
func printApplication(cmd *cobra.Command, signer protocol.Signer, name string) error {
	if err := protocol.CheckApplicantsName(name); err != nil {
		return fmt.Errorf("--name: %w", err)
	}
	_, err := fmt.Fprintln(cmd.OutOrStdout(), signer.Application(name))
	return err
}

package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// authorityFlag gives a command and its subcommands the --ca-key flag.
func (f *operating) authorityFlag(cmd *cobra.Command) {
	cmd.PersistentFlags().StringVar(&f.authorityKeyFile, "ca-key", "", "the certificate authority's key `file` (default: ca.key beside the network file)")
}

func (f *operating) authorityKeyPath() string {
	return cmp.Or(f.authorityKeyFile, f.network.beside().AuthorityKey())
}

func (f *operating) authority(o operator.Operator) (*pki.Authority, error) {
	authority, err := setup.LoadAuthority(f.authorityKeyPath(), o.Client.Network())
	if err != nil {
		return nil, fmt.Errorf("%w\nIf that key is lost, run `assay keys replace-authority`", err)
	}
	return authority, nil
}

func replaceAuthorityCommand(f *operating) *cobra.Command {
	cmd := &cobra.Command{
		Use: "replace-authority", Short: "Replace the certificate authority, whose key may be lost or leaked", Args: cobra.NoArgs,
		Long: `Makes a new authority, writes it over ca.key, ca.pem and the network file's ca_pem, and gives every
keeper and relay a certificate from it. Nothing restarts, and hosts need no new file. Browsers, curl
and Prometheus need the new ca.pem. If it is cut short, repeat it.`,
		RunE: inTurn(f.authorityKeyPath, f.runAsOperator(f.replaceAuthority)),
	}
	f.authorityFlag(cmd)
	return cmd
}

// replaceAuthority needs nothing of the authority before, so a repeat does not depend on how far the last run came.
func (f *operating) replaceAuthority(cmd *cobra.Command, o operator.Operator, _ []string) error {
	layout, network := f.network.beside(), o.Client.Network()
	authority, err := layout.ReplaceAuthority(f.authorityKeyPath(), network.GetName())
	if err != nil {
		return err
	}
	err = f.network.edit(network, func(now *pb.Network) *pb.Network {
		now.CaPem = string(authority.CertPEM)
		return now
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "The authority is replaced. Back up %s, and publish %s and %s.\n", f.authorityKeyPath(), layout.Authority(), f.network.path)
	if err := renewCertificates(cmd, o, authority); err != nil {
		return fmt.Errorf("%w\nOnce they are up, `assay keepers renew` gives them their certificates", err)
	}
	return nil
}

// renewCertificates gives every keeper and relay that it reaches a certificate from the authority.
func renewCertificates(cmd *cobra.Command, o operator.Operator, authority *pki.Authority) error {
	keepers, keepersErr := o.Renew(cmd.Context(), authority)
	if len(keepers) > 0 {
		fmt.Fprintf(cmd.OutOrStdout(), "Renewed the certificates of keepers %v.\n", keepers)
	}
	relays, relaysErr := o.RenewRelays(cmd.Context(), authority)
	if len(relays) > 0 {
		fmt.Fprintf(cmd.OutOrStdout(), "Renewed the certificates of relays %v.\n", relays)
	}
	return errors.Join(keepersErr, relaysErr)
}

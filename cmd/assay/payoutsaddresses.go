package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/csvfile"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func addressesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "addresses --with FILE", Short: "Print each address in force beside its tag, as CSV", Args: cobra.NoArgs,
		Long: `This is for paying by hand: a payout's file and its receipt have only tags. Run it before the debit,
as it lists no address that has been replaced. One that the key cannot read is left empty.`,
	}
	network := networkFlag(cmd)
	with := cmd.Flags().String("with", "", "the `file` of a key that can read addresses: the payments key, or the spare")
	cobra.CheckErr(cmd.MarkFlagRequired("with"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		key, err := keys.Load(*with)
		if err != nil {
			return err
		}
		c, err := network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		ring, err := operator.OpenRing(cmd.Context(), c, key)
		if err != nil {
			return fmt.Errorf("%s: %w", *with, err)
		}
		listed, err := c.AllAccounts(cmd.Context(), &pb.ListAccountsRequest{WithAddress: true})
		if err != nil {
			return err
		}
		addresses, text := operator.ReadAddresses(ring, listed.GetAccounts()), []byte("key,"+csvfile.AddressColumn+",address\n")
		for _, a := range listed.GetAccounts() {
			if tag := a.GetPayee().GetAddress(); tag != "" {
				text = fmt.Appendf(text, "%x,%s,%s\n", a.GetKey(), tag, addresses[string(a.GetKey())])
			}
		}
		_, err = cmd.OutOrStdout().Write(text)
		return err
	}
	return cmd
}

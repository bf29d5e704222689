package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/inspect/results"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func init() { root.AddCommand(accountsCommand()) }

var accountListing = listing[*pb.Account, results.Account]{
	flatten: results.NewAccount,
	header:  "KEY\tTOTAL\tFREE\tBOND\tSTAKED\tEARNINGS\tPAYABLE\tWEIGHT\tNAME",
	row: func(a results.Account) string {
		return fmt.Sprintf("%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%s", a.Key, a.Total, a.Balance, a.Bond, a.Staked, a.Earnings, a.Payable, a.Weight, a.Name)
	},
}

func accountsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accounts",
		Short: "List every account",
		Long: `List every account as it stood at one moment, in order of key. Two keepers have given the same totals,
and they add up to what the books held then. Payable is the part of the earnings that can be paid now.`,
		Args: cobra.NoArgs,
	}
	network, format := networkFlag(cmd), listFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		accounts, err := c.Accounts(cmd.Context(), &pb.ListAccountsRequest{All: true})
		if err != nil {
			return err
		}
		return accountListing.printAll(cmd, format, accounts)
	}
	return cmd
}

package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/inspect/results"
	"kestrelgrid.example/assay/internal/operator"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(banCommand(), unbanCommand(), bansCommand()) }

func banCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ban NAME... --reason TEXT",
		Short: "Keep hosts, or all machines of owners, from claiming and voting",
		Long: `Ban hosts or owners, by name or key. From the first epoch that has not begun, none of their claims counts.
Their weight ends when the open epoch settles, and an owner can add no machine. Their funds stay their own,
and can be paid out unless you also run "assay payouts freeze". A ban replaces any earlier one.`,
		Example: `  assay ban acme --reason "Rented machines, against term 4" --until 2030-06-01`,
		Args:    cobra.RangeArgs(1, protocol.MaxBans),
	}
	reason := cmd.Flags().String("reason", "", "the `text` that the host is shown; anyone can read it, for good")
	until := cmd.Flags().String("until", "", "end the ban at the first settlement from this `time` on: a date in UTC, a time as in RFC 3339, or a duration from now")
	cobra.CheckErr(cmd.MarkFlagRequired("reason"))
	cmd.RunE = operatorFlags(cmd).run(func(cmd *cobra.Command, o operator.Operator, names []string) error {
		end, err := parseEnd(*until, time.Now())
		if err != nil {
			return err
		}
		warn := func(h operator.Holder) {
			cmd.PrintErrf("Warning: this lifts %s from %.1f%% to %.1f%% of the weight of class %s. Over a third can keep committees from a verdict.\n",
				labelOfKey(cmd.Context(), o.Client, h.Key), 100*h.Before, 100*h.After, protocol.ClassName(h.Class))
		}
		accounts, err := o.Ban(cmd.Context(), names, &pb.Ban{Reason: *reason, Until: end}, warn)
		if err != nil {
			return err
		}
		return printBansOf(cmd, o.Client, accounts)
	})
	return cmd
}

func unbanCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "unban NAME...",
		Short: "Lift the bans of hosts or owners",
		Long:  "Lift the bans of hosts or owners at once. Weight that a ban has ended grows back as a newcomer's does.",
		Args:  cobra.RangeArgs(1, protocol.MaxBans),
	}
	cmd.RunE = operatorFlags(cmd).run(func(cmd *cobra.Command, o operator.Operator, names []string) error {
		accounts, err := o.Unban(cmd.Context(), names)
		if err != nil {
			return err
		}
		return printBansOf(cmd, o.Client, accounts)
	})
	return cmd
}

// labelOfKey falls back on the key, since a name is not worth a failure.
func labelOfKey(ctx context.Context, c *client.Client, key []byte) string {
	answer, _ := c.GetAccount(ctx, &pb.GetAccountRequest{Host: hex.EncodeToString(key)})
	return accountLabel(cmp.Or(answer.GetAccount(), &pb.Account{Key: key}))
}

// printBansOf says how some accounts stand after an order.
func printBansOf(cmd *cobra.Command, c *client.Client, accounts []*pb.Account) error {
	all, err := c.Bans(cmd.Context())
	if err != nil {
		return err
	}
	banned := map[string]*pb.Account{}
	for _, a := range all {
		banned[string(a.GetKey())] = a
	}
	for _, a := range accounts {
		text := "is not banned"
		if own, owner := banned[string(a.GetKey())], banned[string(a.GetOwner())]; own != nil {
			text = "is banned " + protocol.BanTerms(own.GetBan())
		} else if owner != nil {
			text = fmt.Sprintf("has no ban of its own, but its owner %s is banned %s", accountLabel(owner), protocol.BanTerms(owner.GetBan()))
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s %s.\n", accountLabel(a), text)
	}
	return nil
}

var banListing = listing[*pb.Account, results.Ban]{
	flatten: results.NewBan,
	header:  "ACCOUNT\tFROM EPOCH\tUNTIL\tREASON",
	row: func(b results.Ban) string {
		return fmt.Sprintf("%s\t%d\t%s\t%s", cmp.Or(b.Name, b.Key), b.FromEpoch, b.Until, b.Reason)
	},
}

func bansCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "bans", Short: "List the hosts and owners that are banned", Args: cobra.NoArgs}
	network, format := networkFlag(cmd), listFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := network.connectToShow(client.Options{})
		if err != nil {
			return err
		}
		defer c.Close()
		accounts, err := c.Bans(cmd.Context())
		if err != nil {
			return err
		}
		return banListing.printAll(cmd, format, accounts)
	}
	return cmd
}

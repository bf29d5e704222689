package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(payoutsCommand()) }

func payoutsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "payouts", Short: "List what is due to hosts and owners, and govern how they are paid"}
	due := &cobra.Command{
		Use:   "due",
		Short: "List what can be paid now, with the addresses that hosts and owners have signed",
		Long: `An account is due its earnings and what it has asked to withdraw, as far as its free
balance reaches without the credits that are still held. One with no address in force is
left out. Until a delay is set, there are no addresses, and this lists all earnings.`,
	}
	payer := due.Flags().String("payments-key", "", "list no more than the key in this `file` may still debit today; the largest amounts are cut")
	list := func(ctx context.Context, c *client.Client, least uint64) (operator.Payable, error) {
		payable, err := operator.Payouts(ctx, c, least)
		if err != nil || *payer == "" {
			return payable, err
		}
		key, err := signing.ReadKey(*payer)
		if err == nil {
			err = payable.FitLimit(ctx, c, key.Public, least)
		}
		return payable, err
	}
	freeze := &cobra.Command{
		Use: "freeze ACCOUNT...", Short: "Stop the payouts of hosts or owners, as after a credit that the bank does not confirm",
		Long: `Stop the payouts of hosts or owners. They go on working and earning.
Take a false credit back with "assay debit --deposit" once it is free.`,
	}
	thaw := &cobra.Command{Use: "thaw ACCOUNT...", Short: "Let the payouts of frozen accounts go on"}
	cmd.AddCommand(listPayable(due, list), payoutDelayCommand(), setFrozen(freeze, true), setFrozen(thaw, false))
	return cmd
}

func payoutDelayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "delay DURATION", Short: "Let hosts sign addresses and withdraw, after this delay",
		Long: `A host's new address comes into force after the delay, so that the host can stop a thief's.
A credit is held for as long, so that you can match it with the bank. Allow for a weekend,
as with 72h. Waits that have begun are cut to it, but never grow. Earlier credits are not held.`,
		Args: cobra.ExactArgs(1),
	}
	cmd.RunE = operatorFlags(cmd).run(func(cmd *cobra.Command, o operator.Operator, args []string) error {
		delay, err := time.ParseDuration(args[0])
		if err != nil || delay < time.Millisecond || delay > protocol.MaxPayoutDelay {
			return fmt.Errorf("%q is not a time from 1ms to %.0fh, such as 72h", args[0], protocol.MaxPayoutDelay.Hours())
		}
		if err := o.SetPayoutDelay(cmd.Context(), delay); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "From now on a host's new address waits, and a credit is held, for %v.\n", delay)
		return err
	})
	return cmd
}

func setFrozen(cmd *cobra.Command, frozen bool) *cobra.Command {
	cmd.Args = cobra.RangeArgs(1, protocol.MaxAccounts)
	cmd.RunE = operatorFlags(cmd).run(func(cmd *cobra.Command, o operator.Operator, accounts []string) error {
		if err := o.SetFrozen(cmd.Context(), accounts, frozen); err != nil {
			return err
		}
		outcome := "are paid again"
		if frozen {
			outcome = "are not paid before `assay payouts thaw`"
		}
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "These accounts %s.\n", outcome)
		return err
	})
	return cmd
}

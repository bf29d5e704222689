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
	cmd := &cobra.Command{Use: "payouts", Short: "Pay hosts and owners, list what is due to them, and govern how they are paid"}
	due := &cobra.Command{
		Use:   "due",
		Short: "List what can be paid now, with the addresses that hosts and owners have signed",
		Long: `An account is due its earnings and what it has asked to withdraw, as far as its free
balance reaches without the credits that are still held. One with no address in force is
left out. Until a delay is set, there are no addresses, and this lists all earnings.

An address shows as its tag, unless --payments-key reads it. A file always has the tags.`,
	}
	payer := due.Flags().String("payments-key", "", "read addresses with the key in this `file`, and list no more than it may still debit today")
	list := func(ctx context.Context, c *client.Client, least uint64) (operator.Payable, error) {
		if *payer == "" {
			return operator.Payouts(ctx, c, least, nil)
		}
		key, err := signing.ReadKey(*payer)
		if err != nil {
			return operator.Payable{}, err
		}
		return operator.PayableBy(ctx, c, key, least)
	}
	freeze := &cobra.Command{
		Use: "freeze ACCOUNT...", Short: "Stop the payouts of hosts or owners, as after a credit that the bank does not confirm",
		Long: `Stop the payouts of hosts or owners. They go on working and earning.
Take a false credit back with "assay debit --deposit" once it is free.`,
	}
	thaw := &cobra.Command{Use: "thaw ACCOUNT...", Short: "Let the payouts of frozen accounts go on"}
	cmd.AddCommand(payoutsRunCommand(), takeOverCommand(), listPayable(due, list), addressesCommand(), payoutDelayCommand(), rekeyCommand(), setFrozen(freeze, true), setFrozen(thaw, false))
	return cmd
}

func payoutDelayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "delay DURATION", Short: "Let hosts sign addresses and withdraw, after this delay",
		Long: `A host's new address comes into force after the delay, so that the host can stop a thief's.
A credit is held for as long, so that you can match it with the bank. Allow for a weekend,
as with 72h. Waits that have begun are cut to it, but never grow. Earlier credits are not held.

In a network that has no address key yet, this also does what "assay payouts rekey" does.`,
		Args: cobra.ExactArgs(1),
	}
	f := newRekeying(cmd)
	cmd.RunE = f.run(func(cmd *cobra.Command, o operator.Operator, args []string) error {
		delay, err := time.ParseDuration(args[0])
		if err != nil || delay < time.Millisecond || delay > protocol.MaxPayoutDelay {
			return fmt.Errorf("%q is not a time from 1ms to %.0fh, such as 72h", args[0], protocol.MaxPayoutDelay.Hours())
		}
		key, err := f.firstKey(cmd, o)
		if err != nil {
			return err
		}
		if err := o.SetPayoutDelay(cmd.Context(), delay, key); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "From now on a host's new address waits, and a credit is held, for %v.\n%s", delay, describeReaders(key))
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

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
)

// operating holds the flags of a command that needs the operator's key.
type operating struct {
	network                   *networkFile
	keyFile, authorityKeyFile string
	// paymentsKeyFile is set if a debit is to be signed with the payments key.
	paymentsKeyFile string
	// debitKeepers is 0, or how many keepers a debit is to wait for.
	debitKeepers uint8
}

// operation is what such a command does.
type operation func(*cobra.Command, operator.Operator, []string) error

func operatorFlags(cmd *cobra.Command) *operating {
	f := &operating{network: networkFlag(cmd)}
	cmd.PersistentFlags().StringVar(&f.keyFile, "operator-key", "", "the operator's key `file` (default: operator.key beside the network file)")
	return f
}

func (f *operating) keyPath() string {
	return cmp.Or(f.paymentsKeyFile, f.keyFile, f.network.beside().OperatorKey())
}

// run returns a RunE that connects as the operator.
func (f *operating) run(act operation) func(*cobra.Command, []string) error {
	return f.runWithAnyKey(func(cmd *cobra.Command, o operator.Operator, args []string) error {
		if f.paymentsKeyFile != "" {
			return act(cmd, o, args)
		}
		o, err := f.confirmKey(cmd.Context(), o)
		if err != nil {
			return fmt.Errorf("only the operator's key can do this: %w", err)
		}
		return act(cmd, o, args)
	})
}

// confirmKey refuses a key that is not the operator's. If the network file names another, the keepers may know of a later one.
func (f *operating) confirmKey(ctx context.Context, o operator.Operator) (operator.Operator, error) {
	if !o.Signer.IsOperator() {
		o.Client.Survey(ctx, statusTimeout)
		o.Signer.Successions = o.Client.Successions()
	}
	if !o.Signer.IsOperator() {
		return o, f.notOperator(o)
	}
	return o, nil
}

// notOperator is the error for a key that is not in force. It says so if a replacement has left another beside it.
func (f *operating) notOperator(o operator.Operator) error {
	refusal := setup.NotOperator(f.keyPath(), o.Client.Network())
	file, err := keys.OpenReplaceable(f.keyPath())
	if err != nil || !file.HasNext() {
		return refusal
	}
	return fmt.Errorf("%w\n`assay keys replace` was cut short: repeat it with the same network file, or until there is a quorum give --operator-key %s",
		refusal, file.NextPath())
}

// runWithAnyKey is run, but leaves it to the keepers to say what the key may do.
func (f *operating) runWithAnyKey(act operation) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		// A payout service need not reach the keepers themselves.
		c, err := f.network.connectWith(client.Options{Direct: f.paymentsKeyFile == "", DebitKeepers: int(f.debitKeepers)})
		if err != nil {
			return err
		}
		defer c.Close()
		key, err := keys.Load(f.keyPath())
		if err != nil {
			return fmt.Errorf("only the operator's key can do this: %w", err)
		}
		return safeToRepeat(act(cmd, operator.Operator{Client: c, Signer: setup.OperatorSigner(key, c.Network(), c.Successions())}, args))
	}
}

// safeToRepeat says so of an order that got no answer. It returns any other error as it is.
func safeToRepeat(err error) error {
	const doubt = "It may have been carried out all the same. Repeating the very same command is safe"
	switch {
	case client.Retryable(err):
		return fmt.Errorf("%w\n%s", err, doubt)
	case errors.Is(err, context.Canceled):
		return fmt.Errorf("%w\n%s", errInterrupted, doubt)
	}
	return err
}

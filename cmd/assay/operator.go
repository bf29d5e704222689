package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// operating holds the flags of a command that needs the operator's key.
type operating struct {
	network                   *networkFile
	keyFile, authorityKeyFile string
	// draftFile takes what an offline key is to sign.
	draftFile string
	// paymentsKeyFile is set if a debit is to be signed with the payments key.
	paymentsKeyFile string
	// debitKeepers is 0, or how many keepers a debit is to wait for.
	debitKeepers uint8
	waived       waiver
}

// operation is what such a command does.
type operation func(*cobra.Command, operator.Operator, []string) error

func operatorFlags(cmd *cobra.Command) *operating {
	f := &operating{network: networkFlag(cmd)}
	cmd.PersistentFlags().StringVar(&f.keyFile, "operator-key", "",
		"the `file` of the operator's key, a granted key or a joint key; or an offline public key (default: operator.key beside the network file)")
	cmd.PersistentFlags().StringVar(&f.draftFile, "draft", "", "write what offline keys must sign to this `file`, for assay draft")
	return f
}

func (f *operating) keyPath() string {
	return cmp.Or(f.paymentsKeyFile, f.keyFile, f.network.beside().OperatorKey())
}

// run returns a RunE that gives an order. The keepers say whether the key may, so a repeat is answered even after a revocation.
func (f *operating) run(act operation) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		return f.connect(cmd, f.keyPath(), false, func(o operator.Operator) error {
			err := act(cmd, o, args)
			if pb.ReasonOf(err) == pb.Reason_REASON_WRONG_KEY && f.paymentsKeyFile == "" && !o.IsOperatorBy(o.Client.Successions()) && !o.IsGranted(cmd.Context()) {
				return fmt.Errorf("%w\n%w", err, f.notOperator(o))
			}
			return err
		})
	}
}

// runAsOperator returns a RunE for what no grant covers, and that calls the keepers one by one.
func (f *operating) runAsOperator(act operation) func(*cobra.Command, []string) error {
	return f.runWithAnyKey(func(cmd *cobra.Command, o operator.Operator, args []string) error {
		o, err := f.confirmKey(cmd.Context(), o)
		if err != nil {
			return fmt.Errorf("only the operator's key can do this: %w", err)
		}
		return act(cmd, o, args)
	})
}

// runAsOperatorOrRecoverer is runAsOperator for what keepers also take from a recovery key that is taking over. Only they can judge that one without a quorum.
func (f *operating) runAsOperatorOrRecoverer(act operation) func(*cobra.Command, []string) error {
	return f.runWithAnyKey(func(cmd *cobra.Command, o operator.Operator, args []string) error {
		o, notOperator := f.confirmKey(cmd.Context(), o)
		if err := act(cmd, o, args); err != nil {
			return errors.Join(notOperator, err)
		}
		return nil
	})
}

// confirmKey refuses a key that is not the operator's. If the network file names another, the keepers may know of a later one.
func (f *operating) confirmKey(ctx context.Context, o operator.Operator) (operator.Operator, error) {
	if !o.IsOperatorBy(o.Signer.Successions) {
		o.Client.Survey(ctx, statusTimeout)
		o.Signer.Successions = o.Client.Successions()
	}
	if !o.IsOperatorBy(o.Signer.Successions) {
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

// runWithAnyKey is runAsOperator, but leaves it to the keepers to say what the key may do.
func (f *operating) runWithAnyKey(act operation) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		return f.connect(cmd, f.keyPath(), true, func(o operator.Operator) error { return act(cmd, o, args) })
	}
}

// connect acts with a key. Unless direct is set, one that is not the operator's goes through any relays, as a web server's must.
func (f *operating) connect(cmd *cobra.Command, keyText string, direct bool, act func(operator.Operator) error) error {
	network, err := f.network.read()
	if err != nil {
		return err
	}
	key, err := signing.ReadKey(keyText)
	if err != nil {
		return fmt.Errorf("only the operator's key can do this: %w", err)
	}
	safeguards, err := f.waived.leaves()
	if err != nil {
		return err
	}
	direct = direct || protocol.HasBeenOperators(key.Public, network.GetOperatorKey(), network.GetSuccessions())
	c, err := f.network.connectWith(client.Options{Direct: direct, DebitKeepers: int(f.debitKeepers)})
	if err != nil {
		return err
	}
	defer c.Close()
	o := operator.Operator{Client: c, Signer: setup.OperatorSigner(nil, c.Network(), c.Successions()), Courier: f.courier(cmd), Safeguards: safeguards}
	err = act(o.With(key))
	if errors.Is(err, signing.ErrDrafted) {
		return nil
	}
	return safeToRepeat(err)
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

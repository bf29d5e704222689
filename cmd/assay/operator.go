package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup"
)

// operating holds the flags of a command that needs the operator's key.
type operating struct {
	network *networkFile
	keyFile string
}

func operatorFlags(cmd *cobra.Command) *operating {
	f := &operating{network: networkFlag(cmd)}
	cmd.PersistentFlags().StringVar(&f.keyFile, "operator-key", "", "the operator's key `file` (default: operator.key beside the network file)")
	return f
}

// run returns a RunE that connects as the operator.
func (f *operating) run(act func(*cobra.Command, operator.Operator, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		c, err := f.network.connectDirectly()
		if err != nil {
			return err
		}
		defer c.Close()
		signer, err := setup.LoadOperator(cmp.Or(f.keyFile, f.network.beside().OperatorKey()), c.Network())
		if err != nil {
			return fmt.Errorf("only the operator's key can do this: %w", err)
		}
		err = act(cmd, operator.Operator{Client: c, Signer: signer}, args)
		if client.Retryable(err) {
			return fmt.Errorf("%w\nIt may have been carried out all the same. Repeating the very same command is safe", err)
		}
		return err
	}
}
